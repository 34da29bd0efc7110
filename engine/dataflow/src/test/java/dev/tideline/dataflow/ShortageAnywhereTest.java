package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The heap is full at one check for cancellation, and each check in turn is that one, while a partition is late. The
 * query may fail with 53200, or start over, but whatever it gives must be right.
 */
class ShortageAnywhereTest {
    private static final int NODES = 4;
    private static final int KEYS = 24;
    private static final long MOST_POINTS = Long.getLong("shortages", 60);
    private static final Dataset DATA = load();

    /** The first keys have all their rows in the early partitions. */
    private static final String BUSY = "(SELECT k FROM t GROUP BY k HAVING count(*) > 2)";

    private static final String JOINED = "(SELECT k, v, v + w AS total FROM t JOIN known USING (k))";

    private static final List<String> QUERIES = List.of(
            "SELECT known.k, busy.k FROM known LEFT JOIN " + BUSY + " busy ON busy.k = known.k",
            "SELECT known.k, busy.k FROM known FULL JOIN " + BUSY + " busy ON busy.k = known.k",
            "SELECT k, k IN " + BUSY + " FROM known",
            "SELECT k FROM known EXCEPT " + BUSY,
            BUSY,
            "SELECT DISTINCT k, w FROM t JOIN known USING (k)",
            "SELECT total * 2 FROM (SELECT DISTINCT total FROM " + JOINED + " j LIMIT 1000) few",
            "SELECT total * 2, v FROM " + JOINED + " j ORDER BY v, k",
            "SELECT k, sum(v), max(total) FROM " + JOINED + " j GROUP BY k",
            "SELECT k, v, sum(total) OVER (PARTITION BY k ORDER BY v) FROM " + JOINED + " j",
            """
            WITH RECURSIVE r(n, d) USING KEY (n, min(d)) AS (
              SELECT min(k), sum(v) FROM t UNION SELECT k + 7, d + v FROM r JOIN t ON k = n)
            SELECT * FROM r""");

    static Stream<Arguments> runs() {
        Sizes shuffled = new Sizes(20, 1000, 1000, 0, 0, 0, 20, 1 << 20, Memory.USUAL);
        Sizes spilling = Sizes.USUAL.with(Memory.USUAL.spillingPast(100));
        return QUERIES.stream()
                .flatMap(sql -> Stream.of(Sizes.USUAL, Trial.BROADCAST, shuffled, spilling)
                        .map(sizes -> Arguments.of(sql, sizes)));
    }

    @ParameterizedTest
    @MethodSource("runs")
    void aShortageNeverChangesAnAnswer(String sql, Sizes sizes) {
        Trial healthy = trial(sizes);
        Map<List<Object>, Integer> answer = Scenario.bag(run(healthy, sql).rows());
        assertThat(answer)
                .isNotEmpty()
                .isEqualTo(Scenario.bag(trial(Sizes.USUAL).answer(sql)));
        IntStream.range(0, NODES).forEach(node -> {
            long checks = healthy.cluster.node(node).checkCount();
            // The gateway's are many more, and it alone cannot simply do a task again.
            long points = Math.min(checks, node == 0 ? 5 * MOST_POINTS : MOST_POINTS / 2);
            LongStream.range(0, points)
                    .parallel()
                    .map(point -> point * checks / points)
                    .forEach(check -> {
                        Trial trial = trial(sizes);
                        trial.cluster.node(node).fillHeapAfter(check);
                        assertTrueRows(run(trial, sql), answer, "check %d of node %d".formatted(check, node));
                    });
        });
    }

    private static void assertTrueRows(Client client, Map<List<Object>, Integer> answer, String where) {
        Map<List<Object>, Integer> given = Scenario.bag(client.rows());
        if (client.isFinal()) {
            assertThat(given).as(where).isEqualTo(answer);
        } else {
            assertThat(client.error().state()).as(where).isEqualTo(SqlState.RESOURCE_LIMIT);
            given.forEach((row, copies) ->
                    assertThat(copies).as("%s: %s", where, row).isLessThanOrEqualTo(answer.getOrDefault(row, 0)));
        }
    }

    private static Client run(Trial trial, String sql) {
        trial.cluster.node(NODES - 1).pause(300 * MILLISECOND);
        Client client = trial.start(sql, QueryOptions.DEFAULT);
        assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        return client;
    }

    private static Trial trial(Sizes sizes) {
        return new Trial(DATA, 1).on(sizes, NODES, segment -> List.of(1 + segment.partition()));
    }

    private static Dataset load() {
        Dataset data = new Dataset();
        Table facts = new Table(1, "t", columns("k", "v"), List.of(), NODES - 1);
        for (int partition = 0; partition < NODES - 1; partition++) {
            long first = partition == NODES - 2 ? KEYS / 2 : 0;
            long offset = 1000L * partition;
            data.addSegment(
                    facts,
                    partition,
                    LongStream.range(2 * first, 2 * KEYS)
                            .mapToObj(row -> List.of(row / 2, offset + row))
                            .toList());
        }
        data.addSegment(
                new Table(2, "known", columns("k", "w"), List.of(), 1),
                0,
                LongStream.range(0, KEYS + 2)
                        .mapToObj(key -> List.of(key, -key))
                        .toList());
        return data;
    }

    private static List<Column> columns(String... names) {
        return Stream.of(names).map(name -> new Column(name, Type.BIGINT, true)).toList();
    }
}
