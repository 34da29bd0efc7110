package dev.tideline.drill.model;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingLong;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Single-node evaluation, in plain Java that shares nothing with the engine. */
public final class Oracle {
    /** The whole answer of a query that must fail with 22003. */
    public static final String OVERFLOW = "overflow";

    private Oracle() {}

    /** The answer over a snapshot that holds just these writes, in no particular order. */
    public static List<String> answer(ModelQuery query, Collection<Load> snapshot) {
        List<Load> loads = snapshot.stream().filter(query::covers).toList();
        if (query.shape() == Shape.CENSUS) {
            return loads.stream().map(Oracle::censusLine).toList();
        }
        List<Row> events = rows(loads, Load.EVENTS);
        List<Row> links = rows(loads, Load.LINKS);
        Stream<Row> cheap = events.stream().filter(row -> row.amount() < query.parameter());
        Stream<String> lines = switch (query.shape()) {
            case CENSUS -> throw new AssertionError();
            case FILTER -> cheap.map(row -> line(row.w(), row.n(), row.b()));
            case TOTALS, VIEW, FRESH_VIEW ->
                groups(
                        Stream.concat(events.stream(), rows(loads, Load.NOTES).stream()),
                        row -> row.a() % 7,
                        (key, rows) -> line(key, rows.size(), total(rows), greatestB(rows)));
            case DOUBLE_SUM -> Stream.of(doubleSum(events));
            case HUGE_SUM -> Stream.of(hugeSum(events));
            case DISTINCT -> cheap.map(row -> line(row.b() % 5000)).distinct();
            case COUNT_DISTINCT ->
                groups(
                        events.stream(),
                        row -> row.n() % 3,
                        (key, rows) -> line(key, targets(rows).size()));
            case THRESHOLD ->
                cheap.collect(groupingBy(row -> row.b() % 1000, counting())).entrySet().stream()
                        .filter(group -> group.getValue() > 1)
                        .map(group -> line(group.getKey()));
            case BY_PARTITION_KEY -> groups(events.stream(), Row::a, (key, rows) -> line(key, total(rows)));
            case MANY_GROUPS -> groups(events.stream(), Row::b, (key, rows) -> line(key, rows.size(), total(rows)));
            case TOP_GROUPS -> topGroups(events);
            case JOIN -> join(cheap, links);
            case LARGE_JOIN -> Stream.of(selfJoin(events));
            case NOT_IN -> notIn(events, targets(links));
            case REACH -> reach(query.parameter(), links).stream().map(Oracle::line);
            case TEXT_GROUPS ->
                groups(events.stream(), row -> line(row.tag()), (key, rows) -> line(key, rows.size(), total(rows)));
            case TEXT_JOIN -> joinByTag(cheap, links);
            case PARTITION_JOIN -> joinByPartitionKey(cheap, events);
            case PARTITION_WINDOW -> Orders.runningTotals(events);
            case GLOBAL_WINDOW -> Orders.ranks(cheap);
            case SORTED -> Orders.byTag(cheap);
            case SPILLED_SORT -> Orders.byTag(events.stream());
            case SPILLED_SHUFFLE -> Roads.shuffled();
            case SHUFFLED_JOIN -> Stream.of(Roads.onward());
            case SPREAD_REACH -> Roads.below(query.parameter());
            case REACH_IN_ROUNDS -> Roads.pairs(query.parameter());
        };
        return lines.toList();
    }

    public static String censusLine(Load load) {
        return censusLine(load, 1);
    }

    public static String censusLine(Load load, int copies) {
        long checksum = load.rows().stream()
                .mapToLong(row -> row.amount() * (row.n() + 1) + row.a() + row.b())
                .sum();
        return line(load.id(), copies * load.size(), copies * checksum);
    }

    private static String doubleSum(List<Row> rows) {
        return rows.stream()
                .map(row -> new BigDecimal(row.amount() / 7.0))
                .reduce(BigDecimal::add)
                .map(total -> line(total.doubleValue()))
                .orElse("null");
    }

    private static String hugeSum(List<Row> rows) {
        return rows.stream()
                .filter(row -> row.n() == 0)
                .map(row -> BigInteger.valueOf((row.amount() - 1000) * 9_000_000_000_000_000L))
                .reduce(BigInteger::add)
                .map(total -> total.bitLength() < Long.SIZE ? line(total) : OVERFLOW)
                .orElse("null");
    }

    private static Stream<String> topGroups(List<Row> rows) {
        return rows.stream().collect(groupingBy(Row::b, summingLong(Row::amount))).entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey))
                .limit(20)
                .map(group -> line(group.getKey(), group.getValue()));
    }

    private static Stream<String> join(Stream<Row> events, List<Row> links) {
        Map<Integer, List<Row>> arriving = links.stream().collect(groupingBy(Row::b));
        return events.flatMap(event ->
                arriving.getOrDefault(event.a(), List.of()).stream().map(link -> line(event.a(), link.a() % 2)));
    }

    private static Stream<String> joinByTag(Stream<Row> events, List<Row> links) {
        Map<String, List<Row>> tagged =
                links.stream().filter(link -> link.tag() != null).collect(groupingBy(Row::tag));
        return events.flatMap(event -> tagged.getOrDefault(event.tag(), List.of()).stream()
                .map(link -> line(event.tag(), link.w(), link.n())));
    }

    private static Stream<String> joinByPartitionKey(Stream<Row> left, List<Row> right) {
        Map<Integer, List<Row>> matches = right.stream().collect(groupingBy(Row::a));
        return groups(
                left,
                Row::a,
                (key, rows) -> line(key, rows.size() * matches.get(key).size(), rows.size() * total(matches.get(key))));
    }

    private static String selfJoin(List<Row> rows) {
        Map<Integer, Long> matches = rows.stream().collect(groupingBy(Row::b, counting()));
        long pairs = rows.stream().mapToLong(row -> matches.get(row.b())).sum();
        long total = rows.stream()
                .mapToLong(row -> row.amount() * matches.get(row.b()))
                .sum();
        return line(pairs, rows.isEmpty() ? null : total);
    }

    private static Stream<String> notIn(List<Row> rows, Set<Integer> excluded) {
        return rows.stream()
                .map(Row::a)
                .distinct()
                .filter(a -> !excluded.contains(a))
                .map(Oracle::line);
    }

    private static Set<Integer> reach(int start, List<Row> links) {
        Map<Integer, List<Row>> leaving = links.stream().collect(groupingBy(Row::a));
        Set<Integer> found = new HashSet<>(Set.of(start));
        Deque<Integer> pending = new ArrayDeque<>(found);
        while (!pending.isEmpty()) {
            for (Row link : leaving.getOrDefault(pending.pop(), List.of())) {
                if (found.add(link.b())) {
                    pending.add(link.b());
                }
            }
        }
        return found;
    }

    static <K> Stream<String> groups(Stream<Row> rows, Function<Row, K> key, BiFunction<K, List<Row>, String> line) {
        return rows.collect(groupingBy(key)).entrySet().stream()
                .map(group -> line.apply(group.getKey(), group.getValue()));
    }

    private static List<Row> rows(List<Load> loads, String table) {
        return loads.stream()
                .filter(load -> load.table().equals(table))
                .flatMap(load -> load.rows().stream())
                .toList();
    }

    private static Set<Integer> targets(List<Row> rows) {
        return new HashSet<>(rows.stream().map(Row::b).toList());
    }

    static long total(List<Row> rows) {
        return rows.stream().mapToLong(Row::amount).sum();
    }

    private static int greatestB(List<Row> rows) {
        return rows.stream().mapToInt(Row::b).max().orElseThrow();
    }

    static String line(Object... values) {
        return Arrays.stream(values).map(String::valueOf).collect(joining("|"));
    }
}
