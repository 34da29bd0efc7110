package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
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
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A threshold that is too large for the gateway, and whose condition overflows on the way, still streams. */
class PassingErrorsTest {
    private static final long KEYS = 30_000;
    private static final long HUGE = Long.MAX_VALUE;
    private static final long BUDGET = 2 << 20;
    private static final Sizes SIZES =
            new Sizes(4000, 8000, 1000, 100, 100, 1000, 1000, 16 << 10, Memory.of(BUDGET, 2));
    private static final Table TABLE = new Table(
            1,
            "t",
            Stream.of("k", "x", "y")
                    .map(name -> new Column(name, Type.BIGINT, true))
                    .toList(),
            List.of(),
            3);

    private SimulatedCluster cluster;

    /** Even keys are true at once, though some then overflow for a while. Odd ones are true only at the end. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachKeyLeavesOnce(long seed) {
        Client client = start(seed, _ -> 1);
        cluster.runUntil(client::isOver, 9 * SECOND);
        assertThat(keys(client))
                .isEqualTo(LongStream.range(0, KEYS).filter(key -> key % 2 == 0).toArray());
        cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.isFinal()).isTrue();
        assertThat(keys(client)).isEqualTo(LongStream.range(0, KEYS).toArray());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anErrorThatLastsFailsTheQuery(long seed) {
        Client client = start(seed, key -> key == 4 ? HUGE : 1);
        cluster.runUntil(client::isOver, 19 * SECOND);
        assertThat(client.isOver()).isFalse();
        cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.error().state()).isEqualTo(SqlState.OVERFLOW);
    }

    /** The partitions answer ten seconds apart. */
    private Client start(long seed, LongUnaryOperator lastX) {
        Dataset data = new Dataset();
        for (long from = 0; from < KEYS; from += 1000) {
            List<Long> keys = LongStream.range(from, from + 1000).boxed().toList();
            data.addSegment(
                    TABLE,
                    0,
                    keys.stream()
                            .map(key -> row(key, null, key % 2 == 0 ? 9 : 0))
                            .toList());
            data.addSegment(
                    TABLE,
                    1,
                    keys.stream()
                            .map(key -> row(key, key % 100 < 9 ? HUGE : 50, 0))
                            .toList());
            data.addSegment(
                    TABLE,
                    2,
                    keys.stream()
                            .map(key -> row(key, lastX.applyAsLong(key), 0))
                            .toList());
        }
        Snapshot snapshot = data.place(segment -> List.of(segment.partition() + 1));
        cluster = new SimulatedCluster(seed, 6, data, snapshot, SIZES, new SimulatedCluster.Network(0, 0.2, 0), BUDGET);
        cluster.node(2).pause(10 * SECOND);
        cluster.node(3).pause(20 * SECOND);
        Plan plan = new Planner(Evaluator::fold)
                .plan(
                        (Statement.Query)
                                Statements.parse("SELECT k FROM t GROUP BY k HAVING min(x) * 2 < 10 OR max(y) > 5"),
                        new Planner.Context(data::table, List.of(), Instant.EPOCH));
        return new Client(
                cluster,
                0,
                Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false),
                new QueryOptions(false, true, 0.05, Duration.ofSeconds(30)),
                SECOND / 1000);
    }

    private static List<Object> row(long key, Long x, long y) {
        return Stream.<Object>of(key, x, y).toList();
    }

    private static long[] keys(Client client) {
        return client.rows().stream()
                .mapToLong(row -> (Long) row.getFirst())
                .sorted()
                .toArray();
    }
}
