package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients create tables and take snapshots through all nodes while two at a time are cut off or come
 * back with old and empty disks. -Dfaults.rounds and -Dfaults.seed make it longer, or different.
 */
class FaultsUnderLoadTest {
    private static final int NODES = 7;

    private record Seen(long version, Set<String> tables) {}

    @TempDir
    Path directory;

    private final AtomicReference<Seen> latest = new AtomicReference<>(new Seen(0, Set.of()));
    private final Set<String> saved = ConcurrentHashMap.newKeySet();
    private final Set<String> notSaved = ConcurrentHashMap.newKeySet();
    private final AtomicInteger names = new AtomicInteger();
    private final AtomicInteger reads = new AtomicInteger();
    private volatile boolean over;

    @Test
    @Timeout(1800)
    void noSnapshotIsStaleAndNoSavedWriteIsLost() throws Exception {
        var random = new Random(Long.getLong("faults.seed", 1));
        try (var cluster = new CatalogCluster(directory, NODES);
                var clients = Executors.newCachedThreadPool()) {
            cluster.snapshotEvery = 200;
            cluster.startAll();
            List<Future<?>> running = new ArrayList<>();
            for (int node = 0; node < NODES; node++) {
                int gateway = node;
                running.add(clients.submit(() -> keepOn(cluster, gateway, true)));
                running.add(clients.submit(() -> keepOn(cluster, gateway, false)));
            }
            try {
                for (int round = 0; round < Integer.getInteger("faults.rounds", 10); round++) {
                    strike(cluster, random, round);
                }
            } finally {
                over = true;
            }
            for (Future<?> client : running) {
                client.get();
            }
            for (int node = 0; node < NODES; node++) {
                assertThat(cluster.tables(node).containsAll(saved)).isTrue();
                assertThat(Collections.disjoint(cluster.tables(node), notSaved)).isTrue();
            }
            assertThat(reads.get()).isGreaterThan(100);
            System.out.printf(
                    "%d saved, %d not saved, %d tried, %d reads%n",
                    saved.size(), notSaved.size(), names.get(), reads.get());
        }
    }

    private void strike(CatalogCluster cluster, Random random, int round) throws Exception {
        int one = random.nextBoolean() ? cluster.leader(5) : random.nextInt(5);
        int other = (one + 1 + random.nextInt(NODES - 1)) % NODES;
        switch (round % 5) {
            case 0 -> cluster.isolate(one, other);
            case 1 ->
                IntStream.range(0, NODES).forEach(node -> {
                    cluster.cut(one, node);
                    cluster.cut(node, other);
                });
            case 2 -> {
                cluster.stop(one);
                cluster.backUp(one);
                cluster.start(one);
                cluster.awaitReady(one);
                awaitProgress();
                cluster.stop(one, other);
                awaitProgress();
                cluster.restore(one);
                cluster.start(one, other);
            }
            case 3 -> {
                cluster.stop(one, other);
                cluster.wipe(one);
                cluster.wipe(other);
                cluster.start(one, other);
            }
            default -> {
                cluster.stopAll();
                cluster.wipe(one);
                cluster.start(IntStream.range(0, NODES).toArray());
            }
        }
        awaitProgress();
        cluster.heal();
        cluster.awaitReady(IntStream.range(0, NODES).toArray());
    }

    /** So no round passes without the cluster working through it. */
    private void awaitProgress() {
        int goal = saved.size() + 30;
        CatalogCluster.await(() -> saved.size() >= goal);
    }

    private Void keepOn(CatalogCluster cluster, int gateway, boolean writes) throws InterruptedException {
        while (!over) {
            if (cluster.node(gateway) instanceof ReplicatedCatalog catalog) {
                if (writes) {
                    write(catalog);
                } else {
                    read(catalog);
                }
            }
            Thread.sleep(ThreadLocalRandom.current().nextInt(writes ? 60 : 10));
        }
        return null;
    }

    private void write(ReplicatedCatalog catalog) {
        String name = "t" + names.incrementAndGet();
        switch (catalog.submit(CatalogCluster.table(name))) {
            case Outcome.Saved _ -> saved.add(name);
            case Outcome.NotSaved _ -> notSaved.add(name);
            case Outcome.Unknown _ -> {}
            case Outcome.Each each -> throw new AssertionError(name + " got the outcomes of others: " + each);
            case Outcome.Refused refused -> throw new AssertionError(name + " was applied twice: " + refused);
        }
    }

    private void read(ReplicatedCatalog catalog) {
        List<String> acknowledged = List.copyOf(saved);
        Seen before = latest.get();
        try {
            var snapshot = catalog.read(Duration.ofSeconds(1)).snapshot();
            var seen = new Seen(snapshot.version(), snapshot.tables().keySet());
            assertThat(seen.version()).isGreaterThanOrEqualTo(before.version());
            assertThat(seen.tables().containsAll(acknowledged))
                    .as("holds all that was acknowledged")
                    .isTrue();
            assertThat(seen.tables().containsAll(before.tables()))
                    .as("holds all that was seen")
                    .isTrue();
            latest.accumulateAndGet(seen, (a, b) -> a.version() >= b.version() ? a : b);
            reads.incrementAndGet();
        } catch (SqlException unreachable) {
            // That is the right answer on the wrong side of a cut.
        }
    }
}
