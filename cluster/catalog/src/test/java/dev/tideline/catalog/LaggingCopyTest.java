package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.liveness.Slowness;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node can do while it applies nothing. The copy's lock stands for threads that get no processor. */
class LaggingCopyTest {
    @TempDir
    Path directory;

    @Test
    void aSlowNodeLearnsOfEachChangeToTheUsers() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            ReplicatedCatalog slow = cluster.node(5);
            slow.saySlow(Slowness.LASTING);
            synchronized (slow.localCopy()) {
                change(cluster, new Users.Create("ann", Optional.of("old"), List.of()));
                assertThat(verifierOfAnn(slow)).contains("old");
                cluster.node(0).submit(new Command.Nothing()).orThrow();
                assertThat(verifierOfAnn(slow)).contains("old");
                change(cluster, new Users.SetPassword("ann", Optional.of("new")));
                assertThat(verifierOfAnn(slow)).contains("new");
                assertThat(slow.users().find("ann")).isPresent();
                assertThat(slow.local().users().find("ann")).isEmpty();
            }
            change(cluster, new Users.Drop(List.of("ann"), false));
            slow.read();
            assertThat(slow.users().find("ann")).isEmpty();
        }
    }

    @Test
    void aWithdrawalCanBeGivenUpOnceItIsLogged() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            ReplicatedCatalog gateway = cluster.node(5);
            long version = gateway.read().version();
            var onceLogged = Cancellation.when(() -> cluster.node(0).local().version() > version);
            synchronized (gateway.localCopy()) {
                assertThatThrownBy(() ->
                                Cancellation.call(onceLogged, () -> gateway.submit(new Command.Withdraw(1, version))))
                        .isInstanceOf(SqlException.class);
            }
        }
    }

    private static void change(CatalogCluster cluster, Users.Change change) {
        cluster.node(0).submit(new Command.ChangeUsers(change)).orThrow();
    }

    private static Optional<String> verifierOfAnn(ReplicatedCatalog slow) {
        await(() -> slow.isSlow(5) && IntStream.range(0, 5).allMatch(slow::isWell));
        return slow.readUsers().find("ann").orElseThrow().verifier();
    }
}
