package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubmissionTest {
    @TempDir
    Path directory;

    @Test
    void aStatementsThreadAppliesNoEntryAndHearsTheVerdictThoughItIsCancelledLate() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            ReplicatedCatalog gateway = cluster.node(5);
            Set<Thread> appliers = ConcurrentHashMap.newKeySet();
            gateway.onChange(() -> appliers.add(Thread.currentThread()));

            for (int round = 0; round < 30; round++) {
                String name = "t" + round;
                var onceSaved =
                        Cancellation.when(() -> gateway.local().table(name).isPresent());
                assertThat(Cancellation.call(onceSaved, () -> gateway.submit(table(name))))
                        .isInstanceOf(Outcome.Saved.class);
            }

            assertThat(appliers).isNotEmpty().doesNotContain(Thread.currentThread());
        }
    }

    @Test
    void largeCommandsThatCrowdEachOtherOutStartOver() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll();
                var clients = Executors.newCachedThreadPool()) {
            // Room for sixteen unfinished parts, where these have twenty-five.
            cluster.node(0).submit(new Command.SetHeap(0, 32 << 20)).orThrow();
            List<Future<Outcome>> outcomes = IntStream.range(0, 5)
                    .mapToObj(node -> clients.submit(() -> cluster.node(node)
                            .submit(new Command.CreateAggregate("a" + node, new byte[5 * Entry.PART_BYTES]))))
                    .toList();

            for (Future<Outcome> outcome : outcomes) {
                assertThat(outcome.get()).isInstanceOf(Outcome.Saved.class);
            }
        }
    }

    @Test
    void aWriteThatWaitsForTheVotersCanBeCancelledAndIsThenNotSaved() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.isolate(5);
            long start = System.nanoTime();
            var soon = Cancellation.when(() -> System.nanoTime() - start > 300_000_000);

            assertThatThrownBy(
                            () -> Cancellation.call(soon, () -> cluster.node(5).submit(table("t"))))
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            error -> assertThat(error.state()).isEqualTo(SqlState.CANCELLED));

            cluster.heal();
            cluster.create(5, "t");
        }
    }
}
