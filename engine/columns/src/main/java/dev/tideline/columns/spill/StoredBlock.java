package dev.tideline.columns.spill;

import dev.tideline.columns.Batch;

/** A batch that a {@link BlockStore} has taken. */
public interface StoredBlock {
    /** @throws SpillLostException if the disk does not give back what it took */
    Batch read();
}
