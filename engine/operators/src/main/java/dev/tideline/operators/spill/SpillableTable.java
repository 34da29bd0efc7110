package dev.tideline.operators.spill;

import dev.tideline.columns.Batch;
import java.util.function.Consumer;

/** State for each of some keys, which can be written out as rows and merged back in any order. */
public interface SpillableTable {
    /** Gives a row for each key, with the key's columns first. */
    void export(Consumer<Batch> rows);

    void merge(Batch exported);

    /** The number of keys. */
    int size();

    long retainedBytes();
}
