package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Six nodes with 1 MB each. No query may fail for its size, or for the others beside it. */
class CrowdTest {
    private static final int NODES = 6;
    private static final int MOST_ROWS = Integer.getInteger("mostRows", 250_000);
    private static final long BUDGET = 1 << 20;
    private static final Sizes SIZES = new Sizes(2000, 4000, 1000, 100, 100, 3000, 1000, 8 << 10, Memory.of(BUDGET, 2));
    private static final QueryOptions OPTIONS = new QueryOptions(false, true, 0.01, Duration.ofSeconds(30));

    /** Reads the numbers below n, which is even. Key {@code x % 2 * x} is zero for half of them. */
    private record Heavy(String sql, LongUnaryOperator answer) {}

    private static final List<Heavy> HEAVY = List.of(
            new Heavy(
                    "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY x / 2 ORDER BY x) AS r FROM (SELECT x FROM t ORDER BY x OFFSET 1) o) w",
                    _ -> 2),
            new Heavy(
                    "SELECT count(*) FROM ((SELECT x FROM t ORDER BY x OFFSET 1) INTERSECT ALL SELECT x FROM t) i",
                    n -> n - 1),
            new Heavy(
                    "SELECT count(DISTINCT r) FROM (SELECT row_number() OVER (ORDER BY x) AS r FROM t UNION ALL SELECT x FROM t) u",
                    n -> n + 1),
            new Heavy(
                    "SELECT count(*) FROM (SELECT sum(x) AS s FROM (SELECT x FROM t ORDER BY -x OFFSET 1) o GROUP BY x) g WHERE s >= 0",
                    n -> n - 1),
            new Heavy(
                    "SELECT count(*) FROM (VALUES (0), (1), (-9)) a(v) WHERE EXISTS (SELECT 1 FROM t WHERE x % 7 = v OR x = v - 1)",
                    _ -> 2),
            new Heavy(
                    "SELECT count(*) FROM (SELECT x FROM t WHERE x % 1000000 < 2) a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE b.x * 2 = a.x OR b.x + a.x < 0)",
                    _ -> 1),
            new Heavy(
                    "SELECT count(b.x) FROM (SELECT x FROM t WHERE x % 1000000 < 2) a LEFT JOIN t b ON b.x % 2 <> a.x",
                    n -> n),
            new Heavy("SELECT count(b.x) FROM t a LEFT JOIN (SELECT x, x % 2 * x AS k FROM t) b ON a.x = b.k", n -> n),
            new Heavy(
                    "SELECT count(*) FROM (SELECT string_agg(x::text, ',') AS s FROM t GROUP BY x / 50) g WHERE s <> ''",
                    n -> (n + 49) / 50),
            new Heavy(
                    "SELECT count(*) FROM (SELECT DISTINCT ON (x % 2 * x) x FROM t ORDER BY x % 2 * x, x) d",
                    n -> n / 2 + 1),
            new Heavy(
                    "SELECT count(*) FROM (SELECT row_number() OVER (ORDER BY x) AS r FROM t) w JOIN t ON x = r",
                    n -> n - 1),
            new Heavy(
                    "SELECT count(*) FROM (SELECT sum(x) AS s FROM t GROUP BY x % 2 * x) g WHERE s >= 0",
                    n -> n / 2 + 1),
            new Heavy("SELECT count(DISTINCT x * 1001) FROM t", n -> n),
            new Heavy("SELECT count(a.x + b.x) FROM t a JOIN t b ON a.x + 0 = b.x % 2 * b.x", n -> n),
            new Heavy(
                    "SELECT count(*) FROM (SELECT x % 2 * x AS k FROM t) a FULL JOIN t b ON a.k = b.x",
                    n -> n + n / 2 - 1),
            new Heavy("SELECT count(*) FROM t a WHERE a.x + 0 NOT IN (SELECT x % 2 * x FROM t)", n -> n / 2 - 1),
            new Heavy(
                    "SELECT count(*) FROM (SELECT x * 3 FROM t EXCEPT ALL SELECT x % 2 * x * 3 FROM t) e",
                    n -> n / 2 - 1),
            new Heavy(
                    "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY x % 2 * x ORDER BY x) AS r FROM t) w",
                    n -> n / 2),
            new Heavy("SELECT max(c) FROM (SELECT count(*) OVER (ORDER BY -x) AS c FROM t) w", n -> n),
            new Heavy("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x) FROM t", n -> n / 2 - 1),
            new Heavy("SELECT min(x) FROM (SELECT x FROM t ORDER BY x % 2, -x OFFSET 1) s", _ -> 0),
            new Heavy(
                    "SELECT count(a.x + b.x) FROM t a JOIN (SELECT x FROM t WHERE x < 1000) b ON a.x / 1000 = b.x",
                    n -> n));

    @Test
    void noSizeFailsBetweenTwoThatWork() {
        // Each is about 1.6 times the last, from what every threshold lets pass to several times a node's memory.
        Stream.iterate(50, rows -> rows < MOST_ROWS, rows -> rows * 4 / 5 * 2).toList().parallelStream()
                .forEach(rows -> {
                    Trial trial = trial(rows);
                    for (Heavy heavy : HEAVY) {
                        check(trial, List.of(trial.start(heavy.sql, OPTIONS)), List.of(heavy), rows);
                    }
                });
    }

    @Test
    void manyHeavyQueriesAtOnceAllFinishAndALookupDoesNotWaitForThem() {
        int rows = 80_000;
        Trial trial = trial(rows);
        List<Heavy> crowd = HEAVY;
        List<Client> clients =
                crowd.stream().map(heavy -> trial.start(heavy.sql, OPTIONS)).toList();
        List<Long> lookupNanos = new ArrayList<>();
        while (!clients.stream().allMatch(Client::isOver) && lookupNanos.size() < 1000) {
            long startedAt = trial.cluster.now();
            assertThat(trial.answer("SELECT x FROM t WHERE x = 77")).containsExactly(List.of(77L));
            lookupNanos.add(trial.cluster.now() - startedAt);
            trial.cluster.runUntil(() -> false, 50 * MILLISECOND);
        }
        check(trial, clients, crowd, rows);
        assertThat(lookupNanos).hasSizeGreaterThan(5).allMatch(nanos -> nanos < 250 * MILLISECOND);
    }

    /** A broadcast table cannot spill. Each of these fits, but together they are several times a node's memory. */
    @Test
    void queriesThatCrowdEachOtherOutTakeTurns() {
        int rows = 40_000;
        Trial trial = trial(rows);
        Heavy broadcast = new Heavy(
                "SELECT count(a.x + b.x) FROM t a JOIN (SELECT x FROM t WHERE x < 2500) b ON a.x / 16 = b.x", n -> n);
        List<Heavy> crowd = Collections.nCopies(40, broadcast);
        check(
                trial,
                crowd.stream().map(heavy -> trial.start(heavy.sql, OPTIONS)).toList(),
                crowd,
                rows);
    }

    private static Trial trial(int rows) {
        return new Trial()
                .table("t", rows, 1 + rows / 500)
                .on(
                        SIZES,
                        NODES,
                        BUDGET,
                        segment -> IntStream.range(0, 3)
                                .mapToObj(copy -> (segment.partition() + copy) % NODES)
                                .toList());
    }

    private static void check(Trial trial, List<Client> clients, List<Heavy> queries, long rows) {
        trial.cluster.runUntil(() -> clients.stream().allMatch(Client::isOver), 300 * SECOND);
        for (int query = 0; query < clients.size(); query++) {
            String what = rows + " rows: " + queries.get(query).sql;
            assertThat(clients.get(query).error()).as(what).isNull();
            assertThat(clients.get(query).rows())
                    .as(what)
                    .containsExactly(List.of(queries.get(query).answer.applyAsLong(rows)));
        }
        trial.cluster.runUntil(() -> false, 10 * SECOND);
        assertThat(trial.cluster.nodes())
                .allMatch(node -> node.reservedBytes() == 0 && node.spills().isEmpty());
    }
}
