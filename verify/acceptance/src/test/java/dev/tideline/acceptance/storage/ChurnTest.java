package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Writes, reads, repair, compaction and deletion all at once, while pairs of nodes fail. No client may see an error. */
@Tag("long")
class ChurnTest {
    private static final List<Integer> GATEWAYS = List.of(0, 6);
    private static final int ROUNDS = 9;

    private final AtomicInteger begun = new AtomicInteger();
    private final Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
    private volatile boolean stopping;

    @Test
    void clientsOfHealthyGatewaysSeeEveryAcknowledgedRowOnce() throws Exception {
        try (TestCluster cluster = TestCluster.start(7);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            Parcels parcels = new Parcels(cluster);
            List<Future<?>> clients = new ArrayList<>();
            for (int gateway : GATEWAYS) {
                clients.add(threads.submit(repeat(() -> {
                    int slice = begun.getAndIncrement();
                    parcels.load(gateway, slice);
                    return acknowledged.add(slice);
                })));
                clients.add(threads.submit(repeat(() -> {
                    Set<Integer> before = Set.copyOf(acknowledged);
                    assertThat(Set.copyOf(parcels.slices(gateway)).containsAll(before))
                            .isTrue();
                    return null;
                })));
            }
            try {
                Random random = new Random(1);
                for (int round = 0; round < ROUNDS; round++) {
                    List<Integer> victims = new ArrayList<>(List.of(1, 2, 3, 4, 5));
                    Collections.shuffle(victims, random);
                    failAndRecover(cluster, parcels, clients, round, victims.get(0), victims.get(1));
                }
            } finally {
                stopping = true;
            }
            for (Future<?> client : clients) {
                client.get();
            }
            parcels.awaitSettled(0);
            parcels.awaitSwept(0, 0, 1, 2, 3, 4, 5, 6);
            assertThat(parcels.slices(3)).hasSize(begun.get());
        }
    }

    private void failAndRecover(
            TestCluster cluster, Parcels parcels, List<Future<?>> clients, int round, int... victims) throws Exception {
        if (round % 3 == 0) {
            cluster.pause(victims);
            awaitProgress(parcels, clients);
            cluster.resume(victims);
        } else {
            cluster.kill(victims);
            if (round % 3 == 2) {
                cluster.wipe(victims[0]);
                cluster.wipe(victims[1]);
            }
            awaitProgress(parcels, clients);
            cluster.restart(victims);
        }
        awaitProgress(parcels, clients);
        parcels.await(
                "every segment has three copies again",
                () -> cluster.query(0, "SELECT under_replicated FROM system.storage")
                        .equals(List.of("0")));
    }

    private void awaitProgress(Parcels parcels, List<Future<?>> clients) throws Exception {
        int target = acknowledged.size() + 40;
        parcels.await("writes go on", () -> {
            for (Future<?> client : clients) {
                if (client.isDone()) {
                    client.get();
                }
            }
            return acknowledged.size() >= target;
        });
    }

    private Callable<Void> repeat(Callable<?> step) {
        return () -> {
            while (!stopping) {
                step.call();
            }
            return null;
        };
    }
}
