package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every seed has a new machine, and only a node that joined later remembers the cluster. */
class EmptySeedsTest {
    private static final int GOSSIP = 12;

    @Test
    void theyFoundNoOtherClusterWhileItIsHeard(@TempDir Path directory) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.start(5);
            cluster.awaitReady(5);
            cluster.stopAll();
            for (int seed = 0; seed < 5; seed++) {
                cluster.wipe(seed);
            }

            // While nothing else runs, all gossip that a seed gets is the joiner's.
            cluster.start(5, 1);
            Set<Integer> channels = ConcurrentHashMap.newKeySet();
            cluster.node(1).transport().eavesdrop((_, channel) -> channels.add(channel));
            await(() -> channels.contains(GOSSIP));
            cluster.start(0, 2, 3, 4);

            assertThatThrownBy(cluster::found).hasMessageContaining("has heard from a node that joined it");
            assertThat(cluster.node(0).local().version()).isZero();
        }
    }
}
