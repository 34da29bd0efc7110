package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that can no longer start over by the time that the rows which their gateway keeps for workers prove many. */
class NoWayBackTest {
    private static final long BUDGET = 1 << 20;
    private static final int ROWS = 150_000;
    private static final Sizes SIZES =
            new Sizes(2000, 4000, 1000, 100, 100, 30_000, 1000, 8 << 10, Memory.of(BUDGET, 2));

    /** Another run might give other rows for this. */
    private static final String ANY_NINE = "SELECT -1 - x FROM (SELECT x FROM s LIMIT 9) nine UNION ALL ";

    /** All of t, though the planner expects little. */
    private static final String MISJUDGED = "(SELECT x FROM t WHERE x - x = 0 AND x * 0 = 0)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(a.x + b.x) FROM t a JOIN " + MISJUDGED + " b ON a.x / 2 = b.x",
                "SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT 1 FROM " + MISJUDGED + " b WHERE -1 - a.x = b.x)"
            })
    void aBroadcastThatProvesLargeAfterRowsHaveLeft(String large) {
        List<List<Object>> rows = trial().answer(ANY_NINE + large);

        assertThat(rows).hasSize(10).containsOnlyOnce(List.of((long) ROWS));
    }

    /** So few short texts would fit. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x, repeat(md5(x::text), 16) AS note FROM few",
                "SELECT x, 'No. ' || lpad(x::text, 500, '0') AS note FROM few",
                "SELECT x, replace('................', '.', md5(x::text)) AS note FROM few",
                "SELECT x, regexp_replace('................', '[.]', md5(x::text), 'g') AS note FROM few",
                "SELECT x, regexp_replace('', '^', repeat(md5(x::text), 16)) AS note FROM few",
                "SELECT x, upper(note) AS note FROM few"
            })
    void aBroadcastOfFewLongTextsThatProvesLargeAfterRowsHaveLeft(String notes) {
        Trial trial = new Trial().table("t", 20_000, 40).table("s", 70, 5);
        List<Column> columns = List.of(new Column("x", Type.BIGINT, true), new Column("note", Type.TEXT, true));
        trial.dataset.load(
                new Table(7, "few", columns, List.of(0), 50),
                LongStream.range(0, 1000)
                        .mapToObj(x -> List.<Object>of(x, "%500d".formatted(x)))
                        .toList());

        List<List<Object>> rows = trial.onRing(SIZES, 5, BUDGET).answer(ANY_NINE + """
                SELECT count(*) FROM t a JOIN (%s WHERE x - x = 0 AND x * 0 = 0) b ON a.x / 20 = b.x AND b.note <> a.x::text""".formatted(notes));

        assertThat(rows).hasSize(10).containsOnlyOnce(List.of(20_000L));
    }

    /** The two runs may take other rows for the LIMIT, and must not. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aSmallLimitLeavesTheWayBackOpen(long seed) {
        Client client = unforeseenTextsAfter(ANY_NINE, seed);

        assertThat(client.error()).isNull();
        assertThat(client.rows()).hasSize(10).doesNotHaveDuplicates().contains(List.of(20_000L));
        assertThat(client.tactics()).contains(Tactic.START_OVER);
    }

    private static Client unforeseenTextsAfter(String firstBranch, long seed) {
        Trial trial =
                new Trial(new Trial().table("t", 20_000, 40).table("s", 70, 5).table("few", 1000, 50).dataset, seed);
        return trial.onRing(SIZES, 5, BUDGET).run(firstBranch + """
                SELECT count(*) FROM t a
                JOIN (SELECT x, format('%2000s', x) AS note FROM few WHERE x - x = 0 AND x * 0 = 0) b
                  ON a.x / 20 = b.x AND b.note <> a.x::text""");
    }

    /** What a window has numbered is not kept, so the query must look ahead. */
    @Test
    void manyRowsAreForeseenBesideAWindow() {
        List<List<Object>> rows = trial().answer("SELECT -row_number() OVER () - 0 * x FROM s UNION ALL "
                + "SELECT count(a.x + b.x) FROM t a JOIN " + MISJUDGED + " b ON a.x / 2 = b.x");

        assertThat(rows).hasSize(71).doesNotHaveDuplicates().contains(List.of((long) ROWS));
    }

    /** The texts come only after the window's rows have left. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "format('%2000s', x)",
                "array_fill(x, ARRAY[600])::text",
                "array_to_string(array_fill(x, ARRAY[30]), repeat('.', 60))",
                "string_agg(md5(x::text), '') OVER (ORDER BY x ROWS 60 PRECEDING)"
            })
    void soAreTextsWhoseLengthNoRuleGives(String note) {
        Trial trial = new Trial().table("t", 20_000, 40).table("s", 70, 1).table("few", 1000, 50);
        trial.on(SIZES, 5, BUDGET, segment -> List.of(segment.partition() == 0 ? 1 : 2));
        trial.cluster.node(2).pause(SECOND);

        Client client = trial.run("""
                SELECT -row_number() OVER () - 0 * x FROM s UNION ALL
                SELECT count(*) FROM t a JOIN (SELECT x, %s AS note FROM few WHERE x - x = 0 AND x * 0 = 0) b
                  ON a.x / 20 = b.x AND b.note <> a.x::text""".formatted(note));

        assertThat(client.error()).isNull();
        assertThat(client.rows()).hasSize(71).doesNotHaveDuplicates().contains(List.of(20_000L));
    }

    @Test
    void rowsToScatterThatProveManyAfterRowsHaveLeft() {
        List<List<Object>> rows = trial().answer(ANY_NINE + """
                SELECT a.x FROM (SELECT x FROM t LIMIT 140000) a LEFT JOIN t b ON a.x / 2 = b.x WHERE a.x + coalesce(b.x, 0) >= 0""");

        assertThat(rows.size()).isEqualTo(9 + 140_000);
    }

    @Test
    void aBroadcastThatCannotBeLargeIsLeftAlone() {
        Client client = trial().run(ANY_NINE + "SELECT count(a.x + b.x) FROM t a JOIN s b ON a.x / 2 = b.x");

        assertThat(client.rows()).hasSize(10);
        assertThat(client.tactics()).contains(Tactic.BROADCAST).doesNotContain(Tactic.START_OVER);
    }

    @Test
    void norIsOneOfShortTexts() {
        Client client = trial().run(ANY_NINE + """
                SELECT count(*) FROM t a JOIN (SELECT x, 'D' || replace(lpad(x::text, 4, '0'), '00', '-') AS code FROM s) b
                    ON a.x / 2 = b.x AND b.code <> a.x::text""");

        assertThat(client.rows()).hasSize(10);
        assertThat(client.tactics()).contains(Tactic.BROADCAST).doesNotContain(Tactic.START_OVER);
    }

    /** On the workers, none of a task's rows could leave before it had written them all. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aProductOfSmallTablesStaysOnTheGateway(long seed) {
        Trial trial = new Trial(new Trial().table("s", 25, 5).dataset, seed).onRing(SIZES, 5, 64 * BUDGET);

        Client client = trial.run("SELECT a.x, b.x, c.x, d.x FROM s a, s b, s c, s d");

        assertThat(client.tactics()).doesNotContain(Tactic.START_OVER);
        assertThat(client.rows().size()).isEqualTo(25 * 25 * 25 * 25);
    }

    @Test
    void aProductDoesNotWaitForALatePartitionOfItsLastTable() {
        Trial trial = new Trial().table("s", 10, 1).table("late", 40, 2);
        trial.on(
                new Sizes(2000, 4000, 1000, 100, 50, 1000, 1000, 8 << 10, Memory.USUAL),
                3,
                segment -> List.of(segment.partition() == 1 ? 2 : 1));
        trial.cluster.node(2).pause(10 * SECOND);

        Client client = trial.start("SELECT a.x, b.x, c.x FROM s a, s b, late c", QueryOptions.DEFAULT);
        trial.cluster.runUntil(client::isOver, 2500 * MILLISECOND);

        assertThat(client.rows().size()).isBetween(100, 3900);
    }

    private static Trial trial() {
        return new Trial().table("t", ROWS, 300).table("s", 70, 5).onRing(SIZES, 5, BUDGET);
    }
}
