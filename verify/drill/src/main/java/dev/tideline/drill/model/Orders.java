package dev.tideline.drill.model;

import static dev.tideline.drill.model.Oracle.line;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The {@link Oracle}'s answers to sorts and windows. */
final class Orders {
    private static final Comparator<Row> ARRIVAL =
            Comparator.comparingInt(Row::w).thenComparingInt(Row::n);

    private record Tagged(String tag, Row row) {}

    private Orders() {}

    static Stream<String> byTag(Stream<Row> rows) {
        List<Row> sorted = rows.map(row -> new Tagged(row.tag(), row))
                .sorted(Comparator.comparing(Tagged::tag, Comparator.nullsLast(String::compareTo))
                        .thenComparing(Tagged::row, ARRIVAL))
                .map(Tagged::row)
                .toList();
        return IntStream.range(0, sorted.size())
                .mapToObj(position -> line(
                        position, sorted.get(position).w(), sorted.get(position).n()));
    }

    static Stream<String> runningTotals(List<Row> rows) {
        Map<Integer, Long> totals = new HashMap<>();
        List<String> lines = new ArrayList<>();
        for (Row row : rows.stream().sorted(ARRIVAL).toList()) {
            lines.add(line(row.w(), row.n(), totals.merge(row.a(), row.amount(), Long::sum)));
        }
        return lines.stream();
    }

    static Stream<String> ranks(Stream<Row> rows) {
        List<String> lines = new ArrayList<>();
        for (List<Row> group : rows.collect(groupingBy(row -> row.b() % 5)).values()) {
            Map<Long, Integer> ranks = new HashMap<>();
            group.sort(Comparator.comparingLong(Row::amount));
            for (int index = 0; index < group.size(); index++) {
                Row row = group.get(index);
                ranks.putIfAbsent(row.amount(), index + 1);
                lines.add(line(row.w(), row.n(), ranks.get(row.amount())));
            }
        }
        return lines.stream();
    }
}
