package dev.tideline.acceptance.handover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads that a careless second run would get wrong, over a table whose rows are numbered from one. */
final class ResumedReads {
    /** @param check is given each row's values joined by "|", in the order of arrival */
    record Read(String sql, Consumer<List<String>> check) {}

    private ResumedReads() {}

    static void create(TestCluster cluster, String table, int rows) throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE %s (k INTEGER, g INTEGER, note TEXT) PARTITION BY HASH (k) PARTITIONS 8".formatted(table),
                "INSERT INTO %s SELECT k, k %% 7, repeat('x', 100) FROM generate_series(1, %d) s (k)"
                        .formatted(table, rows));
    }

    static List<Read> of(String table, int rows) {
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
                        eachOnce.andThen(result -> assertThat(result.stream()
                                        .map(row -> row.substring(row.indexOf('|')))
                                        .distinct())
                                .hasSize(1))),
                new Read(
                        "WITH RECURSIVE r (k, note) AS (SELECT k, note FROM %s WHERE k = 1 UNION SELECT t.k, t.note FROM r JOIN %s t ON t.k / 2 = r.k) SELECT k, note FROM r"
                                .formatted(table, table),
                        eachOnce));
    }

    private static void assertSome(List<String> result, int count) {
        assertThat(column(result, 0).stream().distinct().count())
                .isEqualTo(count)
                .isEqualTo(result.size());
    }

    private static void assertSorted(List<String> result) {
        assertSame(column(result, 1), column(result, 1).stream().sorted().toList());
    }

    private static void assertSame(List<Integer> actual, List<Integer> expected) {
        assertThat(actual.size()).isEqualTo(expected.size());
        assertThat(actual.equals(expected)).as("the same rows").isTrue();
    }

    private static List<Integer> column(List<String> result, int index) {
        return result.stream()
                .map(row -> Integer.valueOf(row.split("\\|", -1)[index]))
                .toList();
    }
}
