package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A small shuffle's states are held by the relays. Whatever befalls those, every row is counted once. */
class RelaysHoldStatesTest {
    private static final int NODES = 48;
    private static final int ROWS = 24_000;
    private static final int GROUPS = 2000;
    private static final int GATEWAY = 5;
    private static final long POOL_BYTES = 1L << 30;
    private static final int RUNS = Integer.getInteger("seeds", 25);
    private static final String SQL = "SELECT count(*), sum(n), sum(s), min(n), max(n) FROM"
            + " (SELECT count(*) AS n, sum(x) AS s FROM t GROUP BY x % " + GROUPS + ") groups";

    enum Fault {
        DEATH,
        PAUSE,
        FULL_POOL,
        LOST_MESSAGES
    }

    @Test
    void onlyTheRelaysAreFetchedFrom() {
        Trial trial = trial(4000);
        Set<Integer> relays = new TreeSet<>();
        Set<Integer> holders = new TreeSet<>();
        trial.cluster.dropMessages((_, to, message) -> {
            if (message instanceof Message.Delegate) {
                relays.add(to);
            } else if (message instanceof Message.Fetch) {
                holders.add(to);
            }
            return false;
        });
        check(trial, QueryOptions.DEFAULT);

        assertThat(holders).isNotEmpty().isSubsetOf(relays);
    }

    /** A node's share is about 500 rows, so some send their states and others hold them. */
    @ParameterizedTest
    @ValueSource(ints = {150, 300, 500, 900})
    void largePiecesStayOnTheirNodes(int mostSent) {
        Trial trial = trial(mostSent);
        for (int run = 0; run < RUNS / 5; run++) {
            check(trial, new QueryOptions(false, true, 0.1, Duration.ofSeconds(30)));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRelayMayFailAtAnyMoment(Fault fault) {
        Trial trial = trial(4000);
        SplittableRandom random = new SplittableRandom(1);
        long began = trial.cluster.now();
        check(trial, QueryOptions.DEFAULT);
        long healthyNanos = trial.cluster.now() - began;
        long redone = 0;
        for (int run = 0; run < RUNS; run++) {
            Set<Integer> struck = new TreeSet<>();
            trial.cluster.dropMessages((_, to, message) -> {
                if (message instanceof Message.Delegate && struck.isEmpty() && random.nextBoolean() && struck.add(to)) {
                    strike(trial, trial.cluster.node(to), fault, random.nextLong(healthyNanos), random);
                }
                return fault == Fault.LOST_MESSAGES && random.nextInt(20) == 0;
            });
            Client client = check(trial, QueryOptions.DEFAULT);
            redone += client.counts().retries() + client.counts().hedges();
            trial.cluster.runUntil(() -> false, SECOND);
            struck.forEach(node -> trial.cluster.node(node).restart());
            trial.cluster.runUntil(() -> false, SECOND);
        }

        assertThat(redone).isPositive();
    }

    private static void strike(Trial trial, SimulatedNode relay, Fault fault, long after, SplittableRandom random) {
        switch (fault) {
            case DEATH -> trial.cluster.after(after, relay::crash);
            case PAUSE -> trial.cluster.after(after, () -> relay.pause(random.nextLong(300 * MILLISECOND)));
            case FULL_POOL -> trial.cluster.after(after, () -> relay.occupy(POOL_BYTES - relay.reservedBytes()));
            case LOST_MESSAGES -> {}
        }
    }

    private static Client check(Trial trial, QueryOptions options) {
        Client client = new Client(trial.cluster, GATEWAY, trial.certify(SQL), options, MILLISECOND);

        assertThat(trial.cluster.runUntil(client::isOver, 120 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        assertThat(client.rows())
                .hasToString(List.of(List.of(GROUPS, ROWS, ROWS * (ROWS - 1L) / 2, ROWS / GROUPS, ROWS / GROUPS))
                        .toString());
        return client;
    }

    private static Trial trial(int leastReducerRows) {
        Sizes sizes = new Sizes(20, 1000, 1000, 10, 0, 100, leastReducerRows, 1 << 18, Memory.USUAL);
        return new Trial().table("t", ROWS, 4 * NODES).on(sizes, NODES, POOL_BYTES, segment -> {
            int cell = segment.partition() % NODES / 16 * 16;
            return IntStream.range(0, 3)
                    .mapToObj(copy -> cell + (segment.partition() + copy) % 16)
                    .toList();
        });
    }
}
