package dev.tideline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In two cells, a fresh segment passes down from each cell's last node. */
class BorrowingAmongCellsTest {
    private static final int NODES = 32;
    private static final List<Integer> TOPS = List.of(15, 31);

    @Test
    void fewNodesAskTheHoldersUnlessTheTreeIsBroken(@TempDir Path directory) {
        try (StorageCluster cluster = new StorageCluster(directory, NODES, StorageOptions.forHeap(1L << 30))) {
            Table table = cluster.create("events", 40);
            cluster.insert(0, table, 0, 400);
            cluster.catalog.interceptor =
                    (_, command) -> command instanceof Command.DealSegments ? new Outcome.NotSaved("held back") : null;
            cluster.insert(0, table, 400, 500);
            cluster.insert(0, table, 500, 600);
            List<Segment> fresh = cluster.content("events").segments(Segment.FRESH);

            int holdersCell = fresh.getFirst().replicas().getFirst() / 16;
            List<Integer> far = IntStream.range(0, NODES)
                    .filter(node -> node / 16 != holdersCell && !TOPS.contains(node))
                    .boxed()
                    .toList();
            far.forEach(node -> cluster.hearOnly(node, sender -> sender / 16 != holdersCell));
            assertAllBorrow(cluster, far, table, fresh.getFirst(), StorageCluster.ids(400, 500));

            IntStream.range(0, NODES).forEach(node -> cluster.setDeaf(node, TOPS.contains(node)));
            assertAllBorrow(cluster, far, table, fresh.getLast(), StorageCluster.ids(500, 600));
        }
    }

    private static void assertAllBorrow(
            StorageCluster cluster, List<Integer> nodes, Table table, Segment segment, List<Long> ids) {
        nodes.stream()
                .map(node -> cluster.node(node).borrow(table, segment.id(), segment.checksum(), segment.replicas()))
                .toList()
                .forEach(CompletableFuture::join);
        nodes.forEach(node -> assertThat(cluster.read(node, segment)).containsExactlyInAnyOrderElementsOf(ids));
    }
}
