package dev.tideline.columns.segment;

import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.function.IntFunction;

/** How a {@link SegmentWriter} stores its rows. */
public sealed interface SegmentFormat {
    int USUAL_LEVEL = 3;

    SegmentFormat UNINDEXED = new Blocks(List.of(), USUAL_LEVEL);

    /** Format 1, as the last release wrote it. */
    SegmentFormat UNCOMPRESSED = new First(_ -> BehindNulls.EMPTY);

    /** For the files that a table keeps. */
    static SegmentFormat of(Table table) {
        return new Blocks(table.indexedColumns(), USUAL_LEVEL);
    }

    /** Format 2, with an index on each of some columns, and text compressed at one of zstd's levels. */
    record Blocks(List<Integer> indexed, int level) implements SegmentFormat {}

    /** Format 1, in which a file of an earlier release must be made again. Its checksum depends on what is behind NULLs. */
    record First(IntFunction<BehindNulls> behindNulls) implements SegmentFormat {}
}
