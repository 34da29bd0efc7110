package dev.tideline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tideline.catalog.state.Command;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Segment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a write's copies are when it is acknowledged. Without beats, nothing moves them afterwards. */
class RacksTest {
    @TempDir
    Path directory;

    private StorageCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRackThatWasSlowOfLateStillGetsItsCopy() {
        start("a", "b", "a", "b", "a");
        List.of(1, 3).forEach(cluster.node(0).segmentSink()::avoid);
        assertThat(racksOfEachSegment(16)).containsOnly(2L);
    }

    @Test
    void aRackThatIsSlowIsWaitedForThoughThreeOtherNodesHaveFinished() {
        start("a", "b", "a", "b", "a");
        List.of(1, 3).forEach(node -> cluster.freezeUntil(node, () -> cluster.fileCount() >= 3));
        assertThat(racksOfEachSegment(1)).containsOnly(2L);
    }

    @Test
    void aRackThatNeverAnswersFailsNoWrite() {
        start("a", "b", "a", "b", "a");
        List.of(1, 3).forEach(node -> cluster.setDeaf(node, true));
        assertThat(racksOfEachSegment(4)).containsOnly(1L);
    }

    @Test
    void aNodeTakesNoCopyBeforeItHasNamedItsRackAndServes() {
        start("a", "b", "a", "b", "a", "");
        List.of(1, 3, 4).forEach(cluster::stop);
        cluster.catalog.up.remove(5);
        assertThatExceptionOfType(SqlException.class).isThrownBy(() -> racksOfEachSegment(4));
        assertThat(cluster.files(5)).isEmpty();
    }

    @Test
    void aRackOfThreeThatIsDownFailsTheWrite() {
        start("a", "b", "a", "b", "a", "b");
        List.of(1, 3, 5).forEach(cluster::stop);
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> racksOfEachSegment(4))
                .withMessageContaining("one rack");
    }

    @Test
    void theOnlyNodeOfARackThatAnswersGetsEveryFile() {
        start("a", "b", "a", "b", "a", "b", "b", "b", "b", "b", "b");
        List.of(1, 3, 5, 6, 7, 8, 9).forEach(node -> cluster.setDeaf(node, true));
        assertThat(racksOfEachSegment(16)).containsOnly(2L);
    }

    @Test
    void aCopyThatRepairReplacedStaysUntilItsRackHasAnother() {
        start(StorageCluster.BEAT, "a", "b", "a", "b", "a", "b");
        racksOfEachSegment(1);
        int holder =
                replicas().stream().filter(node -> node % 2 == 1).findFirst().orElseThrow();
        List.of(1, 3, 5).forEach(cluster::stop);
        StorageCluster.await("rack a has three copies", () -> replicas().containsAll(List.of(0, 2, 4)));

        // It is back, and hears the others before they have heard of it.
        cluster.start(holder);
        cluster.catalog.up.remove(holder);
        StorageCluster.letBeatsPass(800);
        assertThat(cluster.files(holder)).hasSize(1);
    }

    private List<Integer> replicas() {
        return cluster.content("t").segments().getFirst().replicas();
    }

    private void start(String... racks) {
        start(Duration.ofHours(1), racks);
    }

    private void start(Duration beat, String... racks) {
        cluster = new StorageCluster(directory, racks.length, new StorageOptions(1 << 20, 1 << 20, beat));
        for (int node = 0; node < racks.length; node++) {
            cluster.catalog.apply(new Command.NameRack(node, racks[node]));
        }
    }

    private List<Long> racksOfEachSegment(int partitions) {
        cluster.insert(0, cluster.create("t", partitions), 0, 100);
        List<Segment> segments = cluster.content("t").segments();
        assertThat(segments).allMatch(segment -> segment.replicas().size() == 3);
        return segments.stream()
                .map(segment -> segment.replicas().stream()
                        .map(node -> cluster.catalog.state().members().get(node).rack())
                        .distinct()
                        .count())
                .toList();
    }
}
