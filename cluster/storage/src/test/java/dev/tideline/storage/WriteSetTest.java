package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static dev.tideline.storage.StorageCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tideline.catalog.state.Command;
import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.storage.keys.KeyFinder;
import dev.tideline.storage.keys.RowAllowance;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteSetTest {
    @TempDir
    Path directory;

    private StorageCluster cluster;

    @BeforeEach
    void start() {
        cluster = new StorageCluster(directory, 5);
        cluster.create("t", 4);
        cluster.create("u", 4);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theSweeperSparesAnOpenTransactionAndLaterTakesWhatItRolledBack() {
        try (WriteSet changes = cluster.node(0).begin()) {
            changes.write(cluster.content("t")).add(rows(0, 100));
            WriteSet.Mark mark = changes.mark();
            changes.write(cluster.content("t")).add(rows(100, 200));
            changes.mark();
            changes.rollBackTo(mark);
            int files = cluster.fileCount();

            // The sweeper is seen to run, on files that are newer than the transaction's.
            cluster.insert(1, cluster.content("u").table(), 0, 100);
            cluster.catalog.apply(new Command.DropTable("u"));
            await("the dropped table's files are deleted", () -> cluster.fileCount() == files);
            letBeatsPass(50);

            assertThat(cluster.read(
                            changes.over(cluster.catalog.state()).table("t").orElseThrow()))
                    .isEqualTo(ids(0, 100));
            assertThat(cluster.read("t")).isEmpty();
            changes.commit().orThrow();
        }
        cluster.awaitSwept();
        assertThat(cluster.read("t")).isEqualTo(ids(0, 100));
    }

    @Test
    void copiesOfEveryTableThatWereLostAreMadeAgain() {
        try (WriteSet changes = stagedInBothTables()) {
            List.of(1, 2).forEach(cluster::wipe);
            changes.commit().orThrow();
        }
        for (String table : List.of("t", "u")) {
            assertThat(cluster.content(table).segments())
                    .allMatch(segment -> segment.replicas().size() >= 3);
            assertThat(cluster.read(table)).isEqualTo(ids(0, 100));
        }
    }

    @Test
    void aCommitDoesNotHaveHoldersReadWhatItHasJustShipped() {
        try (WriteSet changes = cluster.node(0).begin()) {
            changes.write(cluster.content("t")).add(rows(0, 100));
            changes.markBeforeCommit();
            List.of(1, 2, 3, 4).forEach(node -> cluster.setDeaf(node, true));
            changes.commit().orThrow();
        }
        assertThat(cluster.read("t")).isEqualTo(ids(0, 100));
    }

    @Test
    void keysAreEachFoundOnceBySeveralThreadsAndPastASilentHolder() {
        cluster.insert(0, cluster.create("many", 160), 0, 3000);
        Batch keys = new Batch(2000, rows(2000, 4000).columns(List.of(0)));
        for (boolean isSilent : List.of(false, true, true)) {
            cluster.setDeaf(1, isSilent);
            KeyFinder.Content content =
                    new KeyFinder.Content(cluster.content("many"), cluster.catalog.state(), Duration.ofMinutes(2));
            assertThat(cluster.node(0).keyFinder().find(content, List.of(0), keys, List.of(0), new RowAllowance()))
                    .extracting(row -> row.values().getFirst())
                    .containsExactlyInAnyOrderElementsOf(ids(2000, 3000));
        }
    }

    @Test
    void aTransactionWhoseGatewayWasGivenUpForDeadSavesNothing() {
        try (WriteSet changes = stagedInBothTables()) {
            cluster.catalog.interceptor = (_, command) -> {
                if (command instanceof Command.CommitTransaction commit) {
                    cluster.catalog.apply(new Command.AbortUpload(commit.upload()));
                }
                return null;
            };
            assertThatExceptionOfType(SqlException.class)
                    .isThrownBy(() -> changes.commit().orThrow())
                    .returns(SqlState.UNREACHABLE, SqlException::state);
        }
        await("the files are deleted", () -> cluster.fileCount() == 0);
        assertThat(cluster.read("t")).isEmpty();
    }

    @Test
    void rowsThatWaitBetweenStatementsLeaveAFullMemoryAndStillShareSegments() {
        cluster.close();
        cluster = new StorageCluster(
                directory.resolve("small"), 5, new StorageOptions(1 << 20, 64 << 20, StorageCluster.BEAT));
        cluster.create("t", 4);
        List<WriteSet> idle = Stream.generate(cluster.node(0)::begin).limit(200).toList();
        for (WriteSet changes : idle) {
            changes.write(cluster.content("t")).add(rows(0, 500));
            changes.spillIfMemoryIsFull();
        }
        WriteSet last = idle.getLast();
        last.write(cluster.content("t")).add(rows(500, 1000));
        assertThat(cluster.folder(0).resolve("scratch"))
                .as("made by the first spill")
                .exists();
        last.commit().orThrow();
        idle.forEach(WriteSet::close);
        assertThat(cluster.content("t").arrivals()).isEqualTo(4);
        assertThat(cluster.read("t")).isEqualTo(ids(0, 1000));
    }

    private WriteSet stagedInBothTables() {
        WriteSet changes = cluster.node(0).begin();
        changes.write(cluster.content("t")).add(rows(0, 100));
        changes.write(cluster.content("u")).add(rows(0, 100));
        changes.stage(_ -> true);
        return changes;
    }
}
