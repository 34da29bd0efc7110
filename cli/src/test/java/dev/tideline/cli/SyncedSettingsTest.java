package dev.tideline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code up} writes outlives a power cut. The JVM's own recorder tells what was synced. */
class SyncedSettingsTest {
    @Test
    void everyFileIsSyncedAndThenItsName(@TempDir Path temporary) throws IOException {
        Path root = temporary.toRealPath();
        Path folder = root.resolve("cluster");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            LocalCluster.create(folder, new LocalCluster.Settings(5, 1, "512m", 1, LocalCluster.NOT_PINNED))
                    .inRacks(List.of("a", "b"))
                    .addDisks(List.of(root.resolve("disk")))
                    .secure()
                    .retire(4);
            recording.dump(root.resolve("recording"));
        }
        List<Path> synced = RecordingFile.readAllEvents(root.resolve("recording")).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path").replaceFirst("draft-([^/]+)-\\d+$", "$1")))
                .toList();

        assertThat(synced).contains(root);
        try (Stream<Path> files = Files.list(folder)) {
            assertThat(files).hasSize(7).allSatisfy(file -> assertThat(synced).containsSequence(file, folder));
        }
    }

    @Test
    void aFileThatAnEarlierReleaseLeftEmptyIsNamed(@TempDir Path folder) throws IOException {
        Files.createFile(folder.resolve("cluster.properties"));

        assertThatThrownBy(() -> LocalCluster.open(folder)).hasMessageContaining("cluster.properties is damaged");
    }
}
