package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.copy.Tree;
import dev.tideline.transport.Traffic;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster large enough to have far nodes. {@code ./tideline bench members} counts the same things at 1,000. */
class ManyMembersTest {
    private static final int NODES = 120;

    @Test
    @Timeout(180)
    void noNodeTalksToAllAndTheTreeSurvivesItsParents(@TempDir Path directory) throws Exception {
        try (var cluster = new CatalogCluster(directory, NODES)) {
            List<Integer> all = IntStream.range(0, NODES).boxed().toList();
            all.forEach(cluster::start);
            cluster.foundThrough(NODES - 1);
            atOnce(all, node -> awaitReady(cluster, node));
            await(() -> all.stream().allMatch(node -> all.stream().allMatch(cluster.node(node)::isUp)));

            atOnce(all, node -> cluster.create(node, "first" + node));
            await(() -> all.stream()
                    .allMatch(node ->
                            cluster.node(node).local().snapshot().tables().size() == NODES));
            // The near nodes, and a gossip neighbour each way for each power of two.
            assertThat(traffic(cluster).stream().map(Traffic::connections)).allMatch(count -> count < 45 + 2 * 7 + 10);

            int leader = cluster.leader(0);
            Traffic before = cluster.node(leader).transport().traffic();
            cluster.create(NODES - 1, "alone");
            await(() -> all.stream()
                    .allMatch(node -> cluster.node(node).local().table("alone").isPresent()));
            assertThat(cluster.node(leader).transport().traffic().since(before).bytes())
                    .isLessThan(100L * NODES * 2);

            // A node that hears nothing sees everyone fall silent, and must convince nobody.
            Tree tree = Tree.of(cluster.node(0).local());
            int parent = tree.uplink(NODES - 1, 0, _ -> true);
            all.forEach(node -> cluster.cut(node, parent));
            cluster.isolate(leader);
            List<Integer> rest = all.stream()
                    .filter(node -> node != parent && node != leader)
                    .toList();
            atOnce(rest, node -> {
                cluster.create(node, "second" + node);
                int reader = rest.get((rest.indexOf(node) + 37) % rest.size());
                assertThat(cluster.node(reader).readUnhurried().table("second" + node))
                        .isPresent();
                assertThat(cluster.node(reader).read().table("second" + node)).isPresent();
            });
            await(() -> rest.stream()
                    .allMatch(node ->
                            all.stream().allMatch(other -> cluster.node(node).isUp(other) == rest.contains(other))));

            cluster.heal();
            assertThat(cluster.node(parent).readUnhurried().snapshot().tables()).hasSize(2 * NODES - 1);
            await(() -> all.stream().allMatch(node -> all.stream().allMatch(cluster.node(node)::isUp)));
        }
    }

    private static List<Traffic> traffic(CatalogCluster cluster) {
        return IntStream.range(0, NODES)
                .mapToObj(node -> cluster.node(node).transport().traffic())
                .toList();
    }

    private static void awaitReady(CatalogCluster cluster, int node) {
        try {
            cluster.awaitReady(node);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static void atOnce(List<Integer> nodes, IntConsumer step) throws Exception {
        CompletableFuture.allOf(nodes.stream()
                        .map(node -> CompletableFuture.runAsync(
                                () -> step.accept(node), Thread.ofPlatform().daemon()::start))
                        .toArray(CompletableFuture[]::new))
                .get();
    }
}
