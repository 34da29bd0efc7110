package dev.tideline.drill.resume;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads that a careless second run would get wrong, over a table whose rows are numbered from one. */
public final class ResumedReads {
    /** Its check is given each row's values joined by "|", in the order of arrival, and throws {@link AssertionError}. */
    public record Read(String sql, Consumer<List<String>> check) {}

    private ResumedReads() {}

    /** The statements that make such a table. */
    public static String[] creation(String table, int rows) {
        return new String[] {
            "CREATE TABLE %s (k INTEGER, g INTEGER, note TEXT) PARTITION BY HASH (k) PARTITIONS 8".formatted(table),
            "INSERT INTO %s SELECT k, k %% 7, repeat('x', 100) FROM generate_series(1, %d) s (k)".formatted(table, rows)
        };
    }

    public static List<Read> of(String table, int rows) {
        List<Integer> all = IntStream.rangeClosed(1, rows).boxed().toList();
        Consumer<List<String>> eachOnce =
                result -> assertSame(column(result, 0).stream().sorted().toList(), all);
        int limit = rows * 2 / 3;
        return List.of(
                new Read("SELECT k, note FROM " + table, eachOnce),
                new Read(
                        "SELECT g, note FROM " + table,
                        result -> assertSame(
                                column(result, 0).stream().sorted().toList(),
                                all.stream().map(k -> k % 7).sorted().toList())),
                new Read(
                        "SELECT k, g, note FROM " + table + " ORDER BY g",
                        eachOnce.andThen(ResumedReads::assertSorted)),
                new Read("SELECT k, g, note FROM " + table + " ORDER BY g LIMIT " + limit, result -> {
                    assertSome(result, limit);
                    assertSorted(result);
                }),
                new Read("SELECT k, note FROM " + table + " LIMIT " + limit, result -> assertSome(result, limit)),
                new Read("SELECT k, random(), note FROM " + table, eachOnce),
                new Read(
                        "SELECT k, now(), statement_timestamp(), note FROM " + table,
                        eachOnce.andThen(result -> require(
                                result.stream()
                                                .map(row -> row.substring(row.indexOf('|')))
                                                .distinct()
                                                .count()
                                        == 1,
                                "the time has changed"))),
                new Read(
                        "WITH RECURSIVE r (k, note) AS (SELECT k, note FROM %s WHERE k = 1 UNION SELECT t.k, t.note FROM r JOIN %s t ON t.k / 2 = r.k) SELECT k, note FROM r"
                                .formatted(table, table),
                        eachOnce));
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(otherwise);
        }
    }

    private static void assertSome(List<String> result, int count) {
        require(result.size() == count, result.size() + " rows, and not " + count);
        require(column(result, 0).stream().distinct().count() == count, "a row came twice");
    }

    private static void assertSame(List<Integer> actual, List<Integer> expected) {
        require(actual.size() == expected.size(), actual.size() + " rows, and not " + expected.size());
        require(actual.equals(expected), "other rows, or in another order");
    }

    private static void assertSorted(List<String> result) {
        assertSame(column(result, 1), column(result, 1).stream().sorted().toList());
    }

    private static List<Integer> column(List<String> result, int index) {
        return result.stream()
                .map(row -> Integer.valueOf(row.split("\\|", -1)[index]))
                .toList();
    }
}
