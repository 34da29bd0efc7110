package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import java.io.File;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TilingTest {
    private static final int NODES = 5;
    private static final int PARTITIONS = 3;
    private static final int ROWS = 15_000_000;
    private static final int BATCH_ROWS = 50_000;

    @TempDir
    Path directory;

    private StorageCluster cluster;

    /** Node 0 claims an earlier build, so nothing is tiled until a test upgrades it. */
    @BeforeEach
    void load() {
        cluster = new StorageCluster(directory, NODES, new StorageOptions(64 << 20, 16 << 20, 1, StorageCluster.BEAT));
        cluster.catalog
                .apply(new Command.SetRevision(0, TileIndex.REVISION - 1))
                .orThrow();
        cluster.create("t", PARTITIONS);
        try (WriteSet changes = cluster.node(0).begin()) {
            Write write = changes.write(cluster.content("t"));
            for (long first = 0; first < ROWS; first += BATCH_ROWS) {
                var ids = new LongVector(
                        LongStream.range(first, first + BATCH_ROWS).toArray(), null, BATCH_ROWS);
                write.add(new Batch(BATCH_ROWS, List.of(ids, Batches.constant(Type.TEXT, "note", BATCH_ROWS))));
            }
            changes.commit().orThrow();
        }
        cluster.awaitSettled();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void largePartitionsAreTiledOnceEveryNodeCanReadTilesAndAreThenRepairedLikeAnyOther() {
        letBeatsPass(50);
        assertThat(tiled()).isEmpty();
        PinnedSnapshot before = cluster.node(1).pinSnapshot();
        upgrade();
        cluster.awaitSettled();
        assertThat(tiled()).hasSize(PARTITIONS);
        assertWhole(before.snapshot().tables().get("t"));
        before.close();

        int wiped = tiled().getFirst().replicas().getFirst();
        cluster.stop(wiped);
        cluster.wipe(wiped);
        cluster.start(wiped);
        cluster.node(wiped).reconcile();
        cluster.awaitSettled();
        cluster.awaitSwept();
        assertThat(tiled()).allMatch(segment -> segment.replicas().size() == 3);
        assertWhole(cluster.content("t"));
    }

    @Test
    void noRowIsLostOrDoubledByANodeThatStopsWhileItMergesOrByACommitThatComesLate() {
        AtomicReference<Command> delayed = new AtomicReference<>();
        cluster.catalog.interceptor = (_, command) ->
                command instanceof Command.MergeSegments && delayed.compareAndSet(null, command)
                        ? new Outcome.Unknown("the answer was lost")
                        : null;
        upgrade();
        await("a merge has begun", () -> IntStream.range(0, NODES).anyMatch(this::isMerging) || !tiled().isEmpty());
        IntStream.range(0, NODES).forEach(cluster::stop);
        IntStream.range(0, NODES).forEach(cluster::start);
        assertWhole(cluster.content("t"));

        await("all are tiled", () -> tiled().size() == PARTITIONS);
        cluster.catalog.apply(delayed.get());
        cluster.awaitSettled();
        cluster.awaitSwept();
        assertWhole(cluster.content("t"));
        assertThat(IntStream.range(0, NODES)).noneMatch(this::isMerging);
    }

    private void upgrade() {
        cluster.catalog.apply(new Command.SetRevision(0, TileIndex.REVISION)).orThrow();
    }

    private boolean isMerging(int node) {
        File[] files =
                cluster.folder(node).resolve("scratch").toFile().listFiles((_, name) -> name.endsWith("merging"));
        return files != null && files.length > 0;
    }

    private List<Segment> tiled() {
        return cluster.content("t").segments().stream()
                .filter(segment -> segment.rows() > Segment.MOST_UNTILED_ROWS)
                .toList();
    }

    /** Every row is there once, in the tile that the index names, and after the rows of that tile that came before it. */
    private void assertWhole(TableSnapshot table) {
        BitSet seen = new BitSet();
        for (Segment segment : table.segments()) {
            SegmentReader reader = cluster.node(segment.replicas().getLast()).open(segment.id(), segment.checksum());
            assertThat(reader.tiles().tiles() > 1).isEqualTo(segment.rows() > Segment.MOST_UNTILED_ROWS);
            int place = 0;
            long previous = -1;
            for (Batch batch : reader.readAll()) {
                long[] ids = ((LongVector) batch.column(0)).values();
                long[] positions = KeyRange.positions(List.of(batch.column(0)), batch.size());
                for (int row = 0; row < batch.size(); row++, place++) {
                    TileIndex.Span tile = reader.tiles().span(new KeyRange(positions[row], positions[row] + 1));
                    if (place < tile.fromRow()
                            || place >= tile.toRow()
                            || place > tile.fromRow() && ids[row] <= previous) {
                        throw new AssertionError("Row " + ids[row] + " is out of place");
                    }
                    previous = ids[row];
                    seen.set((int) ids[row]);
                }
            }
        }
        assertThat(table.rows()).isEqualTo(ROWS);
        assertThat(seen.nextClearBit(0)).isEqualTo(ROWS);
    }
}
