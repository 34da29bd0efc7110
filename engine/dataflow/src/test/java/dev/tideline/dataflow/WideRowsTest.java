package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins that are small by their count of rows, and too large for a node by their bytes. */
class WideRowsTest {
    private static final int NODES = 5;
    private static final long BUDGET = 8 << 20;
    private static final long ROWS = 16_000;

    /** A segment of 1 KB keys takes an eighth of the budget, as a full one does on a node of 768 MB. */
    private static final long SEGMENT_ROWS = 1000;

    private static final Sizes SIZES =
            new Sizes(4000, 8000, 1 << 22, 100, 800, 20_000, 1000, 160 << 10, Memory.of(BUDGET, 2));
    private static final Dataset DATA = load();

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                // Few enough rows to broadcast.
                "SELECT count(*), sum(a.id - b.id) FROM wide a JOIN wide b ON a.k = b.k; 1; 16000",
                // Few enough to join within each partition.
                "SELECT count(*), sum(a.id - b.id) FROM wide a JOIN wide b ON a.id = b.id AND a.k = b.k; 1; 16000",
                "SELECT a.id / 100000, b.k FROM wide a JOIN wide b ON a.id = b.id; 16000; 0",
                // Too wide to be sampled whole, or for the gateway to see many of them.
                "SELECT id, k FROM wide ORDER BY k DESC; 16000; 15999",
                "SELECT count(*) FROM (SELECT id, k, lag(k) OVER (ORDER BY k) AS j FROM wide) w WHERE j < k; 1; 15999",
                // The small partition's rows would have left before the large one failed.
                "SELECT a.id / 1000000, a.n, b.n FROM uneven a JOIN uneven b ON a.id = b.id; 200001; 0"
            })
    void theyAreShuffledInstead(String sql, int rows, long firstValue) {
        Snapshot snapshot = DATA.place(segment -> List.of(segment.partition(), segment.partition() + 2, 4));
        var cluster = new SimulatedCluster(1, NODES, DATA, snapshot, SIZES, SimulatedCluster.Network.RELIABLE, BUDGET);
        Plan plan = new Planner(Evaluator::fold)
                .plan(
                        (Statement.Query) Statements.parse(sql),
                        new Planner.Context(DATA::table, List.of(), Instant.EPOCH));
        Client client = new Client(
                cluster,
                0,
                Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false),
                QueryOptions.DEFAULT,
                MILLISECOND);

        cluster.runUntil(client::isOver, 60 * SECOND);

        assertThat(client.error()).isNull();
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows().size()).isEqualTo(rows);
        assertThat(client.rows().getFirst().getFirst()).isEqualTo(firstValue);
    }

    private static Dataset load() {
        Dataset data = new Dataset();
        Table wide = table(1, "wide", new Column("k", Type.TEXT, false));
        for (long from = 0; from < ROWS; from += 2 * SEGMENT_ROWS) {
            data.load(
                    wide,
                    LongStream.range(from, from + 2 * SEGMENT_ROWS)
                            .mapToObj(id -> List.of(id, "%08d".formatted(id).repeat(125)))
                            .toList());
        }
        Table uneven = table(2, "uneven", new Column("n", Type.BIGINT, false));
        data.load(uneven, rowsIn(uneven, 0, 0, 1));
        for (long load = 0; load < 40; load++) {
            data.load(uneven, rowsIn(uneven, 1, load * 20_000, 5000));
        }
        return data;
    }

    private static List<List<Long>> rowsIn(Table table, int partition, long firstId, int count) {
        return LongStream.iterate(firstId, id -> id + 1)
                .mapToObj(id -> List.of(id, -id))
                .filter(row -> Dataset.partitionOf(table, row) == partition)
                .limit(count)
                .toList();
    }

    private static Table table(long id, String name, Column second) {
        return new Table(id, name, List.of(new Column("id", Type.BIGINT, false), second), List.of(0), 2);
    }
}
