package dev.tideline.dataflow.schedule;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.roster.SplitSource;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Broadcast rows that are joined to a table by its partition key. Each can match in one partition only, so a cell need be
 * sent only those of its own partitions. Every split gives just the rows that it would with all of them.
 */
final class PartitionedBroadcast {
    private static final int COMPUTED = -1;

    private final Job job;
    private final int input;
    private final List<Batch> rows;
    private final int partitions;

    /** For each batch, the partition in which each row could match. */
    private final List<int[]> homes = new ArrayList<>();

    private PartitionedBroadcast(Job job, int input, List<Batch> rows, List<Integer> key, int partitions) {
        this.job = job;
        this.input = input;
        this.rows = rows;
        this.partitions = partitions;
        for (Batch batch : rows) {
            long[] hashes = RowHash.of(batch.columns(key), batch.size());
            int[] its = new int[batch.size()];
            Arrays.setAll(its, row -> RowHash.partition(hashes[row], partitions));
            homes.add(its);
        }
    }

    /** Empty unless such rows are over a third of all that the job broadcasts. */
    static Optional<PartitionedBroadcast> of(Job job) {
        Table table = job.fragment().table().orElse(null);
        if (table == null || table.partitionKey().isEmpty()) {
            return Optional.empty();
        }
        long allBytes = job.broadcasts().values().stream()
                .mapToLong(PartitionedBroadcast::bytes)
                .sum();
        for (PlanFragment node = job.fragment(); !node.inputs().isEmpty(); node = node.input()) {
            int input = node.inputs().getLast().id();
            List<Batch> rows = job.broadcasts().getOrDefault(input, List.of());
            if (node.operation() instanceof Operation.Join(Plan.Join join, var method)
                    && method == Operation.Join.Method.BROADCAST
                    && onlyMatches(join)
                    && 3 * bytes(rows) > allBytes
                    && job.fragment().subtree().stream()
                                    .filter(each -> each.id() == input)
                                    .count()
                            == 1) {
                Optional<List<Integer>> key = partitionKeyOnRight(node, join, table);
                if (key.isPresent()) {
                    return Optional.of(new PartitionedBroadcast(job, input, rows, key.get(), table.partitions()));
                }
            }
        }
        return Optional.empty();
    }

    /** The job with only the rows that these splits can match. It must be given no other split. */
    Job forSplits(SplitSource splits) {
        boolean[] wanted = new boolean[partitions];
        splits.forEachPartition((partition, _, _) -> {
            if (partition == Segment.FRESH) {
                Arrays.fill(wanted, true);
            } else {
                wanted[partition] = true;
            }
        });
        List<Batch> kept = new ArrayList<>();
        for (int batch = 0; batch < rows.size(); batch++) {
            int[] its = homes.get(batch);
            int[] chosen = new int[its.length];
            int count = 0;
            for (int row = 0; row < its.length; row++) {
                chosen[count] = row;
                count += wanted[its[row]] ? 1 : 0;
            }
            if (count > 0) {
                kept.add(rows.get(batch).gather(chosen, count));
            }
        }
        Map<Integer, List<Batch>> broadcasts = new HashMap<>(job.broadcasts());
        // A join whose right side is empty may skip its left, and so miss an error there.
        broadcasts.put(input, kept.isEmpty() ? rows : kept);
        return new Job(job.fragment(), job.increment(), broadcasts, job.output(), job.policy(), job.fresh());
    }

    private static boolean onlyMatches(Plan.Join join) {
        return join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
    }

    /** The right columns that must equal the partition key's. They hash alike only if their types are the very same. */
    private static Optional<List<Integer>> partitionKeyOnRight(PlanFragment node, Plan.Join join, Table table) {
        List<Integer> right = new ArrayList<>();
        for (int ordinal : table.partitionKey()) {
            join.keys().stream()
                    .filter(key -> !key.nullsMatch() && storedColumn(node.input(), key.left()) == ordinal)
                    .filter(key -> join.right()
                            .columns()
                            .get(key.right())
                            .type()
                            .equals(table.columns().get(ordinal).type()))
                    .findFirst()
                    .ifPresent(key -> right.add(key.right()));
        }
        return right.size() == table.partitionKey().size() ? Optional.of(right) : Optional.empty();
    }

    /** The ordinal in the source's table of what a step passes on as this column. */
    private static int storedColumn(PlanFragment node, int column) {
        return switch (node.operation()) {
            case Operation.Scan read -> read.scan().ordinals().get(read.kept().get(column));
            case Operation.Filter _ -> storedColumn(node.input(), column);
            case Operation.Project(var step)
            when step.expressions().get(column) instanceof Expression.Reference copy ->
                storedColumn(node.input(), copy.column());
            case Operation.Join(var step, var _)
            when onlyMatches(step) && column < Plans.width(step.left()) -> storedColumn(node.input(), column);
            default -> COMPUTED;
        };
    }

    private static long bytes(List<Batch> batches) {
        return batches.stream().mapToLong(Batches::bytes).sum();
    }
}
