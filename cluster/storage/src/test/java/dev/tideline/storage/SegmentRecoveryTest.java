package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.upkeep.SegmentRecovery;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The catalog goes back to before rewrites whose parts have been deleted. */
class SegmentRecoveryTest {
    private List<Integer> nodes = List.of(0, 1, 2, 3, 4);

    @TempDir
    Path directory;

    private StorageCluster cluster;

    @BeforeEach
    void start() {
        cluster = new StorageCluster(
                directory, nodes.size(), new StorageOptions(64 << 20, 16 << 20, 1, StorageCluster.BEAT));
        cluster.catalog.interceptor = (_, command) ->
                command instanceof Command.MergeSegments || command instanceof Command.DealSegments
                        ? new Outcome.NotSaved("not yet")
                        : null;
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** With 40 partitions, small commits are fresh segments, which are merged and dealt. Some later rows are twins of earlier ones. */
    @ParameterizedTest
    @CsvSource({"2, true", "40, false", "40, true"})
    void rowsComeBackOnceAndDeletedOnesStayDeleted(int partitions, boolean deletes) {
        cluster.create("t", partitions);
        IntStream.range(0, 10).forEach(commit -> insert(commit * 300L, (commit + 1) * 300L));
        if (deletes) {
            delete(id -> id % 3 != 0);
        }
        CatalogState before = cluster.catalog.state();
        IntStream.range(0, 20).forEach(commit -> insert(2900 + commit * 20L, 2920 + commit * 20L));
        settle();
        // A table counts as settled while purges wait, and a small mask waits for its deadline.
        cluster.catalog.letTimePass(ErasureBound.of(before).beforePurge());
        await("all is purged", () -> cluster.content("t").deletedRows() == 0);
        settle();
        assertThat(cluster.content("t").deletedRows()).isZero();

        goBackTo(before);

        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(3000, id -> !deletes || id % 3 == 0));
    }

    @Test
    void aRowIsNotErasedInItsTwinsStead() {
        cluster.create("t", 40);
        insert(100, 400);
        insert(0, 300);
        Set<Long> seen = new HashSet<>();
        delete(id -> !seen.add(id));
        CatalogState before = cluster.catalog.state();
        settle();

        goBackTo(before);

        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(400, _ -> true));
    }

    @Test
    void norIsItWhenAnIndexHasTheirSegmentCopied() {
        long table = cluster.create("t", 1).id();
        insert(0, 9000);
        insert(0, 9000);
        Set<Long> seen = new HashSet<>();
        delete(id -> !seen.add(id) && id < 100);
        CatalogState before = cluster.catalog.state();
        settle();
        assertThat(cluster.content("t").segments()).hasSize(1);
        long merged = cluster.content("t").segments().getFirst().id();
        cluster.catalog
                .apply(new Command.ChangeObjects(
                        new ObjectChange.CreateIndex(table, new Index("by_second", List.of(1)))))
                .orThrow();
        await("it is copied", () -> !cluster.catalog.state().lists(table, merged));
        cluster.catalog.letTimePass(ErasureBound.of(before).beforePurge());
        await("it is purged", () -> cluster.content("t").deletedRows() == 0);
        settle();

        goBackTo(before);

        awaitWhole();
        assertThat(liveIds())
                .isEqualTo(LongStream.concat(LongStream.range(0, 9000), LongStream.range(100, 9000))
                        .sorted()
                        .toArray());
    }

    /** Half the rows have twins. Each state is gone back to after a sort, a merge and a purge have taken its files. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void norIsItWhenTheirSegmentIsSorted(boolean wasSorted) {
        long table = cluster.create("t", 1).id();
        insert(0, 9000);
        insert(0, 4500);
        settle();
        if (wasSorted) {
            change(new ObjectChange.SetSortKey(table, List.of(1)));
            settle();
            assertThat(cluster.content("t").segments()).noneMatch(Segment::isInArrivalOrder);
        }
        Set<Long> seen = new HashSet<>();
        delete(id -> !seen.add(id) && id < 100);
        CatalogState before = cluster.catalog.state();
        long[] live = liveIds();

        change(new ObjectChange.SetSortKey(table, List.of(1, 0)));
        settle();
        assertThat(cluster.content("t").segments()).noneMatch(Segment::isInArrivalOrder);
        assertThat(liveIds()).isEqualTo(live);
        insert(20_000, 30_000);
        settle();
        cluster.catalog.letTimePass(ErasureBound.of(before).beforePurge());
        await("it is purged", () -> cluster.content("t").deletedRows() == 0);
        settle();
        goBackTo(before);
        awaitWhole();

        assertThat(liveIds()).isEqualTo(live);
    }

    @Test
    void freshSegmentsComeBackFromAMergeThatWasDealt() {
        cluster.create("t", 40);
        IntStream.range(0, 4).forEach(commit -> insert(commit * 100L, (commit + 1) * 100L));
        CatalogState before = cluster.catalog.state();
        cluster.catalog.interceptor =
                (_, command) -> command instanceof Command.DealSegments ? new Outcome.NotSaved("not yet") : null;
        await("they are merged", () -> {
            insert(0, 100);
            return cluster.content("t").segments(Segment.FRESH).stream().anyMatch(segment -> segment.rows() > 100);
        });
        settle();

        goBackTo(before);

        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(400, _ -> true));
    }

    @Test
    void rowsThatALaterDeleteErasedAreGivenUpOnlyByAnOperator() throws IOException {
        cluster.create("t", 2);
        insert(0, 1000);
        delete(id -> id % 10 == 0);
        CatalogState before = cluster.catalog.state();
        delete(id -> id % 2 == 1);
        settle();

        goBackTo(before);
        await(
                "the copies are struck off",
                () -> cluster.content("t").segments().stream()
                        .allMatch(it -> it.replicas().size() == 1));
        StorageCluster.letBeatsPass(50);

        assertThat(cluster.node(0).recovery().salvage(cluster.content("t"), false).stream()
                        .mapToInt(SegmentRecovery.Unreadable::rowsLeft)
                        .sum())
                .isEqualTo(400);
        assertThat(cluster.content("t").rows()).isEqualTo(1000);
        cluster.stop(4);
        assertThatThrownBy(() -> cluster.node(0).recovery().salvage(cluster.content("t"), true))
                .hasMessageContaining("[4] are down");
        cluster.start(4);
        StorageCluster.letBeatsPass(10);
        cluster.node(0).recovery().salvage(cluster.content("t"), true);
        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(1000, id -> id % 2 == 0 && id % 10 != 0));
    }

    @Test
    void aColumnThatWasPurgedLaterNeverComesBackAsNulls() {
        long table = cluster.create("t", 1).id();
        insert(0, 1000);
        // Too few for a purge to be due. One that began before the drop could commit after it, with the column.
        delete(id -> id % 10 == 0);
        CatalogState before = cluster.catalog.state();
        Command drop = new Command.ChangeObjects(new ObjectChange.DropColumn(table, 1, false, false, 0));
        cluster.catalog.apply(drop).orThrow();
        cluster.catalog.letTimePass(ErasureBound.of(before).beforePurge());
        settle();
        await("the column is purged", () -> !cluster.content("t").statistics(1).hasValues());
        settle();

        goBackTo(before);
        await(
                "the copies are struck off",
                () -> cluster.content("t").segments().getFirst().replicas().size() == 1);
        StorageCluster.letBeatsPass(50);

        assertThat(cluster.content("t").rows()).isEqualTo(1000);
        cluster.catalog.apply(drop).orThrow();
        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(1000, id -> id % 10 != 0));
    }

    @Test
    void aTiledSegmentComesBackFromItsPurge() {
        loadEnoughToTile(row -> row);
        var holdBack = cluster.catalog.interceptor;
        settle();
        assertThat(cluster.content("t").segments()).anyMatch(segment -> segment.rows() > Segment.MOST_UNTILED_ROWS);
        cluster.catalog.interceptor = holdBack;
        delete(id -> id % 16 != 0);
        CatalogState before = cluster.catalog.state();
        settle();

        goBackTo(before);

        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(4_500_000, id -> id % 16 == 0));
    }

    @Test
    void aRowIsNotErasedInItsTwinsSteadWhenTheyAreTiled() {
        // Were the ids to rise, a part could be found again by its bounds, without any note.
        loadEnoughToTile(row -> (row >= 1_500_000 && row < 1_500_100 ? row - 1_500_000 : row) ^ 1);
        Set<Long> seen = new HashSet<>();
        delete(id -> id < 100 && !seen.add(id));
        CatalogState before = cluster.catalog.state();
        settle();
        assertThat(cluster.content("t").segments().getFirst().rows()).isGreaterThan(2 * Segment.MOST_UNTILED_ROWS);
        cluster.catalog.letTimePass(ErasureBound.of(before).beforePurge());
        await("it is purged", () -> cluster.content("t").deletedRows() == 0);
        settle();

        goBackTo(before);

        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(4_500_000, id -> id < 1_500_000 || id >= 1_500_100));
    }

    @Test
    void aTiledSegmentsMaskIsFollowedThroughACopyForAnIndex() {
        loadEnoughToTile(row -> row ^ 1);
        settle();
        delete(id -> id < 100);
        CatalogState before = cluster.catalog.state();
        copyForAnIndex(1);
        cluster.catalog.letTimePass(ErasureBound.of(before).beforePurge());
        await("it is purged", () -> cluster.content("t").deletedRows() == 0);
        settle();

        goBackTo(before);

        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(4_500_000, id -> id >= 100));
    }

    @Test
    void aTiledSegmentThatIsOnlySetAsideComesBack() throws IOException {
        loadEnoughToTile(row -> row ^ 1);
        settle();
        delete(id -> id % 16 != 0);
        await("it is purged", () -> cluster.content("t").deletedRows() == 0);
        settle();
        delete(id -> id < 100);

        nodes.forEach(cluster::stop);
        for (int node : nodes) {
            Files.move(
                    cluster.folder(node).resolve("segments"),
                    cluster.folder(node).resolve("set-aside"));
        }
        nodes.forEach(cluster::start);

        awaitWhole();
        assertThat(liveIds()).isEqualTo(ids(4_500_000, id -> id >= 100 && id % 16 == 0));
    }

    @Test
    void aTiledSegmentComesBackWithoutRowsThatWereDeletedWhileItWasMerged() {
        loadEnoughToTile(row -> row ^ 1);
        settle();
        delete(id -> id % 1024 != 0);
        await("it is purged", () -> cluster.content("t").deletedRows() == 0);
        settle();
        CompletableFuture<Void> merged = new CompletableFuture<>();
        CompletableFuture<Void> deleted = new CompletableFuture<>();
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.MergeSegments) {
                merged.complete(null);
                deleted.join();
            }
            return null;
        };
        insert(5_000_000, 5_004_000);
        await("they are merged", merged::isDone);
        delete(id -> id < 10_000);
        CatalogState before = cluster.catalog.state();
        deleted.complete(null);
        settle();

        goBackTo(before);

        awaitWhole();
        assertThat(liveIds())
                .isEqualTo(ids(5_004_000, id -> id >= 5_000_000 || (id >= 10_000 && id < 4_500_000 && id % 1024 == 0)));
    }

    static List<List<Type>> widenings() {
        return List.of(
                List.of(Type.decimal(9, 2), Type.decimal(14, 4)),
                List.of(Type.INTEGER, Type.DOUBLE),
                List.of(Type.INTEGER, Type.BIGINT),
                List.of(Type.decimal(20, 1), Type.decimal(30, 3)),
                List.of(Type.SMALLINT, Type.INTEGER, Type.decimal(12, 2), Type.decimal(38, 25)));
    }

    @ParameterizedTest
    @MethodSource("widenings")
    void aColumnThatWasWidenedLaterComesBackAsItWas(List<Type> types) {
        long table = cluster.create("t", 1).id();
        change(new ObjectChange.AddColumn(table, 2, new Column("amount", types.getFirst(), true), Optional.empty()));
        List<List<Object>> rows = LongStream.range(-4500, 4500)
                .mapToObj(id -> {
                    Object amount =
                            types.getFirst().layout() == Type.Layout.WIDE ? BigInteger.valueOf(id) : (Object) id;
                    return Arrays.<Object>asList(id, "note", id % 7 == 0 ? null : amount);
                })
                .toList();
        try (WriteSet changes = cluster.node(0).begin()) {
            changes.write(cluster.content("t"))
                    .add(Batch.ofRows(List.of(Type.BIGINT, Type.TEXT, types.getFirst()), rows));
            changes.commit().orThrow();
        }
        CatalogState before = cluster.catalog.state();
        for (Type wider : types.subList(1, types.size())) {
            Table now = cluster.content("t").table();
            int column = now.visibleOrdinals().getLast();
            change(new ObjectChange.WidenColumn(
                    table,
                    column,
                    now.column(column).type(),
                    wider,
                    0,
                    now.columns().size()));
        }
        settle();
        copyForAnIndex(1);

        goBackTo(before);

        awaitWhole();
        Segment segment = cluster.content("t").segments().getFirst();
        assertThat(cluster.node(segment.replicas().getFirst()).open(segment.id(), segment.checksum()).readAll().stream()
                        .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(batch.column(2)::get)))
                .isEqualTo(rows.stream().map(List::getLast).toList());
    }

    @Test
    void aColumnThatIsAddedAgainAfterTheCatalogWentBackHasItsNewDefault() {
        long table = cluster.create("t", 1).id();
        insert(0, 9000);
        CatalogState before = cluster.catalog.state();
        var pin = new Column("pin", Type.BIGINT, true);
        change(new ObjectChange.AddColumn(table, 2, pin, Optional.of(4711L)));
        settle();
        copyForAnIndex(2);

        goBackTo(
                before.apply(new Command.ChangeObjects(new ObjectChange.AddColumn(table, 2, pin, Optional.of(815L))), 0)
                        .state());

        awaitWhole();
        TableSnapshot content = cluster.content("t");
        assertThat(content.segments().stream()
                        .flatMap(
                                segment -> cluster
                                        .node(segment.replicas().getFirst())
                                        .open(segment.id(), segment.checksum())
                                        .readAll()
                                        .stream())
                        .map(batch -> OlderRows.complete(content.table(), batch))
                        .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(batch.column(2)::get)))
                .hasSize(9000)
                .containsOnly(815L);
    }

    private void change(ObjectChange change) {
        cluster.catalog.apply(new Command.ChangeObjects(change)).orThrow();
    }

    private void copyForAnIndex(int column) {
        TableSnapshot old = cluster.content("t");
        change(new ObjectChange.CreateIndex(old.table().id(), new Index("by_column", List.of(column))));
        await(
                "all are copied",
                () -> old.segments().stream()
                        .noneMatch(segment ->
                                cluster.catalog.state().lists(old.table().id(), segment.id())));
        settle();
    }

    private void loadEnoughToTile(LongUnaryOperator idOfRow) {
        // With more nodes its one partition would be sharded, and only neighbours on the same nodes are tiled.
        stop();
        nodes = List.of(0, 1, 2);
        start();
        cluster.create("t", 1);
        try (WriteSet changes = cluster.node(0).begin()) {
            Write write = changes.write(cluster.content("t"));
            for (long first = 0; first < 4_500_000; first += 50_000) {
                long[] ids =
                        LongStream.range(first, first + 50_000).map(idOfRow).toArray();
                write.add(new Batch(
                        50_000,
                        List.of(new LongVector(ids, null, 50_000), Batches.constant(Type.TEXT, "note", 50_000))));
            }
            changes.commit().orThrow();
        }
    }

    private void settle() {
        cluster.catalog.interceptor = (_, _) -> null;
        cluster.awaitSettled();
        cluster.awaitSwept();
    }

    private void goBackTo(CatalogState before) {
        nodes.forEach(cluster::stop);
        cluster.catalog.goBackTo(before);
        nodes.forEach(cluster::start);
    }

    private void awaitWhole() {
        nodes.forEach(node -> cluster.node(node).strikeOffMissingFiles());
        cluster.awaitSettled();
    }

    private void insert(long from, long to) {
        cluster.insert(1, cluster.content("t").table(), from, to);
    }

    private void delete(LongPredicate which) {
        try (WriteSet changes = cluster.node(2).begin()) {
            changes.prepareToDelete();
            try (PinnedSnapshot pinned = cluster.node(2).pinSnapshot()) {
                TableSnapshot content = pinned.state().table("t").orElseThrow();
                changes.delete(
                        content.table(),
                        content.segments().stream()
                                .map(segment -> {
                                    long[] ids = idsIn(segment);
                                    return new DeletedRows(
                                            segment.id(),
                                            RowSet.of(live(segment).filter(row -> which.test(ids[row]))));
                                })
                                .filter(some -> !some.rows().isEmpty())
                                .toList(),
                        pinned.state());
            }
            changes.commit().orThrow();
        }
    }

    private long[] liveIds() {
        try (PinnedSnapshot pinned = cluster.node(0).pinSnapshot()) {
            return pinned.state().table("t").orElseThrow().segments().stream()
                    .flatMapToLong(segment -> {
                        long[] ids = idsIn(segment);
                        return live(segment).mapToLong(row -> ids[row]);
                    })
                    .sorted()
                    .toArray();
        }
    }

    private static IntStream live(Segment segment) {
        return RowSet.first(segment.rows()).minus(segment.deleted()).stream();
    }

    private long[] idsIn(Segment segment) {
        return cluster.node(segment.replicas().getFirst()).open(segment.id(), segment.checksum()).readAll().stream()
                .flatMapToLong(batch -> Arrays.stream(((LongVector) batch.column(0)).values(), 0, batch.size()))
                .toArray();
    }

    private static long[] ids(long end, LongPredicate which) {
        return LongStream.range(0, end).filter(which).toArray();
    }
}
