package dev.tideline.dataflow.layout;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.Seal;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Follows which partitions have been merged whole. Its conditions are over one column: a partition's number. */
final class ClosedPartitions implements Seal {
    private final List<Segment> segmentOfSplit;
    private final int[] unmergedSplits;

    /** The column, and then each closed partition. It only grows, so all the conditions can share it. */
    private final Expression[] arguments;

    private int closed;

    ClosedPartitions(Table table, List<Segment> segmentOfSplit) {
        this.segmentOfSplit = segmentOfSplit;
        this.unmergedSplits = new int[table.partitions()];
        this.arguments = new Expression[1 + table.partitions()];
        arguments[0] = new Expression.Reference(0, Type.BIGINT);
        segmentOfSplit.forEach(segment -> unmergedSplits[segment.partition()]++);
    }

    @Override
    public Optional<Expression> after(int[] splits) {
        int before = closed;
        for (int split : splits) {
            int partition = segmentOfSplit.get(split).partition();
            if (--unmergedSplits[partition] == 0) {
                arguments[++closed] = new Expression.Literal((long) partition, Type.BIGINT);
            }
        }
        return closed == before
                ? Optional.empty()
                : Optional.of(new Expression.Call(
                        Function.IN, Arrays.asList(arguments).subList(0, 1 + closed), Type.BOOLEAN));
    }
}
