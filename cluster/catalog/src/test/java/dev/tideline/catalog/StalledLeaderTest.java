package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis commits nothing that its leader has not synced, however many followers have. */
class StalledLeaderTest {
    @TempDir
    Path directory;

    @Test
    void oneWriteIsEnoughToUnseatALeaderWhoseDiskHasStalled() throws Exception {
        var disk = new CompletableFuture<Void>();
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            try {
                int leader = cluster.leader(0);
                stallSyncs(cluster.node(leader), disk);
                int gateway = votersBut(leader)[0];
                cluster.create(gateway, "past the stalled disk");

                disk.complete(null);
                cluster.create(leader, "after");
                assertThat(cluster.tables(gateway)).hasSize(2);
            } finally {
                disk.complete(null);
            }
        }
    }

    /** With each sync, the thread that writes the log waits for the state machine's own data. */
    static void stallSyncs(ReplicatedCatalog node, CompletableFuture<Void> until) throws Exception {
        var division = (RaftServer.Division) Internals.get(node, "voter", "run", "division");
        Internals.set(Internals.get(division.getRaftLog(), "fileLogWorker"), "stateMachine", new BaseStateMachine() {
            @Override
            public CompletableFuture<Void> flush(long index) {
                until.join();
                return until;
            }
        });
    }
}
