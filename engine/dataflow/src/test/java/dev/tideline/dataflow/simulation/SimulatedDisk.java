package dev.tideline.dataflow.simulation;

import dev.tideline.columns.SpillFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One node's spill files, in memory, and what can go wrong with them. */
public final class SimulatedDisk {
    private final List<Map<Long, byte[]>> files = new ArrayList<>();
    private final Set<byte[]> damaged = new HashSet<>();
    private int damages;
    private long writtenBytes;
    private long damagedReads;
    private boolean full;

    public long writtenBytes() {
        return writtenBytes;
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
        files.forEach(blocks -> blocks.replaceAll((position, bytes) -> {
            byte[] changed = bytes.clone();
            changed[changed.length - 1] ^= (byte) (1 << damages % 8);
            damaged.add(changed);
            return changed;
        }));
        damages++;
    }

    void reboot() {
        files.clear();
    }

    SpillFile newFile() {
        Map<Long, byte[]> blocks = new HashMap<>();
        files.add(blocks);
        return new SpillFile() {
            @Override
            public long append(byte[] bytes) throws IOException {
                if (full) {
                    throw new IOException("the disk is full");
                }
                blocks.put(writtenBytes += bytes.length, bytes);
                return writtenBytes;
            }

            @Override
            public byte[] read(long position, int length) {
                damagedReads += damaged.contains(blocks.get(position)) ? 1 : 0;
                return blocks.get(position);
            }

            @Override
            public void delete() {
                blocks.clear();
            }
        };
    }
}
