package dev.tideline.operators.samples;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SpillSpace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Spill files in memory, with a count of their traffic. */
public final class FakeDisk implements SpillSpace {
    public long writtenBytes;
    public long readBytes;
    public int openFiles;
    public boolean isFull;
    public boolean isDamaged;

    /** A budget in which each operator's state spills past this size. */
    public MemoryBudget budget(long mostStateBytes) {
        return new MemoryBudget(1L << 30).spillingTo(this, mostStateBytes);
    }

    /** A budget of anything from a few bytes to a megabyte. */
    public MemoryBudget anyBudget(RandomRows random) {
        return budget((64 + random.below(64)) << random.below(14));
    }

    @Override
    public SpillFile newFile() {
        openFiles++;
        return new SpillFile() {
            private List<byte[]> blocks = new ArrayList<>();

            @Override
            public long append(byte[] bytes) throws IOException {
                if (isFull) {
                    throw new IOException("the disk is full");
                }
                writtenBytes += bytes.length;
                blocks.add(bytes);
                return blocks.size() - 1;
            }

            @Override
            public byte[] read(long position, int length) {
                readBytes += length;
                return isDamaged ? new byte[length] : blocks.get((int) position);
            }

            @Override
            public void delete() {
                openFiles -= blocks == null ? 0 : 1;
                blocks = null;
            }
        };
    }
}
