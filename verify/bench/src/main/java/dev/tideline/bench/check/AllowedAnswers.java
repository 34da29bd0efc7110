package dev.tideline.bench.check;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Every answer that SQL allows for a query: rows that tie may come in any order, and a LIMIT may keep any of those that
 * tie at its edge.
 *
 * @param rows the reference's rows without the LIMIT. After the query's {@code width} columns come any other sort keys.
 */
record AllowedAnswers(List<Object[]> rows, int width, List<SortKey> keys, long limit) {
    /** How far a value may be from the reference's double: relatively, or absolutely below 1. Other values must be equal. */
    private static final double TOLERANCE = 1e-11;

    record SortKey(int column, boolean descending) {}

    /** Says what is wrong with this answer, if anything. */
    Optional<String> objection(List<String[]> answer) {
        long due = Math.min(limit, rows.size());
        if (answer.size() != due) {
            return Optional.of("%d rows where DuckDB has %d".formatted(answer.size(), due));
        }
        List<Object[]> sorted = rows.stream().sorted(this::compareRows).toList();
        List<Object[]> ties = new ArrayList<>();
        for (int position = 0; position < answer.size(); position++) {
            if (ties.isEmpty()) {
                Object[] first = sorted.get(position);
                sorted.subList(position, sorted.size()).stream()
                        .takeWhile(row -> compareRows(first, row) == 0)
                        .forEach(ties::add);
            }
            String[] given = answer.get(position);
            Optional<Object[]> match =
                    ties.stream().filter(row -> same(row, given)).findFirst();
            if (match.isEmpty()) {
                return Optional.of("row %d is %s where DuckDB has %s"
                        .formatted(position + 1, Arrays.toString(given), Arrays.toString(ties.getFirst())));
            }
            ties.remove(match.get());
        }
        return Optional.empty();
    }

    private boolean same(Object[] row, String[] given) {
        return given.length == width && IntStream.range(0, width).allMatch(column -> same(row[column], given[column]));
    }

    private static boolean same(Object expected, String given) {
        if (expected == null || given == null) {
            return expected == null && given == null;
        }
        return compare(expected, expected instanceof Number ? new BigDecimal(given) : given) == 0;
    }

    private int compareRows(Object[] left, Object[] right) {
        for (SortKey key : keys) {
            int order = compare(left[key.column()], right[key.column()]);
            if (order != 0) {
                return key.descending() ? -order : order;
            }
        }
        return 0;
    }

    /** NULL is the greatest value, as in PostgreSQL. Dates sort as their text does. */
    private static int compare(Object left, Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        return switch (left) {
            case Double number -> {
                double other = ((Number) right).doubleValue();
                boolean close = Math.abs(number - other) <= TOLERANCE * Math.max(1, Math.abs(other));
                yield close ? 0 : Double.compare(number, other);
            }
            case Number number -> new BigDecimal(number.toString()).compareTo(new BigDecimal(right.toString()));
            default -> left.toString().compareTo(right.toString());
        };
    }
}
