package dev.tideline.operators.scan;

import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.segment.BlockIndex;
import dev.tideline.columns.segment.StripeReader;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Drops the blocks that, by a segment's index, have none of the values that a condition lists for a column. */
final class IndexSearch {
    private final int ordinal;
    private final long[] hashes;

    /** One search serves many stripes. */
    private StripeReader.@Nullable Matches latest;

    private long latestSegment;

    private IndexSearch(int ordinal, long[] hashes) {
        this.ordinal = ordinal;
        this.hashes = hashes;
    }

    static Optional<IndexSearch> of(Plan.Scan scan, ColumnTest test) {
        int ordinal = scan.ordinals().get(test.column());
        if (!scan.table().indexedColumns().contains(ordinal)) {
            return Optional.empty();
        }
        return test.whenTrue()
                .listed()
                .filter(values -> values.size() <= BlockIndex.MOST_VALUES_SOUGHT)
                .map(values -> Vector.of(scan.table().column(ordinal).type(), values))
                .map(values -> new IndexSearch(ordinal, RowHash.of(List.of(values), values.size())));
    }

    void narrow(long segmentId, StripeReader segment, int stripe, RowMask selection) {
        if (selection.count() == 0) {
            return;
        }
        int row = stripe * Chunk.MAX_ROWS;
        if (latest == null || latestSegment != segmentId || row < latest.fromRow() || row >= latest.toRow()) {
            latest = segment.search(ordinal, row, hashes).orElse(null);
            latestSegment = segmentId;
        }
        if (latest != null) {
            selection.keepBlocks(latest.blocks(), (row - latest.fromRow()) / Chunk.BLOCK_ROWS);
        }
    }
}
