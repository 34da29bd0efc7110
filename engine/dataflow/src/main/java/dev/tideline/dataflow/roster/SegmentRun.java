package dev.tideline.dataflow.roster;

import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.dataflow.protocol.RowCut;
import dev.tideline.dataflow.protocol.Split;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Some segments of one page, and the consecutive splits that read them.
 *
 * @param rowCut {@link RowCut#NONE} if each split may read from them all
 */
public record SegmentRun(Slice slice, int firstSplit, int splits, RowCut rowCut) {
    /** For segments that are read by splits which are cut by key, each within one partition. Any of them may read a fresh one. */
    public static List<SegmentRun> byPartition(List<Slice> slices, List<Split> splits) {
        Map<Integer, Integer> firsts = new HashMap<>();
        Map<Integer, Integer> ends = new HashMap<>();
        SplitSource.of(splits).forEachPartition((partition, from, to) -> {
            firsts.merge(partition, from, Math::min);
            ends.merge(partition, to, Math::max);
        });
        return slices.stream()
                .map(slice -> {
                    if (slice.page().isFresh()) {
                        return new SegmentRun(slice, 0, splits.size(), RowCut.NONE);
                    }
                    int first = firsts.get(slice.page().partition());
                    return new SegmentRun(slice, first, ends.get(slice.page().partition()) - first, RowCut.NONE);
                })
                .toList();
    }

    public boolean isCutByRows() {
        return rowCut.splitRows() > 0;
    }

    /** Which of its splits, counting from its first, are among these. */
    public BitSet among(BitSet numbers) {
        return numbers.get(firstSplit, firstSplit + splits);
    }
}
