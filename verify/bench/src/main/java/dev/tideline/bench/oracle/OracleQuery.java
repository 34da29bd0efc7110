package dev.tideline.bench.oracle;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.workload.Freight;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A query's text, and how its answer follows from a {@link EventGrouping} of the events. Each form states the two side by side. */
public final class OracleQuery {
    private final String sql;
    private final EventGrouping grouping;
    private final BiConsumer<GroupedEvents, Digest> finish;

    private OracleQuery(String sql, EventGrouping grouping, BiConsumer<GroupedEvents, Digest> finish) {
        this.sql = sql;
        this.grouping = grouping;
        this.finish = finish;
    }

    public String sql() {
        return sql;
    }

    EventGrouping grouping() {
        return grouping;
    }

    Digest answer(GroupedEvents groups) {
        Digest digest = new Digest(sql);
        finish.accept(groups, digest);
        return digest;
    }

    static OracleQuery rows(List<FieldRange> conditions, List<EventField> columns) {
        EventGrouping all = new EventGrouping(conditions, columns, List.of(EventMeasure.COUNT));
        return new OracleQuery(
                "SELECT " + all.keyList() + " " + all.source(),
                all,
                (groups, out) -> groups.stream().forEach(group -> {
                    for (long copy = 0; copy < group[columns.size()]; copy++) {
                        out.add(all.text(Arrays.copyOf(group, columns.size())));
                    }
                }));
    }

    static OracleQuery distinct(List<FieldRange> conditions, List<EventField> columns) {
        EventGrouping all = new EventGrouping(conditions, columns, List.of());
        return everyGroup("SELECT DISTINCT " + all.keyList() + " " + all.source(), all);
    }

    static OracleQuery grouped(List<FieldRange> conditions, List<EventField> keys, List<EventMeasure> measures) {
        EventGrouping all = new EventGrouping(conditions, keys, measures);
        return everyGroup(all.sql(), all);
    }

    /** The key must be a number, since it breaks ties. */
    static OracleQuery top(List<FieldRange> conditions, EventField key, EventMeasure measure, int limit) {
        EventGrouping all = new EventGrouping(conditions, List.of(key), List.of(measure));
        Comparator<long[]> order =
                Comparator.<long[]>comparingLong(group -> group[1]).reversed().thenComparingLong(group -> group[0]);
        return new OracleQuery(all.sql() + " ORDER BY m0 DESC NULLS LAST, k0 LIMIT " + limit, all, (groups, out) -> {
            TreeSet<long[]> best = new TreeSet<>(order);
            groups.stream()
                    .filter(group -> best.size() < limit || order.compare(group, best.last()) < 0)
                    .forEachOrdered(group -> {
                        best.add(group);
                        if (best.size() > limit) {
                            best.removeLast();
                        }
                    });
            best.forEach(group -> out.add(all.text(group)));
        });
    }

    static OracleQuery keysAbove(List<FieldRange> conditions, EventField key, EventMeasure measure, long threshold) {
        EventGrouping all = new EventGrouping(conditions, List.of(key), List.of(measure));
        return new OracleQuery(
                "SELECT %s %s GROUP BY %s HAVING %s > %s"
                        .formatted(key.sql, all.source(), key.sql, measure.sql(), measure.text(threshold)),
                all,
                (groups, out) -> groups.stream()
                        .filter(group -> group[1] > threshold)
                        .forEach(group -> out.add(key.text(group[0]))));
    }

    static OracleQuery countDistinct(List<FieldRange> conditions, EventField key, EventField counted) {
        EventGrouping pairs = new EventGrouping(conditions, List.of(key, counted), List.of());
        return new OracleQuery(
                "SELECT %s, COUNT(DISTINCT %s) %s GROUP BY %s".formatted(key.sql, counted.sql, pairs.source(), key.sql),
                pairs,
                (groups, out) -> groups.stream()
                        .collect(Collectors.groupingBy(pair -> pair[0], Collectors.counting()))
                        .forEach((value, count) -> out.add(key.text(value), count.toString())));
    }

    /** For each outer key, the greatest measure that any inner key has under it. */
    static OracleQuery regrouped(
            List<FieldRange> conditions, EventField outer, EventField inner, EventMeasure measure) {
        EventGrouping pairs = new EventGrouping(conditions, List.of(outer, inner), List.of(measure));
        return new OracleQuery(
                "SELECT k0, MAX(m0) FROM (" + pairs.sql() + ") pairs GROUP BY k0", pairs, (groups, out) -> {
                    Map<Long, Long> greatest = new HashMap<>();
                    groups.stream().forEach(pair -> greatest.merge(pair[0], pair[2], Math::max));
                    greatest.forEach((key, value) -> out.add(outer.text(key), measure.text(value)));
                });
    }

    /** Joins the events to themselves: a measure by key, over the subjects that had a delay above the threshold. */
    static OracleQuery amongDelayed(
            List<FieldRange> conditions, EventField key, EventMeasure measure, EventField subject, long threshold) {
        EventMeasure worst = EventMeasure.max(EventField.DELAY);
        EventGrouping pairs = new EventGrouping(conditions, List.of(key, subject), List.of(measure, worst));
        String sql = "SELECT %s, %s %s AND %s IN (%s) GROUP BY %s"
                .formatted(
                        key.sql,
                        measure.sql(),
                        pairs.source(),
                        subject.sql,
                        keysAbove(conditions, subject, worst, threshold).sql,
                        key.sql);
        return new OracleQuery(sql, pairs, (groups, out) -> {
            Set<Long> delayed = groups.stream()
                    .filter(pair -> pair[3] > threshold)
                    .map(pair -> pair[1])
                    .collect(Collectors.toSet());
            Map<Long, Long> totals = new HashMap<>();
            groups.stream()
                    .filter(pair -> delayed.contains(pair[1]))
                    .forEach(pair -> totals.merge(pair[0], pair[2], measure::merge));
            totals.forEach((value, total) -> out.add(key.text(value), measure.text(total)));
        });
    }

    /** The depots that can be reached from one, or those that cannot. */
    static OracleQuery reach(DayData data, int first, int minutesLimit, boolean reached) {
        String sql = "WITH RECURSIVE reach(depot) AS (SELECT " + first
                + " UNION SELECT l.dst FROM reach r JOIN route_legs l ON l.src = r.depot WHERE l.active AND l.minutes < "
                + minutesLimit + ") "
                + (reached
                        ? "SELECT depot FROM reach"
                        : "SELECT depot_id FROM depots WHERE depot_id NOT IN (SELECT depot FROM reach)");
        return new OracleQuery(sql, EventGrouping.NOTHING, (_, out) -> {
            BitSet reachable = data.reachable(first, minutesLimit);
            IntStream.range(0, Freight.DEPOTS)
                    .filter(depot -> reachable.get(depot) == reached)
                    .forEach(depot -> out.add(Integer.toString(depot)));
        });
    }

    private static OracleQuery everyGroup(String sql, EventGrouping all) {
        return new OracleQuery(sql, all, (groups, out) -> groups.stream().forEach(group -> out.add(all.text(group))));
    }
}
