package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.raft.Proposals;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.columns.SqlException;
import dev.tideline.transport.Channel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voters are put back and overridden, but two other nodes are not stopped. One of them has seen the lost commits. */
class LeftRunningTest {
    private static final int[] VOTERS = {0, 1, 2, 3, 4};
    private static final int AHEAD = 5;
    private static final int BEHIND = 6;

    @TempDir
    Path directory;

    private CatalogCluster cluster;

    @BeforeEach
    void loseCommits() throws Exception {
        cluster = new CatalogCluster(directory, 7).startAll();
        cluster.create(0, "before");
        cluster.isolate(BEHIND);
        cluster.stop(VOTERS);
        for (int voter : VOTERS) {
            cluster.backUp(voter);
        }
        cluster.start(VOTERS);
        cluster.awaitReady(VOTERS);
        cluster.create(AHEAD, "lost");
        cluster.stop(VOTERS);
        for (int voter : VOTERS) {
            cluster.restore(voter);
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void itIsThatNodeWhichStopsAndNotTheVoters() throws Exception {
        override();

        assertThatThrownBy(cluster.node(AHEAD)::read).isInstanceOf(SqlException.class);
        await(() -> cluster.node(AHEAD).whyNotReady().contains("given up"));
        for (int voter : VOTERS) {
            assertThat(cluster.tables(voter)).containsExactly("before");
        }
    }

    /** It had read its own catalog, and was waiting for a leader. The ids in such a command now stand for other things. */
    @Test
    void aWriteThatItHadBegunIsNotSaved() throws Exception {
        Entry drop = Entry.of(new Command.DropTable("lost"), Entry.REPEATABLE).getFirst();
        cluster.isolate(AHEAD);
        override();
        cluster.create(0, "lost");

        cluster.heal();
        ((Proposals) Internals.get(cluster.node(AHEAD), "proposals")).commit(drop, Duration.ofSeconds(3));
        assertThat(cluster.tables(0)).containsExactlyInAnyOrder("before", "lost");
    }

    /**
     * Its files would displace others that have the same ids, and it would vouch for copies that its own catalog tells it
     * to delete. The message on the catalog's channel comes last on the same connection.
     */
    @Test
    void nothingThatItSendsReachesStorageOrTheEngineWhileTheOtherNodeCarriesOn() throws Exception {
        cluster.isolate(AHEAD);
        override();
        List<Channel> channels = List.of(Channel.urgent(0), Channel.urgent(20), Channel.urgent(19));
        Set<String> heard = ConcurrentHashMap.newKeySet();
        for (Channel channel : channels) {
            cluster.node(0).transport().listen(channel, (from, _) -> heard.add(from + " on " + channel.number()));
        }

        cluster.join(0, 1, 2, 3, 4, BEHIND);
        cluster.create(BEHIND, "after");
        cluster.heal();
        await(() -> {
            for (int sender : List.of(1, AHEAD, BEHIND)) {
                channels.forEach(channel -> cluster.node(sender).transport().send(0, channel, new byte[1]));
            }
            return heard.containsAll(List.of("1 on 0", "1 on 20", "6 on 0", "6 on 20", "5 on 19"));
        });
        assertThat(heard).doesNotContain("5 on 0", "5 on 20");
    }

    private void override() throws InterruptedException {
        for (int voter : VOTERS) {
            cluster.start(voter, true);
        }
        cluster.awaitReady(VOTERS);
    }
}
