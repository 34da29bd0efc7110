package dev.tideline.dataflow;

import static dev.tideline.dataflow.GraphRuns.GRAPH;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recursions that outgrow the gateway, and go on with their rows held by the workers. More seeds: {@code -DroundsSeeds=N}. */
class RoundsTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEEDS = Long.getLong("roundsSeeds", 12);

    /** A LIMIT of over ten rows runs by ranges. */
    private static final Sizes ROOMY_GATEWAY =
            new Sizes(200, 1000, 1000, 8, 2000, 10, 20_000, 20_000, new Memory(1 << 20, 1 << 20, 1 << 20, 1 << 19));

    private static final String PAIRS = """
            WITH RECURSIVE r(origin, n) AS (
              SELECT src, dst FROM edges WHERE src < 12 UNION SELECT origin, dst FROM r JOIN edges ON src = n)
            """;

    /** Four origins walk the chain side by side. */
    private static final String CHAIN = """
            WITH RECURSIVE r(origin, n) AS (
              SELECT src, dst FROM edges WHERE src BETWEEN 1000 AND 1003
              %s SELECT origin, dst FROM r JOIN edges ON src = n WHERE cost = 0)
            SELECT origin, n FROM r""";

    private static final String SHORTEST = """
            WITH RECURSIVE r(origin, n, total) %s AS (
              SELECT src, dst, cost FROM edges WHERE src < 6 OR src = 1000
              UNION SELECT origin, dst, total + cost FROM r JOIN edges ON src = n WHERE total + cost < 30)
            """;

    /** One recursion gives another its seed, or its edges. */
    private static final String ON_PAIRS = "WITH RECURSIVE pairs AS (" + PAIRS + "SELECT origin, n FROM r), " + """
            further(origin, n) AS (
                SELECT origin, n FROM %s seed
                UNION SELECT f.origin, e.n FROM further f JOIN %s e ON e.origin = f.n)
            SELECT origin, n FROM further""";

    private static final String COUNTING = pairs("SELECT origin, n + 1 FROM r WHERE n < 330");

    static final List<String> WITH_A_PARTITION_HELD = List.of(
            PAIRS + "SELECT origin, n FROM r",
            pairs("SELECT origin, src FROM r JOIN edges ON dst = n"),
            pairs(
                    "SELECT origin, b.dst FROM r JOIN edges a ON a.src = n JOIN edges b ON b.src = a.dst WHERE a.cost < b.cost"),
            pairs("SELECT origin, n + 1 FROM r WHERE n IN (SELECT src FROM edges WHERE cost < 9)"),
            PAIRS + "SELECT DISTINCT n FROM r",
            CHAIN.formatted("UNION"));

    static final List<String> SHAPES = Stream.concat(
                    WITH_A_PARTITION_HELD.stream(),
                    Stream.of(
                            CHAIN.formatted("UNION ALL").replace("BETWEEN 1000 AND 1003", "< 1003"),
                            pairs("SELECT origin, dst FROM edges JOIN r ON src IS NOT DISTINCT FROM n"),
                            pairs("SELECT origin, dst FROM r JOIN edges ON src = n + 1 AND dst + cost > n - 100"),
                            pairs("SELECT origin, coalesce(dst, 7) FROM r LEFT JOIN edges ON src = n AND cost > 2"),
                            pairs("SELECT origin, dst FROM r JOIN edges ON src BETWEEN n AND n + 1 AND cost < 4"),
                            pairs("""
                                    SELECT origin, dst FROM r JOIN edges ON src = n
                                    WHERE NOT EXISTS (SELECT 1 FROM edges x WHERE x.dst = n AND x.cost = 9)"""),
                            pairs("""
                                    SELECT origin, dst FROM r JOIN edges ON src = n
                                    WHERE dst NOT IN (SELECT src FROM edges WHERE cost = 9 AND src < 99)"""),
                            pairs("""
                                    SELECT origin, b FROM r JOIN
                                      (SELECT src AS a, dst AS b, cost FROM edges UNION ALL SELECT dst, src, cost FROM edges) e
                                    ON a = n WHERE cost < 5"""),
                            pairs(
                                    "(SELECT origin, dst FROM r JOIN edges ON src = n UNION SELECT cost, src FROM edges WHERE dst = 5)"),
                            COUNTING,
                            ON_PAIRS.formatted("pairs", "(SELECT src AS origin, dst AS n FROM edges)"),
                            ON_PAIRS.formatted("(SELECT src AS origin, dst AS n FROM edges WHERE src < 40)", "pairs"),
                            PAIRS + "SELECT origin, count(*), max(n) FROM r GROUP BY origin",
                            PAIRS + "SELECT n, count(*) FROM r GROUP BY n",
                            """
                            WITH RECURSIVE r(n) AS (
                              SELECT dst FROM edges WHERE src < 90 OR src > 1300
                              UNION SELECT dst + coalesce(shift, 0) FROM r LEFT JOIN (VALUES (1, 2), (9, 3)) v(spot, shift) ON spot = n
                              JOIN edges ON src = n)
                            SELECT n FROM r""",
                            PAIRS + "SELECT origin, cost FROM r JOIN edges ON dst = n WHERE src < 50",
                            PAIRS + "SELECT origin, n, rank() OVER (PARTITION BY n ORDER BY origin) FROM r",
                            """
                            WITH RECURSIVE r(origin, n) AS (
                              SELECT src, dst FROM named WHERE src < 'v11' AND cost = 1
                              UNION SELECT origin, dst FROM r JOIN named ON src = n)
                            SELECT origin, n FROM r""",
                            """
                            WITH RECURSIVE r(n, hops) AS (
                              SELECT src, 0 FROM edges WHERE src < 9
                              UNION ALL SELECT dst, hops + 1 FROM r JOIN edges ON src = n WHERE hops < 5)
                            SELECT n, hops FROM r"""))
            .toList();

    @ParameterizedTest
    @FieldSource("SHAPES")
    void faultsNeverChangeAnAnswer(String sql) {
        assertThat(GRAPH.answer(sql)).hasSizeGreaterThan(5);
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> play(seed, sql, sql));
    }

    @Test
    void shortestPathsSurviveFaults() {
        String sql = SHORTEST.formatted("USING KEY (origin, n, min(total))") + "SELECT origin, n, total FROM r";
        String everyPath = SHORTEST.formatted("") + "SELECT origin, n, min(total) FROM r GROUP BY origin, n";
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> play(seed, sql, everyPath));
    }

    /** Each seed also comes with a value that overflows if it is followed before the better one has come. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "origin, n, total; TRUE",
                "origin, n; TRUE",
                "origin, n, total; dst IN (SELECT src FROM edges WHERE cost < 9)",
                "origin, n, total; NOT EXISTS (SELECT 1 FROM edges x WHERE x.dst = n AND x.cost = 9 AND x.src < 50)"
            })
    void anOverflowInAValueThatIsReplacedSurvivesFaults(String columns, String condition) {
        String select = "SELECT " + columns + " FROM r";
        String paths = SHORTEST.replace("< 30", "< 30 AND " + condition);
        String dear = "src = 1000 UNION ALL SELECT src, dst, 9223372036854775807 FROM edges WHERE src + 0 < 6";
        String sql = paths.formatted("USING KEY (origin, n, min(total))").replace("src = 1000", dear) + select;
        String everyPath = paths.formatted("") + select.replace("total", "min(total)") + " GROUP BY origin, n";
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> play(seed, sql, everyPath));
    }

    /** Most pairs end at one vertex. A join may share a hot key among reducers, but the grouping above this one needs it whole. */
    @Test
    void aHotKeyIsGroupedWhereItLies() {
        String sql = """
                WITH RECURSIVE r(origin, n) AS (
                  SELECT src * 1000 + dst, src FROM edges WHERE src < 999
                  UNION SELECT origin, CASE WHEN cost < 2 THEN dst ELSE 9999 END FROM r JOIN edges ON src = n)
                SELECT n, count(*), max(y) FROM r JOIN (VALUES (1), (2)) v(y) ON y < origin GROUP BY n ORDER BY 2""";
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> play(seed, sql, sql));
    }

    /** These seeds once ended in a storm of messages, with 330 rounds that each read all the earlier ones. */
    @Test
    void aDeepRecursionOfSomeWidthSurvivesALossyNetwork() {
        LongStream.of(116, 119).parallel().forEach(seed -> play(seed, COUNTING, COUNTING));
    }

    /** So did this one, whose rounds of a dozen rows each ran nearly all of 128 shards. */
    @Test
    void aRoundOfFewRowsRunsOnlyTheShardsThatTheyFallIn() {
        play(97_000_009, COUNTING, COUNTING);
    }

    /** The client has rows of several rounds when the node goes, so its part of each of them must be made again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void aNodeIsLostHalfway(int victim) {
        String sql = PAIRS + "SELECT origin, n FROM r";
        Snapshot snapshot = GRAPH.place(1, 8);
        SimulatedCluster cluster = new SimulatedCluster(1, 8, GRAPH.dataset, snapshot, sizes(0, 20), Network.RELIABLE);
        Client client = GraphRuns.start(cluster, snapshot, sql, QueryOptions.DEFAULT);
        cluster.runUntil(() -> client.rows().size() > GRAPH.answer(sql).size() / 2, 60 * SECOND);
        assertThat(client.isOver()).isFalse();
        cluster.node(victim).crash();

        assertThat(cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(Scenario.bag(client.rows())).isEqualTo(GRAPH.answer(sql));
        assertThat(client.counts().retries() + client.counts().hedges()).isPositive();
    }

    @ParameterizedTest
    @FieldSource("WITH_A_PARTITION_HELD")
    void provenRowsArriveBeforeTheError(String sql) {
        inRounds(GraphRuns.withAPartitionHeld(sql, sizes(0, 20), 600 * SECOND));
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "SELECT count(*) FROM (%s) few"})
    void aLimitEndsAnEndlessRecursion(String around) {
        String sql = around.formatted(PAIRS.replace("UNION", "UNION ALL") + "SELECT n FROM r LIMIT 5000");
        Client client = inRounds(GraphRuns.healthy(sql, sizes(0, 20)));

        assertThat(client.isFinal()).isTrue();
        assertThat(
                        client.rows().size() == 1
                                ? client.rows().getFirst().getFirst()
                                : (Object) (long) client.rows().size())
                .isEqualTo(5000L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT hops FROM r LIMIT 12",
                "SELECT DISTINCT n, hops FROM r WHERE n = 0 OR hops > 5 LIMIT 12",
                "SELECT hops FROM (SELECT DISTINCT n, hops FROM r) d JOIN (VALUES (1), (2)) v(x) ON x = n LIMIT 12",
                "SELECT hops FROM r UNION SELECT x % 2 FROM t LIMIT 12"
            })
    void aLimitEndsEndlessRoundsThroughOtherSteps(String query) {
        String endless = """
                WITH RECURSIVE r(n, hops) AS (
                  SELECT x, 0 FROM t UNION SELECT x, hops + 1 FROM r JOIN t ON x = (n + 1) % 400)
                """;
        Supplier<Trial> trial = () -> new Trial().table("t", 400, 5).on(sizes(0, 200));

        assertThat(inRounds(trial.get().run(endless + query)))
                .matches(Client::isFinal)
                .extracting(Client::rows, LIST)
                .hasSize(12);
        assertThat(trial.get().answer(endless + "SELECT count(*) FROM (" + query + ") few"))
                .containsExactly(List.of(12L));
    }

    /** Any round may have to be done again, so the gateway remembers them all. The LIMIT keeps it from running ahead. */
    @Test
    void endlessRoundsRunOutOfTheirBudgetAndNotOfTheHeap() {
        Trial trial = new Trial().table("t", 1000, 1).on(sizes(0, 2000), 4, 4 << 20, _ -> List.of(1, 2, 3));
        Client client = inRounds(trial.run("""
                WITH RECURSIVE r(n, d) AS (
                  SELECT x, x FROM t UNION SELECT n, d - (SELECT x + 1 FROM t LIMIT 1) FROM r WHERE n = 0)
                SELECT count(*) FROM r"""));
        assertThat(client.error().state()).isEqualTo(SqlState.RESOURCE_LIMIT);
    }

    /** Rows have left by the time it outgrows the gateway, so each LIMIT must take the same rows again. */
    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT * FROM r", "SELECT * FROM (SELECT * FROM r LIMIT 1000000) some_rows WHERE hops >= 0"})
    void aRecursionMovesThoughItsRowsWereChosenByALimit(String query) {
        Sizes sizes =
                new Sizes(200, 1000, 1000, 8, 2000, 10, 20_000, 20_000, new Memory(1 << 20, 1 << 20, 1 << 20, 60_000));
        for (int late = 1; late <= 5; late++) {
            Trial trial = new Trial().table("t", 1000, 10).on(sizes);
            trial.cluster.node(late).pause(SECOND);
            Client client = inRounds(trial.run("""
                    WITH RECURSIVE r(origin, hops) AS (
                      (SELECT x, 0 FROM t LIMIT 150 OFFSET 7) UNION SELECT origin, hops + 1 FROM r WHERE hops < 39)
                    """ + query));

            assertThat(client.error()).isNull();
            assertThat(Scenario.bag(client.rows()))
                    .hasSize(6000)
                    .allSatisfy((_, copies) -> assertThat(copies).isOne());
            assertThat(client.rows().stream().map(List::getFirst).distinct()).hasSize(150);
        }
    }

    /** Likewise a window with no order must number its rows as it did. A LIMIT by ranges cannot, so then it moves at once. */
    @ParameterizedTest
    @CsvSource({"t, 1000", "(SELECT x FROM t LIMIT 150) s, 1000", "(SELECT x FROM t LIMIT 150) s, 10"})
    void aRecursionMovesThoughAWindowNumberedItsRowsAsTheyCame(String rows, long mostBroadcastRows) {
        Sizes sizes = new Sizes(
                200,
                1000,
                1000,
                8,
                2000,
                mostBroadcastRows,
                20_000,
                20_000,
                new Memory(1 << 20, 1 << 20, 1 << 20, 60_000));
        for (int late = 1; late <= 5; late++) {
            Trial trial = new Trial().table("t", 150, 10).on(sizes);
            trial.cluster.node(late).pause(SECOND);
            Client client = inRounds(trial.run("""
                    WITH RECURSIVE r(origin, number, hops) AS (
                      SELECT x, row_number() OVER (), 0 FROM %s
                      UNION SELECT origin, number, hops + 1 FROM r WHERE hops < 39)
                    SELECT * FROM r""".formatted(rows)));

            assertThat(client.error()).isNull();
            assertThat(client.rows()).hasSize(6000).doesNotHaveDuplicates();
            assertThat(client.rows().stream().map(row -> row.subList(0, 2)).distinct())
                    .hasSize(150);
            assertThat(client.rows().stream().map(row -> row.get(1)).distinct()).hasSize(150);
        }
    }

    /** The LIMIT over t runs by ranges, so the query cannot start over. The last LIMIT must end the recursion wherever it is. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT n / 3 FROM r LIMIT 10",
                "SELECT n FROM r WHERE n % 2 = 0 LIMIT 10",
                "SELECT DISTINCT m / 2 FROM (SELECT DISTINCT n / 3 AS m FROM r) d WHERE m > 3 LIMIT 10",
                "SELECT x FROM t WHERE x IN (SELECT n FROM r) LIMIT 10",
                "SELECT n FROM r EXCEPT SELECT x FROM t LIMIT 10"
            })
    void aRecursionDoesNotMoveJustInCaseToWhereItsLimitCannotEndIt(String query) {
        Client client = new Trial().table("t", 150, 10).on(ROOMY_GATEWAY).run("""
                WITH RECURSIVE r(n) AS (
                  SELECT min(x) FROM (SELECT x FROM t LIMIT 150) s UNION SELECT n + 1 FROM r WHERE n >= 0)
                """ + query);

        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows()).hasSize(10).doesNotHaveDuplicates();
    }

    /** With a LIMIT in its step it could not run ahead, and so many rounds would not fit. */
    @Test
    void norDoesOneThatWouldTakeARoundForEachHop() {
        Trial trial = new Trial().table("t", 150, 1).on(ROOMY_GATEWAY, 4, 4 << 20, _ -> List.of(1, 2, 3));

        assertThat(trial.answer("""
                WITH RECURSIVE r(n) AS (
                  SELECT min(x) FROM (SELECT x FROM t LIMIT 150) s
                  UNION ALL SELECT n + (SELECT x * 0 + 1 FROM t LIMIT 1) FROM r WHERE n < 1999)
                SELECT n FROM r""")).hasSize(2000);
    }

    /** Each round once kept a list of all rounds before it. */
    @Test
    void whatTheGatewayKeepsGrowsNoFasterThanTheRounds() {
        Trial trial = new Trial().table("t", 1000, 1).on(sizes(0, 2000), 4, 20 << 20, _ -> List.of(1, 2, 3));
        Client client = trial.start("""
                WITH RECURSIVE r(n, d) AS (
                  SELECT x, x FROM t UNION SELECT n, d + (SELECT x * 0 + 1 FROM t LIMIT 1) FROM r WHERE n = 0 AND d < 1700)
                SELECT count(*) FROM r""", QueryOptions.DEFAULT);

        assertThat(trial.cluster.runUntil(client::isOver, 600 * SECOND)).isTrue();
        assertThat(inRounds(client).error()).isNull();
        assertThat(client.rows()).containsExactly(List.of(2700L));
    }

    /** The first piles its rows up on the gateway, and the second on the workers. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT 0", "SELECT x FROM t"})
    void anEndlessRecursionLeavesOthersRoomToSpill(String seed) {
        long room = 24 << 20;
        Sizes sizes = new Sizes(200, 1000, 1000, 0, 0, 1000, 50, 2000, new Memory(1 << 16, 1 << 16, 1 << 16, 1 << 16));
        Trial trial = new Trial().table("t", 500, 1).on(sizes, 4, 8 << 20, _ -> List.of(1, 2, 3));
        trial.cluster.nodes().forEach(node -> node.spills().limitTo(room));

        Client client = trial.run("""
                WITH RECURSIVE r(n, note) AS (
                  SELECT *, '' FROM (%s) s UNION ALL SELECT n + 1000, repeat(md5(n::text), 30) FROM r)
                SELECT * FROM r ORDER BY note""".formatted(seed));

        assertThat(client.error().state()).isEqualTo(SqlState.RESOURCE_LIMIT);
        assertThat(trial.cluster.nodes().stream()
                        .mapToLong(node -> node.spills().mostUsedBytes())
                        .max()
                        .orElseThrow())
                .isBetween(room / 2, room * 9 / 10);
    }

    /** Sorts settle their ties, so the gateway's copy of such a LIMIT takes the rows that the workers' took. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "SELECT x + 1 FROM t ORDER BY x / 100 LIMIT 1",
                "WITH RECURSIVE k(n, d) USING KEY (n, min(d)) AS (SELECT 0, 1 UNION SELECT n, d + 1 FROM k) SELECT d FROM k"
            })
    void aDeepRecursionRunsAheadIfItsStepChoosesAlikeEachTime(String one) {
        Trial trial = new Trial().table("t", 1000, 8).on(sizes(2000, 2000), 4, 4 << 20, _ -> List.of(1, 2, 3));
        Client client = inRounds(trial.run("""
                WITH RECURSIVE r(n, d) AS (
                  SELECT x, x FROM t UNION SELECT n, d + (%s) FROM r WHERE n = 0 AND d < 3000)
                SELECT count(*) FROM r""".formatted(one)));

        assertThat(client.error()).isNull();
        assertThat(client.rows()).containsExactly(List.of(4000L));
    }

    /** The gateway gathers the chain's edges, so that only rounds cost tasks. One for each hop would take thousands. */
    @Test
    void aDeepNarrowRecursionDoesNotTakeARoundForEachHop() {
        String sql = CHAIN.formatted("UNION");
        Sizes sizes = new Sizes(200, 1000, 1000, 0, 0, 1000, 50, 2000, new Memory(1 << 20, 1 << 20, 1 << 20, 30_000));
        Client client = inRounds(GraphRuns.healthy(sql, sizes));
        long scans = 5 * 160;

        assertThat(Scenario.bag(client.rows())).isEqualTo(GRAPH.answer(sql));
        assertThat(client.counts().tasks()).isLessThan(scans + Graph.CHAIN_HOPS);
    }

    /** Without room for indexes, every round fetches the edges again. */
    @Test
    void indexesSpareRoundsTheEdges() {
        assertThat(bytesMoved(1 << 20)).isLessThan(bytesMoved(256) / 2);
    }

    /** The gateway has no room for the table of the semi join, and must not gather it for narrow rounds either. */
    @Test
    void aLargeTableInTheStepStaysOnTheWorkers() {
        String sql = """
                WITH RECURSIVE r(n) AS (
                  SELECT src FROM edges WHERE src < 300 OR src = 1500 UNION SELECT n + 1 FROM r WHERE n IN (SELECT src FROM edges))
                SELECT n FROM r""";
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> play(seed, sql, sql));
    }

    private static long bytesMoved(long mostStateBytes) {
        String sql = """
                WITH RECURSIVE r(origin, n) AS (
                  SELECT src, dst FROM edges WHERE src BETWEEN 1000 AND 1029
                  UNION SELECT origin, dst FROM r JOIN edges ON src = n WHERE dst + cost < origin + 40)
                SELECT count(*) FROM r""";
        Sizes sizes = sizes(0, 5);
        Snapshot snapshot = GRAPH.place(1, 8);
        SimulatedCluster cluster = new SimulatedCluster(
                1,
                8,
                GRAPH.dataset,
                snapshot,
                sizes.with(sizes.memory().spillingPast(mostStateBytes)),
                Network.RELIABLE);
        Client client = GraphRuns.start(cluster, snapshot, sql, QueryOptions.DEFAULT);
        assertThat(cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(Scenario.bag(inRounds(client).rows())).isEqualTo(GRAPH.answer(sql));
        return cluster.nodes().stream()
                .mapToLong(node -> node.takeTraffic().bytes())
                .sum();
    }

    private static void play(long seed, String sql, String reference) {
        inRounds(GraphRuns.withFaults(seed, sql, reference, 6, 40, random -> {
            Sizes sizes = sizes(List.of(0, 10, 10, 20_000).get(random.nextInt(4)), random.nextBoolean() ? 20 : 200);
            return random.nextBoolean()
                    ? sizes.with(new Memory(4096, 0, 8192, sizes.memory().mostGatewayBytes(), 8192))
                    : sizes;
        }));
    }

    private static Client inRounds(Client client) {
        assertThat(client.tactics()).contains(Tactic.ROUNDS);
        return client;
    }

    /** The gateway has room for a few hundred rows, and looks up its edges. */
    private static Sizes sizes(long mostGatewayRows, long leastReducerRows) {
        Memory memory = new Memory(1 << 20, 1 << 20, 1 << 20, 4096);
        return new Sizes(200, 1000, 1000, 8, mostGatewayRows, 10, leastReducerRows, 20_000, memory);
    }

    private static String pairs(String step) {
        return "WITH RECURSIVE r(origin, n) AS (SELECT src, dst FROM edges WHERE src < 40 UNION " + step
                + ") SELECT origin, n FROM r";
    }
}
