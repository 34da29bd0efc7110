package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that the gateway finds by running ahead of a recursion's rounds are twice its pool. */
class LongChainsTest {
    private static final long POOL_BYTES = 8 << 20;
    private static final long ROWS = 400_000;
    private static final Sizes SIZES = new Sizes(200, 1000, 1000, 8, 0, 10, 4000, 20_000, Memory.of(POOL_BYTES, 1));

    private static final String CHAIN = """
            WITH RECURSIVE r(n, tag) AS (
              SELECT x, md5(x::text) FROM t UNION SELECT n + 100, md5(tag) FROM r WHERE n + 100 < %d)
            SELECT count(*), sum(n)::bigint FROM r""".formatted(ROWS);

    private final Trial trial = new Trial().table("t", 100, 1).onRing(SIZES, 5, POOL_BYTES);

    @Test
    void aChainMayBeOfAnyLength() {
        assertRight(trial.run(CHAIN));
    }

    @Test
    void soMayASeries() {
        Trial many = new Trial().table("t", 3000, 1).onRing(SIZES, 5, POOL_BYTES);
        Client client = many.run("""
                SELECT count(*), sum(length(tag))::bigint
                FROM (SELECT x, md5(x::text) AS tag FROM t) c, generate_series(1, x / 4 + length(tag) - 32) g(day)""");
        assertThat(client.error()).isNull();
        assertThat(client.tactics()).contains(Tactic.ROUNDS);
        assertThat(client.rows()).containsExactly(List.of(2 * 749 * 750L, 32 * 2 * 749 * 750L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostNodesShareIsMadeAgainFromTheGatewaysDisk(boolean isDamaged) {
        SimulatedDisk disk = trial.cluster.node(0).spills();
        Client client = trial.start(CHAIN, QueryOptions.DEFAULT);
        trial.cluster.runUntil(() -> client.isOver() || disk.writtenBytes() > POOL_BYTES, 600 * SECOND);
        assertThat(client.isOver()).isFalse();
        if (isDamaged) {
            disk.damage();
        }
        trial.cluster.node(2).crash();

        assertThat(trial.cluster.runUntil(client::isOver, 600 * SECOND)).isTrue();
        assertRight(client);
        assertThat(client.counts().retries()).isPositive();
    }

    private static void assertRight(Client client) {
        assertThat(client.error()).isNull();
        assertThat(client.tactics()).contains(Tactic.ROUNDS);
        assertThat(client.rows()).containsExactly(List.of(ROWS, ROWS * (ROWS - 1) / 2));
    }
}
