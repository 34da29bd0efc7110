package dev.tideline.dataflow.seal;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Settles a key once its partition has been merged whole. */
final class ClosedPartitions implements Seal {
    private final List<Segment> segmentOfSplit;
    private final int[] unmergedSplits;

    /** The key's partition, and then each closed partition. It only grows, so all the conditions can share it. */
    private final Expression[] arguments;

    private int closed;

    ClosedPartitions(List<Expression> key, ScannedSplits scan) {
        int partitions = scan.scan().table().partitions();
        this.segmentOfSplit = scan.segmentOfEachSplit();
        this.unmergedSplits = new int[partitions];
        this.arguments = new Expression[1 + partitions];
        List<Expression> countAndKey = new ArrayList<>(key);
        countAndKey.addFirst(new Expression.Literal((long) partitions, Type.BIGINT));
        arguments[0] = new Expression.Call(Function.PARTITION_OF, countAndKey, Type.BIGINT);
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
