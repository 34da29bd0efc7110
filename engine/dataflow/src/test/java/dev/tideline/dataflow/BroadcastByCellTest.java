package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cells that are each sent a part of a broadcast must answer as one cell does with all of it. */
class BroadcastByCellTest {
    private static final int CELLS = 3;
    private static final int CELL = Cells.NODES_PER_CELL;
    private static final Sizes EVERY_BROADCAST_IS_LARGE =
            new Sizes(20, 1000, 1000, 0, 0, 1 << 20, 20, 2048, Memory.USUAL);
    private static final QueryOptions FAILING_TASKS = new QueryOptions(false, true, 0.05, Duration.ofSeconds(30));
    private static final List<String> SOURCES = List.of(
            "large l JOIN small s ON l.k = s.v",
            "large l JOIN small s ON l.v = s.v",
            "large l JOIN small s ON l.k = s.v::int",
            "large l JOIN small s ON l.k = s.v::decimal(30, 2)",
            "large l JOIN small s ON l.k::float8 = s.v",
            "large l JOIN small s ON l.k IS NOT DISTINCT FROM s.v",
            "large l LEFT JOIN small s ON l.k = s.v AND l.v > s.k",
            "large l LEFT JOIN small s ON l.k = s.v WHERE s.k IS NULL",
            "large l RIGHT JOIN small s ON l.k = s.v",
            "large l FULL JOIN small s ON l.k = s.v",
            "large l LEFT JOIN small s ON l.v = s.v JOIN small t ON t.v = s.k",
            "large l JOIN large m ON l.k = m.k JOIN small s ON m.k = s.v",
            "(SELECT v AS k, k AS v FROM large) l JOIN small s ON l.k = s.v",
            "(SELECT k, max(v) AS v FROM large GROUP BY k) l JOIN small s ON l.k = s.v",
            "(SELECT l.k, count(DISTINCT s.k) AS v FROM large l LEFT JOIN small s ON l.k = s.v GROUP BY l.k) l",
            "large l WHERE k IN (SELECT v FROM small)",
            "large l WHERE (k IN (SELECT v FROM small)) IS NULL",
            "large l WHERE k NOT IN (SELECT v FROM small)",
            "large l WHERE k NOT IN (SELECT v FROM small WHERE v > 0)",
            "large l WHERE v NOT IN (SELECT s.k FROM small s WHERE s.v = l.k)",
            "large l WHERE NOT EXISTS (SELECT 1 FROM small s WHERE s.v = l.k)",
            "large l WHERE (SELECT count(*) FROM small s WHERE s.v = l.k) = 0",
            "pairs l JOIN small s ON l.k = s.v",
            "pairs l JOIN small s ON l.v = s.k % 30 AND l.k = s.v % 30");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyKindOfJoinAgreesThoughRelaysAndTasksFail(boolean fresh) {
        Trial whole = new Trial(dataset(false), 1).on(Trial.BROADCAST);
        // One copy of each partition is in another cell.
        Trial cut = new Trial(dataset(fresh), 1)
                .on(
                        EVERY_BROADCAST_IS_LARGE,
                        CELLS * CELL,
                        segment -> IntStream.of(0, 1, CELL)
                                .mapToObj(step -> Math.floorMod(segment.partition() + step, CELLS * CELL))
                                .sorted()
                                .toList());
        assertSameAnswers(cut, whole);
        cut.cluster.letEveryCatalogCatchUp();
        cut.cluster.node(CELL).crash();
        cut.cluster.node(CELL + 1).crash();
        assertSameAnswers(cut, whole);
    }

    private static void assertSameAnswers(Trial cut, Trial whole) {
        for (String source : SOURCES) {
            String sql = "SELECT count(*), sum(l.k), sum(l.v) FROM " + source;
            Client client = cut.start(sql, FAILING_TASKS);
            assertThat(cut.cluster.runUntil(client::isOver, 60 * SECOND))
                    .as(sql)
                    .isTrue();
            assertThat(client.error()).as(sql).isNull();
            assertThat(client.rows()).as(sql).isEqualTo(whole.answer(sql));
        }
    }

    private static Dataset dataset(boolean fresh) {
        SplittableRandom random = new SplittableRandom(1);
        Dataset dataset = new Dataset();
        Table large = table("large", List.of(0), 96);
        dataset.load(large, rows(random, 1500, 900));
        List<List<Long>> latest = rows(random, 500, 900);
        if (fresh) {
            dataset.addSegment(large, Segment.FRESH, latest);
        } else {
            dataset.load(large, latest);
        }
        dataset.load(table("pairs", List.of(1, 0), 96), rows(random, 2000, 30));
        dataset.load(table("small", List.of(0), 5), rows(random, 200, 1000));
        return dataset;
    }

    private static Table table(String name, List<Integer> key, int partitions) {
        List<Column> columns = List.of(new Column("k", Type.BIGINT, true), new Column("v", Type.BIGINT, true));
        return new Table(name.hashCode(), name, columns, key, partitions);
    }

    private static List<List<Long>> rows(SplittableRandom random, int count, int values) {
        return Stream.generate(() -> Arrays.asList(valueOrNull(random, values), valueOrNull(random, values)))
                .limit(count)
                .toList();
    }

    private static Long valueOrNull(SplittableRandom random, int values) {
        return random.nextInt(40) == 0 ? null : random.nextLong(values);
    }
}
