package dev.tideline.plan.estimate;

import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Where a plan's rows lie if each is made beside the row of its leftmost table that it comes from.
 *
 * @param key for each column of that table's partition key, the plan's columns that equal it
 */
public record Partitioning(int partitions, List<BitSet> key) {
    /** Empty if the table has no partition key, or the plan has lost a part of it. */
    public static Optional<Partitioning> of(Plan plan) {
        Plan leaf = plan;
        while (!leaf.inputs().isEmpty()) {
            leaf = leaf.inputs().getFirst();
        }
        if (!(leaf instanceof Plan.Scan scan) || scan.table().partitionKey().isEmpty()) {
            return Optional.empty();
        }
        List<BitSet> key = new ArrayList<>();
        for (int ordinal : scan.table().partitionKey()) {
            key.add(copies(plan, ordinal));
            if (key.getLast().isEmpty()) {
                return Optional.empty();
            }
        }
        return Optional.of(new Partitioning(scan.table().partitions(), key));
    }

    /** Whether rows that agree on these columns are always in one partition. */
    public boolean keepsTogether(List<Integer> columns) {
        return key.stream().allMatch(part -> columns.stream().anyMatch(part::get));
    }

    /** Whether a left row, partitioned like this, can match only right rows of its own partition. */
    public boolean linesUp(Partitioning right, List<Plan.Join.Key> keys) {
        return partitions == right.partitions
                && key.size() == right.key.size()
                && IntStream.range(0, key.size())
                        .allMatch(part -> keys.stream()
                                .anyMatch(pair -> key.get(part).get(pair.left())
                                        && right.key.get(part).get(pair.right())));
    }

    private static BitSet copies(Plan plan, int ordinal) {
        return switch (plan) {
            case Plan.Scan scan -> where(scan.ordinals(), read -> read == ordinal);
            case Plan.Filter filter -> copies(filter.input(), ordinal);
            case Plan.Project project -> {
                BitSet below = copies(project.input(), ordinal);
                yield where(
                        project.expressions(), value -> value instanceof Reference copy && below.get(copy.column()));
            }
            case Plan.Grouped grouped -> where(grouped.keys(), copies(grouped.input(), ordinal)::get);
            case Plan.Join join
            when join.kind() != JoinKind.FULL -> {
                BitSet columns = copies(join.left(), ordinal);
                for (Plan.Join.Key key : join.keys()) {
                    if (join.kind() == JoinKind.INNER && columns.get(key.left())) {
                        columns.set(Plans.width(join.left()) + key.right());
                    }
                }
                yield columns;
            }
            default -> new BitSet();
        };
    }

    private static <T> BitSet where(List<T> items, Predicate<T> wanted) {
        BitSet positions = new BitSet();
        for (int position = 0; position < items.size(); position++) {
            positions.set(position, wanted.test(items.get(position)));
        }
        return positions;
    }
}
