package dev.tideline.columns;

import java.io.IOException;

/** Where a node puts what does not fit in memory: its disk, or a simulated one. */
public interface SpillSpace {
    SpillSpace NONE = () -> {
        throw new IOException("there is no disk to spill to");
    };

    /** Call on a thread that may wait for the disk. */
    SpillFile newFile() throws IOException;
}
