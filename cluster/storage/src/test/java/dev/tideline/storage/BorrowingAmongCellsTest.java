package dev.tideline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.segment.FreshSlice;
import dev.tideline.columns.segment.PartitionRuns;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.placement.Placement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Among cells, a node gets only its cell's slice of a fresh segment, by way of that cell's last nodes. */
class BorrowingAmongCellsTest {
    private static final int NODES = 48;
    private static final int PARTITIONS = 60;
    private static final long ROWS = 20_000;

    @Test
    void eachByteLeavesTheHoldersAboutOnceAndSilentHeadsCostOnlyTime(@TempDir Path directory) {
        try (StorageCluster cluster = new StorageCluster(directory, NODES, StorageOptions.forHeap(1L << 30))) {
            Table table = cluster.create("events", PARTITIONS);
            cluster.insert(0, table, 0, 400);
            cluster.catalog.interceptor =
                    (_, command) -> command instanceof Command.DealSegments ? new Outcome.NotSaved("held back") : null;
            for (int commit = 1; commit <= 3; commit++) {
                cluster.insert(0, table, commit * ROWS, (commit + 1) * ROWS);
            }
            List<Segment> fresh = cluster.content("events").segments(Segment.FRESH);
            int holdersCell = fresh.getFirst().replicas().getFirst() / 16;
            List<Integer> far = IntStream.range(0, NODES)
                    .filter(node -> node / 16 != holdersCell)
                    .boxed()
                    .toList();
            List<Integer> members = far.stream().filter(node -> node % 16 < 13).toList();

            // The others get nothing from the holders, however late the heads are.
            members.forEach(node -> cluster.hearOnly(node, sender -> sender / 16 != holdersCell));
            fresh.getFirst()
                    .replicas()
                    .forEach(holder -> cluster.hearOnly(holder, sender -> !members.contains(sender)));
            LongSupplier ofHolders = () -> fresh.getFirst().replicas().stream()
                    .mapToLong(cluster::trafficBytes)
                    .sum();
            long before = ofHolders.getAsLong();
            assertAllBorrow(cluster, far, table, fresh.getFirst());
            // Two cells of three, and each of a cell's heads may have to ask each holder. Whole files would be 32 times
            // its size.
            assertThat(ofHolders.getAsLong() - before)
                    .isLessThan(8 * fresh.getFirst().bytes());

            IntStream.range(0, NODES).forEach(node -> cluster.setDeaf(node, far.contains(node) && node % 16 == 15));
            assertAllBorrow(cluster, members, table, fresh.get(1));

            far.forEach(node -> cluster.setDeaf(node, !members.contains(node)));
            assertAllBorrow(cluster, members.subList(0, 3), table, fresh.get(2));
        }
    }

    private static void assertAllBorrow(StorageCluster cluster, List<Integer> nodes, Table table, Segment segment) {
        Placement placement = Placement.of(PARTITIONS, cluster.catalog.state().members());
        List<Long> whole = cluster.read(segment.replicas().getFirst(), segment);
        int[] partitionOfRow = new int[whole.size()];
        PartitionRuns runs = PartitionRuns.of(
                cluster.node(segment.replicas().getFirst()).open(segment.id(), segment.checksum()), table);
        IntStream.range(0, PARTITIONS)
                .forEach(partition ->
                        runs.forEach(partition, (from, to, _) -> Arrays.fill(partitionOfRow, from, to, partition)));
        RowSet everyThird = RowSet.of(IntStream.range(0, whole.size()).filter(row -> row % 3 == 0));

        List<CompletableFuture<FreshSlice>> slices = nodes.stream()
                .map(node -> cluster.node(node)
                        .borrow(
                                table,
                                segment.id(),
                                segment.checksum(),
                                segment.replicas(),
                                placement.partitionsOf(node / 16).nextSetBit(0)))
                .toList();
        for (int index = 0; index < nodes.size(); index++) {
            int node = nodes.get(index);
            FreshSlice slice = slices.get(index).join();
            BitSet own = placement.partitionsOf(node / 16);
            List<Long> rows = cluster.read(
                    node, new Segment(segment.id(), slice.checksum(), Segment.FRESH, 0, 0, List.of(), List.of()));
            Set<Integer> masked =
                    slice.runs().placesOf(everyThird).stream().boxed().collect(Collectors.toSet());
            List<Integer> positions = new ArrayList<>();
            own.stream()
                    .forEach(partition -> slice.runs().forEach(partition, (from, to, leftOut) -> {
                        assertThat(slice.covers().test(partition)).isTrue();
                        assertThat(rows.subList(from, to)).isEqualTo(whole.subList(from + leftOut, to + leftOut));
                        assertThat(IntStream.range(from, to)
                                        .allMatch(row -> masked.contains(row) == ((row + leftOut) % 3 == 0)))
                                .isTrue();
                        IntStream.range(from + leftOut, to + leftOut).forEach(positions::add);
                    }));
            assertThat(positions)
                    .isEqualTo(IntStream.range(0, whole.size())
                            .filter(row -> own.get(partitionOfRow[row]))
                            .boxed()
                            .toList());
        }
    }
}
