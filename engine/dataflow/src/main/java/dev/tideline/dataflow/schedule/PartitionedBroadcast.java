package dev.tideline.dataflow.schedule;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.roster.SplitSource;
import dev.tideline.plan.Expression;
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
import java.util.Set;

/**
 * Broadcast rows that are joined to a table by its partition key. Each can match in one partition only, so a cell need be
 * sent only those of its own partitions. Every split gives just the rows that it would with all of them.
 */
final class PartitionedBroadcast {
    private static final int COMPUTED = -1;

    private final Job job;
    private final int partitions;

    /** By input, and then for each batch, the partition in which each row could match. */
    private final Map<Integer, List<int[]>> homes = new HashMap<>();

    private PartitionedBroadcast(Job job, Map<Integer, List<Integer>> keys, int partitions) {
        this.job = job;
        this.partitions = partitions;
        keys.forEach((input, key) -> homes.put(
                input,
                rowsOf(job, input).stream()
                        .map(batch -> homesOf(batch, key, partitions))
                        .toList()));
    }

    /** Empty unless such rows are over a third of all that the job broadcasts. */
    static Optional<PartitionedBroadcast> of(Job job) {
        Map<Integer, List<Integer>> keys = keysOf(job);
        return job.fragment()
                .table()
                .filter(_ -> !keys.isEmpty())
                .map(table -> new PartitionedBroadcast(job, keys, table.partitions()));
    }

    static boolean suits(Job job) {
        return !keysOf(job).isEmpty();
    }

    private static Map<Integer, List<Integer>> keysOf(Job job) {
        Table table = job.fragment().table().orElse(null);
        if (table == null || table.partitionKey().isEmpty()) {
            return Map.of();
        }
        Map<Integer, List<Integer>> keys = new HashMap<>();
        for (PlanFragment node = job.fragment(); !node.inputs().isEmpty(); node = node.input()) {
            int input = node.inputs().getLast().id();
            if (node.operation() instanceof Operation.Join(Plan.Join join, var method)
                    && method == Operation.Join.Method.BROADCAST
                    && heedsOnlyMatches(join)
                    && job.broadcasts().containsKey(input)
                    && job.fragment().subtree().stream()
                                    .filter(each -> each.id() == input)
                                    .count()
                            == 1) {
                partitionKeyOnRight(node, join, table).ifPresent(key -> keys.put(input, key));
            }
        }
        return 3 * bytes(job, keys.keySet()) > bytes(job, job.broadcasts().keySet()) ? keys : Map.of();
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
        Map<Integer, List<Batch>> broadcasts = new HashMap<>(job.broadcasts());
        homes.forEach((input, its) -> broadcasts.put(input, within(wanted, rowsOf(job, input), its)));
        return job.with(broadcasts, Map.of());
    }

    private static List<Batch> within(boolean[] wanted, List<Batch> rows, List<int[]> homes) {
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
        // A join whose right side is empty may skip its left, and so miss an error there.
        return kept.isEmpty() ? rows : kept;
    }

    private static int[] homesOf(Batch batch, List<Integer> key, int partitions) {
        long[] hashes = RowHash.of(batch.columns(key), batch.size());
        int[] homes = new int[batch.size()];
        Arrays.setAll(homes, row -> RowHash.partition(hashes[row], partitions));
        return homes;
    }

    /** Whether a right row that matches no left row makes no difference. */
    private static boolean heedsOnlyMatches(Plan.Join join) {
        return switch (join.kind()) {
            case INNER, LEFT, SEMI, ANTI -> true;
            case FULL, NOT_IN -> false;
        };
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
            when heedsOnlyMatches(step) && column < Plans.width(step.left()) -> storedColumn(node.input(), column);
            default -> COMPUTED;
        };
    }

    private static List<Batch> rowsOf(Job job, int input) {
        return job.broadcasts().getOrDefault(input, List.of());
    }

    private static long bytes(Job job, Set<Integer> inputs) {
        return inputs.stream()
                .flatMap(input -> rowsOf(job, input).stream())
                .mapToLong(Batches::bytes)
                .sum();
    }
}
