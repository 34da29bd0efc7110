package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Killing a process loses nothing that it wrote, synced or not. So this test has the JDK record each node's syncs. */
class SyncTest {
    private static final int NODES = 5;

    @Test
    void eachCopyIsSyncedAndThenItsNameAndSoIsTheCommit(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start(NODES)) {
            cluster.execute(0, "CREATE TABLE t (k INTEGER) PARTITION BY HASH (k) PARTITIONS 8");
            for (int node = 0; node < NODES; node++) {
                jcmd(cluster, node, "JFR.start name=syncs settings=none +jdk.FileForce#enabled=true");
            }
            cluster.execute(1, "INSERT INTO t SELECT n FROM generate_series(1, 1000) n");
            List<String> copies = cluster.query(2, "SELECT segment, node FROM system.replicas");
            List<List<String>> synced = new ArrayList<>();
            for (int node = 0; node < NODES; node++) {
                synced.add(syncedBy(cluster, node, folder.resolve(node + ".jfr")));
            }

            assertThat(copies).hasSizeGreaterThanOrEqualTo(8 * 3);
            for (String copy : copies) {
                String[] values = copy.split("\\|");
                String partial = "%x-".formatted(Long.parseLong(values[0]));
                assertThat(synced.get(Integer.parseInt(values[1])).stream()
                                .dropWhile(name -> !name.startsWith(partial)))
                        .as("what was synced from the copy %s on", copy)
                        .contains("segments");
            }
            assertThat(synced)
                    .filteredOn(names -> names.stream().anyMatch(name -> name.startsWith("log_inprogress")))
                    .hasSizeGreaterThanOrEqualTo(3);
        }
    }

    /** The names of the files and folders, in order. */
    private static List<String> syncedBy(TestCluster cluster, int node, Path recording) throws IOException {
        jcmd(cluster, node, "JFR.stop name=syncs filename=" + recording);
        return RecordingFile.readAllEvents(recording).stream()
                .filter(event -> event.hasField("path") && event.getString("path") != null)
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> new File(event.getString("path")).getName())
                .toList();
    }

    private static void jcmd(TestCluster cluster, int node, String command) {
        Finished finished = Finished.run(
                "",
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                "-J-Dsun.tools.attach.attachTimeout=120000",
                "" + cluster.local().process(node).orElseThrow().pid(),
                command);
        assertThat(finished.exitCode())
                .as(finished.output() + finished.errors())
                .isZero();
    }
}
