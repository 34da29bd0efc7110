package dev.tideline.dataflow.reuse;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A query as a list of choices, so that another can differ from it in just one. */
record NearQueries(List<Integer> choices) {
    private static final List<List<String>> OPTIONS = List.of(
            List.of("sum", "max", "min", "count", "own"),
            List.of("v", "w", "(v + 1)", "(v + 2)", "(v - 2)", "(v * w)", "extra"),
            List.of("g", "h", "s", "at::date", "extract(hour FROM at)", "g % 2"),
            List.of("f", "some_f", "f JOIN d ON d.id = f.g", "f LEFT JOIN d ON d.id = f.g", "f JOIN d ON d.id = f.h"),
            List.of(
                    "true",
                    "v > 300",
                    "v >= 300",
                    "v > 301",
                    "w > 300",
                    "s LIKE '%1%'",
                    "s LIKE '%2%'",
                    "w IS NOT NULL"),
            List.of("2026-01-01", "2026-01-03", "2026-01-04", "2026-01-11"),
            List.of("2027-01-01", "2026-01-28", "2026-01-29"),
            List.of("UTC", "Asia/Kolkata", "America/New_York"),
            List.of("grouped", "grouped", "grouped", "total", "first", "last", "more", "rows", "distinct"));

    static final int PLACES = OPTIONS.size();

    static NearQueries any(Random random) {
        return new NearQueries(
                OPTIONS.stream().map(options -> random.nextInt(options.size())).toList());
    }

    NearQueries changedAt(int place, Random random) {
        int count = OPTIONS.get(place).size();
        List<Integer> changed = new ArrayList<>(choices);
        changed.set(place, (choices.get(place) + (random.nextBoolean() ? 1 : random.nextInt(1, count))) % count);
        return new NearQueries(changed);
    }

    String zone() {
        return option(7);
    }

    String sql() {
        String value = option(1);
        String key = option(3).contains("JOIN") ? "label" : option(2);
        String call = "%s(%s)".formatted(option(0), value);
        String source =
                "FROM %s WHERE %s AND at >= '%s' AND at < '%s'".formatted(option(3), option(4), option(5), option(6));
        return switch (option(8)) {
            case "grouped" -> "SELECT %s, %s %s GROUP BY 1".formatted(key, call, source);
            case "total" -> "SELECT %s %s".formatted(call, source);
            case "first" -> "SELECT %s, k %s ORDER BY 1, 2 LIMIT 5".formatted(value, source);
            case "last" -> "SELECT %s, k %s ORDER BY 1 DESC, 2 LIMIT 5".formatted(value, source);
            case "more" -> "SELECT %s, k %s ORDER BY 1 DESC, 2 LIMIT 50".formatted(value, source);
            case "rows" -> "SELECT %s, %s %s AND k %% 997 = 0".formatted(key, value, source);
            default -> "SELECT DISTINCT %s, %s %% 3 %s".formatted(key, value, source);
        };
    }

    private String option(int place) {
        return OPTIONS.get(place).get(choices.get(place));
    }
}
