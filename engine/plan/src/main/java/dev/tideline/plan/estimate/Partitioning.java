package dev.tideline.plan.estimate;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How rows are spread by the hash of a key: over a table's partitions, or over a shuffle's buckets.
 *
 * @param partitions how many the table has, or zero for a shuffle
 * @param key for each part of the hashed key, the columns that equal it
 */
public record Partitioning(int partitions, List<BitSet> key) {
    public static Partitioning ofShuffle(List<Integer> columns) {
        return new Partitioning(
                0,
                columns.stream()
                        .map(column -> where(Plans.positions(0, column + 1), column::equals))
                        .toList());
    }

    /**
     * Where a plan's rows lie if each is made beside the row of its leftmost table that it comes from. Empty if that
     * table has no partition key, or the plan has lost a part of it.
     */
    public static Optional<Partitioning> of(Plan plan) {
        if (plan instanceof Plan.Scan scan && !scan.table().partitionKey().isEmpty()) {
            return whole(
                    scan.table().partitions(),
                    scan.table().partitionKey().stream().map(ordinal -> where(scan.ordinals(), ordinal::equals)));
        }
        return plan.inputs().isEmpty()
                ? Optional.empty()
                : of(plan.inputs().getFirst()).flatMap(below -> below.through(plan));
    }

    /** The same for the rows of a step whose first input lies like this. Empty if it loses a part of the key. */
    public Optional<Partitioning> through(Plan step) {
        return whole(partitions, key.stream().map(part -> copies(step, part)));
    }

    /** One column for each part of the key. */
    public List<Integer> columns() {
        return key.stream().map(part -> part.nextSetBit(0)).toList();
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

    /** How the union of these rows and the others lies. Empty unless both have each part of the key in the same column. */
    public Optional<Partitioning> sharedWith(Partitioning other) {
        if (partitions != other.partitions || key.size() != other.key.size()) {
            return Optional.empty();
        }
        return whole(partitions, IntStream.range(0, key.size()).mapToObj(part -> {
            BitSet both = (BitSet) key.get(part).clone();
            both.and(other.key.get(part));
            return both;
        }));
    }

    private static Optional<Partitioning> whole(int partitions, Stream<BitSet> parts) {
        List<BitSet> key = parts.toList();
        return key.stream().anyMatch(BitSet::isEmpty)
                ? Optional.empty()
                : Optional.of(new Partitioning(partitions, key));
    }

    /** The step's columns that equal these columns of its first input. */
    private static BitSet copies(Plan step, BitSet below) {
        return switch (step) {
            case Plan.Filter _ -> below;
            case Plan.Window _ -> below;
            case Plan.Project project ->
                where(
                        project.expressions(),
                        value -> withoutIntegerCasts(value) instanceof Reference copy && below.get(copy.column()));
            case Plan.Grouped grouped -> where(grouped.keys(), below::get);
            case Plan.Join join
            when join.kind() != JoinKind.FULL -> {
                BitSet columns = (BitSet) below.clone();
                for (Plan.Join.Key key : join.keys()) {
                    if (join.kind() == JoinKind.INNER && below.get(key.left())) {
                        columns.set(Plans.width(join.left()) + key.right());
                    }
                }
                yield columns;
            }
            default -> new BitSet();
        };
    }

    /** Integers of every width are the same long, and so have the same hash. */
    private static Expression withoutIntegerCasts(Expression value) {
        return value instanceof Call cast
                        && cast.function() == Function.CAST
                        && cast.type().isInteger()
                        && cast.arguments().getFirst().type().isInteger()
                ? withoutIntegerCasts(cast.arguments().getFirst())
                : value;
    }

    private static <T> BitSet where(List<T> items, Predicate<T> wanted) {
        BitSet positions = new BitSet();
        for (int position = 0; position < items.size(); position++) {
            positions.set(position, wanted.test(items.get(position)));
        }
        return positions;
    }
}
