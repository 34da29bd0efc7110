package dev.tideline.dataflow;

import static dev.tideline.dataflow.GraphRuns.GRAPH;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recursion gives does not depend on which partition comes first. */
class RecursionByTimingTest {
    private static final Sizes IN_ROUNDS =
            new Sizes(20, 1000, 1000, 0, 0, 0, 20, 1 << 20, new Memory(1 << 20, 1 << 20, 1 << 20, 1));

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTotalThatIsOutOfRangeForNowFailsNoShortestPaths(int lateNode) {
        Dataset data = new Dataset();
        Table entries = table(1, "entries", Type.DOUBLE, "amount");
        data.addSegment(entries, 0, List.of(List.of(1e308), List.of(1e308)));
        data.addSegment(entries, 1, List.of(List.of(-1e308), List.of(-1e308)));
        data.addSegment(table(2, "legs", Type.DOUBLE, "src", "dst", "length"), 0, List.of(List.of(0.0, 1.0, 5.0)));

        Client client = withLateNode(data, Sizes.USUAL, lateNode, """
                WITH RECURSIVE best (place, cost) USING KEY (place, min(cost)) AS (
                  SELECT 0, sum(amount) FROM entries UNION SELECT dst, cost + length FROM best JOIN legs ON src = place)
                SELECT * FROM best""");

        assertThat(client.error()).isNull();
        assertThat(client.rows()).containsExactlyInAnyOrder(List.of(0.0, 0.0), List.of(1.0, 5.0));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyHopSeesTheSameChoiceOfALimit(long seed) {
        assertOneTag(seed, "");
        assertOneTag(seed, "ORDER BY dst / 10000");
    }

    private static void assertOneTag(long seed, String order) {
        String sql = """
                WITH RECURSIVE walk (n, tag) AS (
                  SELECT src + 2000, CAST(NULL AS BIGINT) FROM edges UNION ALL SELECT 0, NULL
                  UNION SELECT n + 1, (SELECT dst FROM edges WHERE dst > 1000 %s LIMIT 1) FROM walk WHERE n < 100)
                SELECT count(tag), min(tag) - max(tag) FROM walk""".formatted(order);
        Sizes sizes = new Sizes(200, 1000, 1000, 8, 10, 10, 20, 20_000, new Memory(1 << 20, 1 << 20, 1 << 20, 4096));
        Snapshot snapshot = GRAPH.place(seed, 8);
        SimulatedCluster cluster =
                new SimulatedCluster(seed, 8, GRAPH.dataset, snapshot, sizes, SimulatedCluster.Network.RELIABLE);
        Client client = GraphRuns.start(cluster, snapshot, sql, QueryOptions.DEFAULT);
        assertThat(cluster.runUntil(client::isOver, 300 * SECOND)).isTrue();

        assertThat(client.tactics()).contains(Tactic.ROUNDS);
        assertThat(client.rows()).containsExactly(List.of(100L, 0L));
    }

    static Stream<Arguments> overflowingSteps() {
        Sizes inWaves = new Sizes(20, 1000, 1000, 8192, 20_000, 0, 20, 1 << 20, Memory.USUAL);
        return Stream.of(Sizes.USUAL, inWaves, IN_ROUNDS)
                .flatMap(sizes -> Stream.of(1, 2)
                        .flatMap(late -> Stream.of(Type.INTEGER, Type.BIGINT, Type.DOUBLE)
                                .map(type -> Arguments.of(sizes, late, type))));
    }

    /** Place 1 is reached by a dear leg, or by a cheap detour. Going on from the dear one overflows. */
    @ParameterizedTest
    @MethodSource("overflowingSteps")
    void onlyTheBestValueOfAKeyCanOverflow(Sizes sizes, int lateNode, Type type) {
        Object dear = type.equals(Type.DOUBLE) ? 1e308 : (Object) (type.equals(Type.BIGINT) ? 1L << 62 : 1L << 30);
        LongFunction<Object> of = number -> type.equals(Type.DOUBLE) ? (Object) (double) number : (Object) number;
        Dataset data = new Dataset();
        Table legs = table(2, "legs", type, "src", "dst", "length");
        data.addSegment(
                legs, 0, List.of(List.of(of.apply(0), of.apply(1), dear), List.of(of.apply(1), of.apply(3), dear)));
        data.addSegment(
                legs,
                1,
                List.of(
                        List.of(of.apply(0), of.apply(2), of.apply(0)),
                        List.of(of.apply(2), of.apply(1), of.apply(0))));
        String paths = """
                WITH RECURSIVE best (place, cost) USING KEY (place, min(cost)) AS (
                  (SELECT 0, x FROM (VALUES (0), (7)) v(x) ORDER BY x LIMIT 1)
                  UNION SELECT dst, cost + length FROM best JOIN legs ON src = place %s)
                SELECT %s FROM best""";

        for (String condition : List.of("", "AND cost + length <= '" + dear + "'", "WHERE cost * 2 < 1")) {
            Client client = withLateNode(data, sizes, lateNode, paths.formatted(condition, "*"));
            assertThat(client.error()).as(condition).isNull();
            assertThat(client.rows())
                    .containsExactlyInAnyOrder(
                            List.of(of.apply(0), of.apply(0)),
                            List.of(of.apply(1), of.apply(0)),
                            List.of(of.apply(2), of.apply(0)),
                            List.of(of.apply(3), dear));
        }
        Client places = withLateNode(data, sizes, lateNode, paths.formatted("", "place"));
        assertThat(places.error()).isNull();
        assertThat(places.rows()).hasSize(4).doesNotHaveDuplicates();
        for (String wanted : List.of("*", "place")) {
            Client noDetour = withLateNode(data, sizes, lateNode, paths.formatted("AND dst <> 2", wanted));
            assertThat(noDetour.error().state()).isEqualTo(SqlState.OVERFLOW);
        }
    }

    static Stream<Arguments> legsThatAreChosen() {
        Stream<String> legs = Stream.of(
                "SELECT * FROM legs LIMIT 10",
                "SELECT * FROM (SELECT * FROM legs ORDER BY dst LIMIT 20) s WHERE src < dst + length + 2 LIMIT 10",
                "SELECT * FROM (SELECT *, row_number() OVER (ORDER BY src) AS n FROM legs) s WHERE n < 10",
                """
                WITH RECURSIVE direct (src, dst, length) USING KEY (src, dst, min(length)) AS (
                  SELECT * FROM legs UNION SELECT src, dst, length + 1 FROM direct) SELECT * FROM direct""");
        return legs.flatMap(rows -> Stream.of(Sizes.USUAL, IN_ROUNDS).map(sizes -> Arguments.of(rows, sizes)));
    }

    /** The legs are read again to learn whether the overflow counts, so they must be the same legs each time. */
    @ParameterizedTest
    @MethodSource("legsThatAreChosen")
    void norCanAWorseValueOverflowAmongLegsThatAreChosen(String chosen, Sizes sizes) {
        long dear = 1L << 62;
        Dataset data = new Dataset();
        Table legs = table(2, "legs", Type.BIGINT, "src", "dst", "length");
        data.addSegment(legs, 0, List.of(List.of(0L, 1L, dear), List.of(1L, 3L, dear)));
        data.addSegment(legs, 1, List.of(List.of(0L, 2L, 0L), List.of(2L, 1L, 0L)));
        String paths = """
                WITH RECURSIVE best (place, cost) USING KEY (place, min(cost)) AS (
                  SELECT 0, 0 UNION SELECT dst, cost + length FROM best JOIN (%s) chosen ON src = place %s)
                SELECT * FROM best""";

        for (int lateNode : List.of(1, 2)) {
            Client client = withLateNode(data, sizes, lateNode, paths.formatted(chosen, ""));
            assertThat(client.error()).isNull();
            assertThat(client.rows())
                    .containsExactlyInAnyOrder(List.of(0L, 0L), List.of(1L, 0L), List.of(2L, 0L), List.of(3L, dear));
            Client noDetour = withLateNode(data, sizes, lateNode, paths.formatted(chosen, "AND dst <> 2"));
            assertThat(noDetour.error().state()).isEqualTo(SqlState.OVERFLOW);
        }
    }

    /** Other rows leave while the legs are late, and no second run could leave those out. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "(SELECT -x FROM t LIMIT 2); 2; 100000",
                "SELECT -x FROM t; 5000; 20000",
                "SELECT -x FROM t; 5000; 1"
            })
    void norCanItOverflowInAQueryThatHasSentRowsForGood(String others, int rows, long gatewayBytes) {
        long dear = 1L << 62;
        Dataset data = new Dataset();
        Table legs = table(2, "legs", Type.BIGINT, "src", "dst", "length");
        data.addSegment(legs, 1, List.of(List.of(0L, 1L, dear), List.of(1L, 3L, dear)));
        Table detours = table(3, "detours", Type.BIGINT, "src", "dst", "length");
        data.addSegment(detours, 1, List.of(List.of(0L, 2L, 0L), List.of(2L, 1L, 0L)));
        Sizes sizes = new Sizes(
                20, 1000, 1000, 8192, 20_000, 1000, 20, 1 << 20, new Memory(1 << 20, 1 << 20, 1 << 20, gatewayBytes));
        Trial trial = new Trial(data, 1)
                .table("t", 5000, 1)
                .on(sizes, 4, segment -> List.of(segment.partition() == 0 ? 1 : 2));
        trial.cluster.node(2).pause(SECOND);

        Client client = trial.run("""
                WITH RECURSIVE best (place, cost) USING KEY (place, min(cost)) AS (
                  SELECT 0, 0 UNION SELECT dst, cost + length
                  FROM best JOIN (SELECT * FROM legs UNION ALL SELECT * FROM detours) l ON src = place)
                SELECT max(cost) FROM best UNION ALL\s""" + others);

        assertThat(client.error()).isNull();
        assertThat(client.rows()).hasSize(rows + 1).contains(List.of(dear));
    }

    /** Each once met a limit of 20 million, which told neither from a recursion that never ends. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "AS (SELECT x, 25000 FROM t UNION ALL SELECT x, n - 1 FROM r WHERE n > 0); 25001000",
                "USING KEY (x, min(n)) AS (SELECT x, 25000 FROM t UNION SELECT x, greatest(n - 1, 0) FROM r); 1000"
            })
    void aFiniteRecursionMayBeOfAnyLength(String recursion, long rows) {
        String sql = "WITH RECURSIVE r(x, n) " + recursion + " SELECT count(*), min(n) FROM r";
        assertThat(new Trial().table("t", 1000, 1).on(Sizes.USUAL).answer(sql)).containsExactly(List.of(rows, 0L));
    }

    /** Partition p is on node p + 1 alone. */
    private static Client withLateNode(Dataset data, Sizes sizes, int lateNode, String sql) {
        Trial trial = new Trial(data, 1).on(sizes, 3, segment -> List.of(1 + segment.partition()));
        trial.cluster.node(lateNode).pause(SECOND);
        return trial.run(sql);
    }

    private static Table table(long id, String name, Type type, String... columns) {
        return new Table(
                id,
                name,
                Stream.of(columns)
                        .map(column -> new Column(column, type, false))
                        .toList(),
                List.of(),
                2);
    }
}
