package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static dev.tideline.storage.StorageCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of an open block when its gateway is out of reach for over five minutes, which here pass in a second or two. */
class SilentGatewayTest {
    private static final int GATEWAY = 5;
    private static final int OTHER = 6;
    private static final Duration QUICK_BEAT = Duration.ofMillis(2);

    @TempDir
    Path directory;

    private StorageCluster cluster;
    private WriteSet block;
    private long upload;

    @AfterEach
    void stop() {
        block.close();
        cluster.close();
    }

    @Test
    void aPausedGatewayKeepsItsBlockWhereADeadOneDoesNot() {
        start(QUICK_BEAT);
        openABlock();
        long ofTheDead = cluster.node(OTHER).begin().openUpload();
        pauseTheGateway();
        cluster.stop(OTHER);
        await("the dead one's block is ended", () -> cluster.catalog.state().hasEnded(ofTheDead));
        letBeatsPass(10);

        assertTheGatewayWakesAndCommits();
    }

    /** At this beat, five minutes are a minute. */
    @Test
    void aDrainedGatewayKeepsItsBlockThroughAShortPause() {
        start(Duration.ofMillis(100));
        cluster.catalog.apply(new Command.Drain(GATEWAY)).orThrow();
        awaitDrained(GATEWAY);
        openABlock();
        pauseTheGateway();
        letBeatsPass(100);

        assertTheGatewayWakesAndCommits();
    }

    @Test
    void aDrainGoesOnWithoutTheBlockAndDoesNotEndIt() {
        start(QUICK_BEAT);
        openABlock();
        pauseTheGateway();
        assertThat(cluster.files(OTHER)).isNotEmpty();
        cluster.catalog.apply(new Command.Drain(OTHER)).orThrow();
        awaitDrained(OTHER);

        assertTheGatewayWakesAndCommitsNothingTo(OTHER);
    }

    @Test
    void norDoesItKeepTheRoomThatADiskNeeds() throws IOException {
        start(QUICK_BEAT);
        openABlock();
        pauseTheGateway();
        Path large = IntStream.range(1, GATEWAY)
                .boxed()
                .flatMap(node -> cluster.files(node).stream())
                .findFirst()
                .orElseThrow();

        cluster.keepHugeUntilDeleted(large);

        assertThat(cluster.catalog.state().hasEnded(upload)).isTrue();
    }

    /** As the acceptance tests' mark for a known issue: skipped while the block is lost, and failing once it is kept. */
    @Test
    void aGatewayWhoseFirewallRejectsTheOthersShouldKeepItsBlock() {
        start(QUICK_BEAT);
        openABlock();
        cluster.reject(GATEWAY);
        await(
                "the block is ended. If it no longer is, make this an ordinary test, and remove its line in the README",
                () -> cluster.catalog.state().hasEnded(upload));
        abort("Known issue paused-gateway-loses-its-snapshot: the block of a gateway that still runs was ended");
    }

    /** A known issue too. To the others, a machine that is switched off is the paused gateway of the first test. */
    @Test
    void theFilesOfAMachineThatIsSwitchedOffShouldGoWithinSevenMinutes() {
        start(QUICK_BEAT);
        openABlock();
        long ofTheDead = cluster.node(OTHER).begin().openUpload();
        pauseTheGateway();
        cluster.stop(OTHER);
        await("five minutes have passed", () -> cluster.catalog.state().hasEnded(ofTheDead));
        letBeatsPass(25);

        assertThat(cluster.catalog.state().hasEnded(upload))
                .as("The block is ended. Make this an ordinary test, and remove its line in the README")
                .isFalse();
        abort("Known issue silent-machine-keeps-files: the files of a machine that never answers again are kept");
    }

    /** At this beat, five minutes are a minute. */
    @Test
    void aDrainingGatewayThatPausesKeepsItsBlock() {
        start(Duration.ofMillis(100));
        openABlock();
        cluster.catalog.apply(new Command.Drain(GATEWAY)).orThrow();
        pauseTheGateway();
        awaitDrained(GATEWAY);

        assertTheGatewayWakesAndCommitsNothingTo(GATEWAY);
    }

    private void start(Duration beat) {
        cluster = new StorageCluster(directory, 7, new StorageOptions(1 << 20, 1 << 20, beat));
        cluster.create("t", 8);
    }

    private void openABlock() {
        block = cluster.node(GATEWAY).begin();
        block.write(cluster.content("t")).add(rows(0, 100));
        block.mark();
        upload = block.openUpload();
    }

    private void pauseTheGateway() {
        cluster.setDeaf(GATEWAY, true);
        cluster.catalog.up.remove(GATEWAY);
    }

    private void assertTheGatewayWakesAndCommits() {
        cluster.setDeaf(GATEWAY, false);
        cluster.catalog.up.add(GATEWAY);
        block.commit().orThrow();
        assertThat(cluster.read("t")).isEqualTo(ids(0, 100));
    }

    private void assertTheGatewayWakesAndCommitsNothingTo(int drained) {
        // Upkeep would soon move such copies away.
        cluster.catalog.interceptor =
                (_, command) -> command instanceof Command.ChangeReplicas ? new Outcome.NotSaved("held back") : null;
        assertTheGatewayWakesAndCommits();
        assertThat(cluster.content("t").segments())
                .allSatisfy(segment -> assertThat(segment.replicas())
                        .hasSizeGreaterThanOrEqualTo(3)
                        .doesNotContain(drained));
    }

    private void awaitDrained(int node) {
        await(
                "the drain has ended",
                () -> cluster.catalog.state().members().get(node).duty() == Member.Duty.DRAINED);
    }
}
