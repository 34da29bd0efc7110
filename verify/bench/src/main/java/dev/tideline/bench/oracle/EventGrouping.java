package dev.tideline.bench.oracle;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that a query needs to know of the events: some measures of those that meet its conditions, for each value of some keys. */
record EventGrouping(List<FieldRange> conditions, List<EventField> keys, List<EventMeasure> measures) {
    /** For a query that does not read the events. */
    static final EventGrouping NOTHING =
            new EventGrouping(List.of(FieldRange.below(EventField.SHIPMENT, 0)), List.of(), List.of());

    /** The FROM and WHERE clauses. */
    String source() {
        return "FROM shipment_events e"
                + (uses(EventField.REGION) ? " JOIN depots d ON d.depot_id = e.depot_id" : "")
                + (uses(EventField.TIER) ? " JOIN customers c ON c.customer_id = e.customer_id" : "")
                + conditions.stream().map(FieldRange::sql).collect(joining(" AND ", " WHERE ", ""));
    }

    String keyList() {
        return keys.stream().map(key -> key.sql).collect(joining(", "));
    }

    /** The keys are named k0, k1..., and the measures m0, m1... */
    String sql() {
        String namedKeys = IntStream.range(0, keys.size())
                .mapToObj(key -> keys.get(key).sql + " AS k" + key)
                .collect(joining(", "));
        String namedMeasures = IntStream.range(0, measures.size())
                .mapToObj(measure -> ", " + measures.get(measure).sql() + " AS m" + measure)
                .collect(joining());
        return "SELECT %s%s %s GROUP BY %s".formatted(namedKeys, namedMeasures, source(), keyList());
    }

    /** A group's keys and then its measures, as {@link #sql} gives them. */
    @Nullable
    String[] text(long[] group) {
        @Nullable String[] row = new String[group.length];
        for (int column = 0; column < row.length; column++) {
            row[column] = column < keys.size()
                    ? keys.get(column).text(group[column])
                    : measures.get(column - keys.size()).text(group[column]);
        }
        return row;
    }

    private boolean uses(EventField field) {
        return keys.contains(field) || conditions.stream().anyMatch(condition -> condition.field() == field);
    }
}
