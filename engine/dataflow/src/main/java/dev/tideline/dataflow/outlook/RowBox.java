package dev.tideline.dataflow.outlook;

import dev.tideline.plan.Expression;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Some of the rows that a step has yet to give: how many they are, and where each column's values lie.
 *
 * @param name is empty, unless the box is one particular row or group
 */
record RowBox(
        List<Range> columns,
        long leastRows,
        long mostRows,
        List<Object> name,
        Optional<Outlook.Places> places,
        Optional<Partition> partition) {
    /** Rows are dealt among so many partitions by the hash of these columns. */
    record Scheme(List<Integer> key, int count) {}

    record Partition(Scheme scheme, int number) {
        /** Empty unless the projection copies the key. */
        Optional<Partition> through(List<Expression> projection) {
            List<Integer> copied = projection.stream()
                    .map(value -> value instanceof Expression.Reference copy ? copy.column() : -1)
                    .toList();
            return copied.containsAll(scheme.key())
                    ? Optional.of(new Partition(
                            new Scheme(
                                    scheme.key().stream().map(copied::indexOf).toList(), scheme.count()),
                            number))
                    : Optional.empty();
        }
    }

    static final long COUNTLESS = Long.MAX_VALUE;

    static RowBox of(List<Range> columns, long leastRows, long mostRows) {
        return new RowBox(columns, leastRows, mostRows, List.of(), Optional.empty(), Optional.empty());
    }

    static RowBox named(String kind, List<Object> identity, List<Range> columns, boolean certain) {
        return new RowBox(columns, certain ? 1 : 0, 1, List.of(kind, identity), Optional.empty(), Optional.empty());
    }

    boolean isNamed() {
        return !name.isEmpty();
    }

    RowBox with(List<Range> otherColumns) {
        return new RowBox(otherColumns, leastRows, mostRows, name, places, Optional.empty());
    }

    RowBox in(Optional<Partition> known) {
        return new RowBox(columns, leastRows, mostRows, name, places, known);
    }

    RowBox at(Outlook.Places known) {
        return new RowBox(columns, leastRows, mostRows, name, Optional.of(known), partition);
    }

    RowBox unplaced() {
        return new RowBox(columns, leastRows, mostRows, name, Optional.empty(), partition);
    }

    RowBox perhaps() {
        return new RowBox(columns, 0, mostRows, name, places, partition);
    }

    /** Keeps names apart where a step brings together rows from several sources. */
    RowBox from(Object source) {
        return isNamed()
                ? new RowBox(columns, leastRows, mostRows, List.of(source, name), Optional.empty(), partition)
                : this;
    }

    /** The values of these columns, if each can have only one. */
    Optional<List<Object>> key(List<Integer> chosen) {
        List<Object> key = new ArrayList<>();
        for (int column : chosen) {
            if (!columns.get(column).isExact()) {
                return Optional.empty();
            }
            key.add(asKey(columns.get(column).hasValues() ? columns.get(column).low() : null));
        }
        return Optional.of(key);
    }

    static Range hull(List<RowBox> boxes, int column) {
        return boxes.stream().map(box -> box.columns().get(column)).reduce(Range.NULL, Range::union);
    }

    /** The two zeros are one key. */
    static Object asKey(Object value) {
        return value instanceof Double number ? number + 0.0 : value;
    }

    static long plus(long rows, long more) {
        return rows > COUNTLESS - more ? COUNTLESS : rows + more;
    }

    static long times(long rows, long factor) {
        return factor > 0 && rows > COUNTLESS / factor ? COUNTLESS : rows * factor;
    }
}
