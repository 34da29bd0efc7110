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
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups that are far too many for the gateway still leave when they are settled, with one partition held back. */
class LargeSealsTest {
    private static final int NODES = 6;
    private static final long BUDGET = 2 << 20;
    private static final int PARTITIONS = 100;
    private static final long KEYS = 100_000;
    private static final long SHARE = KEYS / PARTITIONS;
    private static final Sizes SIZES =
            new Sizes(4000, 8000, 1000, 100, 100, 1000, 1000, 16 << 10, Memory.of(BUDGET, 2));
    private static final Table TABLE = new Table(
            1,
            "t",
            Stream.of("x", "y", "z")
                    .map(name -> new Column(name, Type.BIGINT, false))
                    .toList(),
            List.of(),
            PARTITIONS);

    /**
     * The query with a filter has no row until the gateway has overflowed, and starts over. The one without has given
     * rows by then, and moves. Each key is in two partitions, so the late one holds back twice its share.
     */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "SELECT x, count(*) FROM t GROUP BY x; 70; SEALED; 0; 98000; 100000",
                "SELECT x, count(*) FROM t GROUP BY x HAVING x + count(*) > 50001; 70; SEALED; 50000; 48000; 100000",
                "SELECT x FROM t GROUP BY x HAVING count(*) = 2; 0; SEALED; 0; 98000; 100000",
                "SELECT x / 2000, count(DISTINCT y) FROM t GROUP BY 1; 70; BARRIER; 0; 48; 50",
                "SELECT x / 2000, count(*) FROM t GROUP BY 1 ORDER BY 1; 70; BARRIER; 0; 34; 50",
                "SELECT d, count(*) FROM (SELECT x / 2000 AS d FROM t UNION ALL SELECT x / 4000 FROM t) u GROUP BY d; 70; BARRIER; 0; 47; 50",
                "SELECT x / 2000, count(*) FROM t LEFT JOIN (VALUES (1), (2)) v(n) ON n = y GROUP BY 1; 70; BARRIER; 0; 48; 50",
                "SELECT x / 2000, count(*) FROM t LEFT JOIN (VALUES (1), (2)) v(n) ON n = y GROUP BY 1 ORDER BY 1; 70; BARRIER; 0; 34; 50",
                "SELECT y, min(x) FROM t GROUP BY y; 70; BARRIER; 0; 69005; 100000",
                "SELECT y FROM t GROUP BY y HAVING sum(z) > 4000; 70; BARRIER; 0; 98000; 100000"
            })
    void settledGroupsDoNotWait(String sql, int late, Wait label, long leastKey, long early, long keys) {
        Dataset data = load(late);
        Snapshot snapshot = data.place(segment -> segment.partition() == late
                ? List.of(NODES - 1)
                : List.of(segment.partition() % (NODES - 1), (segment.partition() + 1) % (NODES - 1)));
        SimulatedCluster cluster =
                new SimulatedCluster(1, NODES, data, snapshot, SIZES, new SimulatedCluster.Network(0, 0.1, 0), BUDGET);
        cluster.node(NODES - 1).pause(25 * SECOND);
        Plan plan = new Planner(Evaluator::fold)
                .plan(
                        (Statement.Query) Statements.parse(sql),
                        new Planner.Context(data::table, List.of(), Instant.EPOCH));
        Certificate certificate = Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false);
        Client client = new Client(
                cluster, 0, certificate, new QueryOptions(false, true, 0.02, Duration.ofSeconds(30)), MILLISECOND);

        assertThat(certificate.waits()).isEqualTo(label);
        cluster.runUntil(client::isOver, 24 * SECOND);
        assertThat(client.error()).isNull();
        assertThat(client.rows().size()).isEqualTo(early);
        cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows().stream()
                        .mapToLong(row -> (Long) row.getFirst())
                        .sorted()
                        .toArray())
                .isEqualTo(LongStream.range(leastKey, keys).toArray());
        if (sql.startsWith("SELECT x, count")) {
            assertThat(client.rows()).allMatch(row -> row.getLast().equals(2L));
        }
        if (sql.contains("DISTINCT")) {
            assertThat(client.rows()).allMatch(row -> row.getLast().equals(2000L));
        }
        cluster.runUntil(() -> false, SECOND);
        assertThat(cluster.nodes()).allMatch(node -> node.reservedBytes() == 0);
    }

    /** Column x rises with the partition, y has the same values in no order, and z is negative only in the late one. */
    private static Dataset load(int late) {
        Dataset data = new Dataset();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            long z = partition == late ? -1 : 5 * SHARE;
            for (long from : List.of(partition * SHARE, (partition + PARTITIONS - 1) % PARTITIONS * SHARE)) {
                data.addSegment(
                        TABLE,
                        partition,
                        LongStream.range(from, from + SHARE)
                                .mapToObj(x -> List.<Object>of(x, x * 7919 % KEYS, z))
                                .toList());
            }
        }
        return data;
    }
}
