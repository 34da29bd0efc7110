package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The catalog goes back to before a merge whose parts have been deleted, and every part is made again. */
class SalvageTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final int LARGE_ROWS = 4_500_000;
    private static final int BATCH_ROWS = 50_000;

    @TempDir
    Path directory;

    private StorageCluster cluster;

    @BeforeEach
    void start() {
        cluster = new StorageCluster(
                directory, NODES.size(), new StorageOptions(64 << 20, 16 << 20, 1, StorageCluster.BEAT));
        allowMerges(false);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void afterTiling() {
        cluster.create("t", 1);
        write(0, LARGE_ROWS, false);
        assertPartsComeBackFromMoreRowsThan(Segment.MOST_UNTILED_ROWS);
    }

    @Test
    void afterALargeMergeInATableWithoutAKey() {
        cluster.catalog
                .apply(new Command.CreateTable("t", StorageCluster.COLUMNS, List.of(), 1))
                .orThrow();
        write(0, LARGE_ROWS, false);
        assertPartsComeBackFromMoreRowsThan(Segment.MOST_UNTILED_ROWS);
    }

    @Test
    void afterCompactionOfNullsWithATextBehindThem() {
        cluster.create("t", 1);
        write(0, 100, true);
        write(100, 200, false);
        assertPartsComeBackFromMoreRowsThan(100);
    }

    @Test
    void afterCompactionThatAddedAColumn() {
        cluster.create("t", 1);
        write(0, 100, false);
        write(100, 200, false);
        Table table = cluster.content("t").table();
        Column added = new Column("added", Type.BIGINT, false);
        cluster.catalog
                .apply(new Command.ChangeObjects(
                        new ObjectChange.AddColumn(table.id(), table.columns().size(), added, Optional.of(7L))))
                .orThrow();
        assertPartsComeBackFromMoreRowsThan(100);
    }

    private void assertPartsComeBackFromMoreRowsThan(int rows) {
        CatalogState before = cluster.catalog.state();
        List<Segment> parts = cluster.content("t").segments();
        allowMerges(true);
        await("parts are merged", () -> cluster.content("t").segments().stream().anyMatch(it -> it.rows() > rows));
        cluster.awaitSettled();
        cluster.awaitSwept();
        NODES.forEach(cluster::stop);
        assertThat(parts).anyMatch(part -> NODES.stream().noneMatch(node -> holds(node, part)));

        allowMerges(false);
        cluster.catalog.goBackTo(before);
        IntStream.range(0, 1000).forEach(_ -> cluster.catalog.apply(new Command.Nothing()));
        NODES.forEach(cluster::start);

        await(
                "the parts are back",
                () -> parts.stream().allMatch(part -> NODES.stream().allMatch(node -> holds(node, part))));
        await(
                "they are listed thrice",
                () -> cluster.content("t").segments().stream()
                        .allMatch(part -> part.replicas().size() == NODES.size()));
    }

    /** A file gets this name only once it has been verified. */
    private boolean holds(int node, Segment part) {
        String name = "%016x-%016x.segment".formatted(part.id(), part.checksum());
        return cluster.files(node).stream().anyMatch(file -> file.endsWith(name));
    }

    private void allowMerges(boolean allowed) {
        cluster.catalog.interceptor = (_, command) ->
                !allowed && command instanceof Command.MergeSegments ? new Outcome.NotSaved("not yet") : null;
    }

    private void write(long from, long to, boolean nullNotes) {
        try (WriteSet changes = cluster.node(0).begin()) {
            Write write = changes.write(cluster.content("t"));
            for (long first = from; first < to; first += BATCH_ROWS) {
                int size = (int) Math.min(BATCH_ROWS, to - first);
                boolean[] nulls = new boolean[size];
                Arrays.fill(nulls, nullNotes);
                TextVector notes = (TextVector) Batches.constant(Type.TEXT, "note " + from, size);
                write.add(new Batch(
                        size,
                        List.of(
                                new LongVector(
                                        LongStream.range(first, first + size)
                                                .map(row -> row * 7919 % 100_003)
                                                .toArray(),
                                        null,
                                        size),
                                new TextVector(notes.codes(), notes.dictionary(), nulls, size))));
            }
            changes.commit().orThrow();
        }
    }
}
