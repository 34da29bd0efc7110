package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.SharedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportSyncTest extends SharedCluster {
    /** No test can cut the power, so Java's flight recorder tells what was synced, and under which name. */
    @Test
    void theRowsReachTheDiskBeforeTheFileIsNamedAndThenItsNameDoes(@TempDir Path folder) throws IOException {
        Path recording = folder.resolve("syncs.jfr");
        Finished export = Finished.run(
                "",
                "env",
                "JAVA_TOOL_OPTIONS=-XX:StartFlightRecording:+jdk.FileForce#threshold=0ms,filename=" + recording,
                "../../tideline",
                "export",
                "--url",
                CLUSTER.url(0),
                "SELECT 1",
                folder.resolve("one.csv").toString());
        assertThat(export.exitCode()).as(export.errors()).isZero();
        assertThat(RecordingFile.readAllEvents(recording).stream()
                        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(event -> event.getString("path")))
                .satisfiesExactly(
                        first -> assertThat(first).endsWith(".partial"),
                        second -> assertThat(second).isEqualTo(folder.toString()));
    }
}
