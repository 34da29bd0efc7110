package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.catalog.CatalogSettings;
import dev.tideline.catalog.ReplicatedCatalog;
import dev.tideline.catalog.raft.Voter;
import dev.tideline.catalog.state.Command;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.transport.Address;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A voter's virtual machine is put back with its memory. Voter 2 is frozen, and is the snapshot. A twin with its number
 * lives the time that is then undone.
 */
@Timeout(value = 200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoredMemoryTest {
    private static final int RESTORED = 2;
    private static final Set<Integer> HOLDERS = Set.of(0, 1);
    private static final Set<Integer> CUT_OFF = Set.of(3, 4);

    @TempDir
    Path directory;

    private final List<ReplicatedCatalog> nodes = new ArrayList<>();

    @Test
    @KnownIssue(name = "voter-restored-with-its-memory", failsWith = "a read after the restoring")
    void aVoterThatIsRestoredWithItsMemoryCatchesUpBeforeItAnswers() throws Exception {
        var restoring = new CompletableFuture<Void>();
        try (TestCluster ports = TestCluster.create(6, "512m")) {
            List<Address> addresses = IntStream.range(0, 6)
                    .mapToObj(node -> new Address("127.0.0.1", ports.local().sqlPort(node)))
                    .toList();
            try {
                for (int node = 0; node < 5; node++) {
                    start(settings(node, addresses));
                }
                found();
                for (ReplicatedCatalog node : nodes) {
                    node.awaitReady();
                }
                freeze(nodes.get(RESTORED), restoring);
                ReplicatedCatalog twin = start(withNumber(RESTORED, settings(5, addresses)));
                awaitCaughtUp(twin);

                CUT_OFF.forEach(node -> nodes.get(node).transport().ignore(_ -> true));
                save("acknowledged");
                List.of(nodes.get(0), nodes.get(1), twin).forEach(ReplicatedCatalog::close);
                awaitIdle();
                CUT_OFF.forEach(node -> nodes.get(node).transport().ignore(HOLDERS::contains));
                restoring.complete(null);

                assertThat(nodes.get(RESTORED)
                                .read(Duration.ofSeconds(60))
                                .snapshot()
                                .tables())
                        .as("a read after the restoring")
                        .containsKey("acknowledged");
            } finally {
                restoring.complete(null);
                nodes.forEach(ReplicatedCatalog::close);
            }
        }
    }

    private void found() throws InterruptedException {
        while (nodes.getFirst().local().version() == 0) {
            try {
                nodes.getFirst().found();
            } catch (SqlException stillStarting) {
                assertThat(stillStarting.state()).isEqualTo(SqlState.UNREACHABLE);
            }
        }
    }

    private CatalogSettings settings(int node, List<Address> addresses) {
        return new CatalogSettings(directory.resolve("node-" + node), addresses.get(node), addresses.subList(0, 5));
    }

    private ReplicatedCatalog start(CatalogSettings settings) throws IOException {
        nodes.add(ReplicatedCatalog.start(settings));
        return nodes.getLast();
    }

    /** What the holders send it from now on belongs to the time that is undone. */
    private static void freeze(ReplicatedCatalog node, CompletableFuture<Void> until) {
        var frozen = new CompletableFuture<Void>();
        node.transport().ignore(HOLDERS::contains);
        node.transport().execute(() -> {
            frozen.complete(null);
            until.join();
        });
        frozen.join();
    }

    private static CatalogSettings withNumber(int number, CatalogSettings settings)
            throws ReflectiveOperationException {
        Method remember = Class.forName("dev.tideline.catalog.Joining")
                .getDeclaredMethod("remember", CatalogSettings.class, int.class);
        remember.setAccessible(true);
        remember.invoke(null, settings, number);
        return settings;
    }

    private static void awaitCaughtUp(ReplicatedCatalog node) throws Exception {
        var field = ReplicatedCatalog.class.getDeclaredField("voter");
        field.setAccessible(true);
        while (!((Voter) field.get(node)).hasCaughtUp()) {
            Thread.sleep(10);
        }
    }

    private void save(String table) {
        var create = new Command.CreateTable(table, List.of(new Column("id", Type.BIGINT, true)), List.of(), 1);
        while (!nodes.getFirst()
                .read(Duration.ofSeconds(60))
                .snapshot()
                .tables()
                .containsKey(table)) {
            nodes.getFirst().submit(create);
        }
    }

    /** So that what was on its way to those that are cut off has been dropped. */
    private void awaitIdle() throws Exception {
        for (int node : CUT_OFF) {
            nodes.get(node)
                    .transport()
                    .loop()
                    .schedule(() -> {}, 1, TimeUnit.SECONDS)
                    .get();
        }
    }
}
