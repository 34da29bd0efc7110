package dev.tideline.columns.table;

import dev.tideline.columns.Since;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What ALTER TABLE did to a column. No file is rewritten for it, so these say how to read the files from before. */
public sealed interface Alteration {
    /** The ordinal of the column that it made or dropped. */
    int column();

    /** The columns that were dropped, and those whose places they had taken. */
    static Set<Integer> droppedColumns(List<Alteration> oldestFirst) {
        Set<Integer> dropped = new HashSet<>();
        for (Alteration alteration : oldestFirst.reversed()) {
            if (alteration instanceof Dropped) {
                dropped.add(alteration.column());
            } else if (alteration instanceof Widened(int column, int from) && dropped.contains(column)) {
                dropped.add(from);
            }
        }
        return dropped;
    }

    /**
     * A new column, which has this value in every file that lacks it.
     *
     * @param id tells it from one that takes its place after the catalog has gone back. Zero if an earlier release added it.
     */
    record Added(
            int column, @Nullable Object value, @Since(14) long id) implements Alteration {
        public Added(int column, @Nullable Object value) {
            this(column, value, 0);
        }
    }

    /** A new column of a wider type, which takes the place of another. A file that lacks it has the values in that one. */
    record Widened(int column, int from) implements Alteration {}

    /**
     * The column keeps its place in files, and later rows have NULL there. Erasure counts from that time, by the catalog's clock.
     *
     * @param mayBeCopied by the transaction that dropped it. Values that come for it later would be missing from the copy.
     * @param defaultTerm see {@link RowChecksum#termOf}, of its last default. Zero if it had none.
     */
    record Dropped(
            int column,
            long atMillis,
            boolean mayBeCopied,
            @Since(11) long defaultTerm,
            /* The column that takes its place among those that users see, or zero. */ @Since(13)
            int successor)
            implements Alteration {
        /** A default can be worked out from its term. */
        public Dropped withoutTerm() {
            return new Dropped(column, atMillis, mayBeCopied, 0, successor);
        }
    }
}
