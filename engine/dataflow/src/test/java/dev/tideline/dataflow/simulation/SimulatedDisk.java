package dev.tideline.dataflow.simulation;

import dev.tideline.columns.SpillFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One node's spill files, in memory, and what can go wrong with them. */
public final class SimulatedDisk {
    /** Each has what was appended to it, by where that begins. */
    private final List<TreeMap<Long, byte[]>> files = new ArrayList<>();

    private final Set<byte[]> damaged = new HashSet<>();
    private int damages;
    private long writtenBytes;
    private long readBytes;
    private long damagedReads;
    private boolean full;
    private long capacity = Long.MAX_VALUE;
    private long usedBytes;
    private long mostUsedBytes;
    private Runnable beforeEachWrite = () -> {};

    /** For a look at what the writer holds while it would be waiting for a real disk. */
    public void beforeEachWrite(Runnable look) {
        beforeEachWrite = look;
    }

    /** From now on it refuses what does not fit, and says how much room it has. */
    public void limitTo(long bytes) {
        capacity = bytes;
    }

    public long mostUsedBytes() {
        return mostUsedBytes;
    }

    public long writtenBytes() {
        return writtenBytes;
    }

    public long readBytes() {
        return readBytes;
    }

    public long damagedReads() {
        return damagedReads;
    }

    public boolean isEmpty() {
        return files.stream().allMatch(Map::isEmpty);
    }

    public void fill() {
        full = true;
    }

    /** Flips a bit in everything that has been written so far. */
    public void damage() {
        files.forEach(writes -> writes.replaceAll((position, bytes) -> {
            byte[] changed = bytes.clone();
            changed[changed.length - 1] ^= (byte) (1 << damages % 8);
            damaged.add(changed);
            return changed;
        }));
        damages++;
    }

    void reboot() {
        files.clear();
        usedBytes = 0;
    }

    public SpillFile newFile() {
        TreeMap<Long, byte[]> writes = new TreeMap<>();
        files.add(writes);
        return new SpillFile() {
            private long size;

            @Override
            public long append(byte[] bytes) throws IOException {
                beforeEachWrite.run();
                if (full || bytes.length > capacity - usedBytes) {
                    throw new IOException("the disk is full");
                }
                writes.put(size, bytes);
                size += bytes.length;
                writtenBytes += bytes.length;
                usedBytes += bytes.length;
                mostUsedBytes = Math.max(mostUsedBytes, usedBytes);
                return size - bytes.length;
            }

            @Override
            public byte[] read(long position, int length) throws IOException {
                byte[] bytes = new byte[length];
                boolean anyDamage = false;
                for (int at = 0; at < length; ) {
                    Map.Entry<Long, byte[]> write = writes.floorEntry(position + at);
                    if (write == null) {
                        throw new IOException("the file has been deleted");
                    }
                    int offset = (int) (position + at - write.getKey());
                    int count = Math.min(length - at, write.getValue().length - offset);
                    System.arraycopy(write.getValue(), offset, bytes, at, count);
                    anyDamage |= damaged.contains(write.getValue()) && offset + count == write.getValue().length;
                    at += count;
                }
                damagedReads += anyDamage ? 1 : 0;
                readBytes += length;
                return bytes;
            }

            @Override
            public long roomBytes() {
                return capacity == Long.MAX_VALUE ? 0 : capacity - usedBytes;
            }

            @Override
            public void delete() {
                usedBytes -= writes.values().stream()
                        .mapToLong(bytes -> bytes.length)
                        .sum();
                writes.clear();
            }
        };
    }
}
