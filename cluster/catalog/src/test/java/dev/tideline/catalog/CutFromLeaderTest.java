package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that cannot reach the leader looks for a way round once, and not for each commit. */
class CutFromLeaderTest {
    private static final int PROPOSALS_CHANNEL = 14;

    @TempDir
    Path directory;

    @Test
    void everyCommitButTheFirstGoesStraightToARelay() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            int leader = cluster.leader(5);
            Set<Long> callsToRelays = ConcurrentHashMap.newKeySet();
            for (int relay : votersBut(leader)) {
                cluster.node(relay).transport().eavesdrop((message, channel) -> {
                    if (channel == PROPOSALS_CHANNEL) {
                        callsToRelays.add(ByteBuffer.wrap(message).getLong(1));
                    }
                });
            }
            for (int writer : List.of(votersBut(leader)[0], 5)) {
                cluster.cut(writer, leader);
                cluster.cut(leader, writer);
                Object proposals = Internals.get(cluster.node(writer), "proposals");
                // While this clock stands still, the leader is never due to race the relay.
                Internals.set(Internals.get(proposals, "detour"), "clock", (LongSupplier) () -> 0);
                var nextCall = (AtomicLong) Internals.get(proposals, "calls", "nextId");
                cluster.create(writer, "first" + writer);
                for (int commit = 0; commit < 10; commit++) {
                    long firstCall = nextCall.get();
                    assertThat(cluster.node(writer).submit(new Command.Nothing()))
                            .isInstanceOf(Outcome.Saved.class);
                    await(() -> callsToRelays.contains(firstCall));
                }
            }
        }
    }

    @Test
    void aCommitThatEndsBeforeItsReceiptTeachesTheWayToo() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            int leader = cluster.leader(5);
            cluster.cut(5, leader);
            cluster.cut(leader, 5);
            Object proposals = Internals.get(cluster.node(5), "proposals");
            var receipts = (Executor) Internals.get(proposals, "catchUp", "applier", "thread");
            var isOver = new CompletableFuture<Void>();
            receipts.execute(isOver::join);
            cluster.create(5, "first");
            isOver.complete(null);
            assumeTrue(cluster.leader(5) == leader, "Another leader needs no way round.");
            assertThat(Internals.get(proposals, "detour", "relay")).isNotEqualTo(-1);
        }
    }

    @Test
    void writesGoOnWhenEachWayRoundIsCutInTurn() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            int leader = cluster.leader(5);
            cluster.cut(5, leader);
            for (int relay : votersBut(leader)) {
                cluster.cut(5, relay);
                cluster.create(5, "without" + relay);
                cluster.join(5, relay);
            }
            assertThat(cluster.tables(leader)).hasSize(4);
        }
    }
}
