package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Heap;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker that a task's full heap halts says so first, or the gateway would give the task to the next replica. */
class HaltedWorkerTest {
    @Test
    void itFailsTheQueryAsItHalts(@TempDir Path folder) throws IOException, InterruptedException {
        assertThat(run(folder, "fill", 3)).contains("Told the gateway: RESOURCE_LIMIT");
    }

    @Test
    void aDecisionThatAsksForTooMuchAtOnceFailsOnlyItsQuery(@TempDir Path folder)
            throws IOException, InterruptedException {
        assertThat(run(folder, "decide", 0)).contains("Aborted: A node ran short of memory");
    }

    private static String run(Path folder, String story, int exitCode) throws IOException, InterruptedException {
        Path output = folder.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx96m",
                        "-XX:+UseSerialGC",
                        "--add-modules=jdk.incubator.vector",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HaltedWorkerTest.class.getName(),
                        story)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
        } finally {
            process.destroyForcibly();
        }

        assertThat(process.exitValue()).isEqualTo(exitCode);
        return Files.readString(output);
    }

    /** A simulated cluster, in a process that halts as a node's does. */
    public static void main(String[] arguments) {
        Heap.guard();
        if (arguments[0].equals("decide")) {
            new Outbox(null, null, (_, error) -> System.out.println("Aborted: " + error.getMessage()))
                    .decide(null, () -> System.out.println(new byte[1 << 30].length));
            return;
        }
        Trial trial = new Trial().table("t", 100, 1).on(Trial.BROADCAST);
        trial.cluster.nodes().forEach(node -> node.loseSegments(_ -> fillHeap()));
        trial.cluster.dropMessages((_, _, message) -> {
            if (message instanceof Message.Failed failed) {
                System.out.println("Told the gateway: " + failed.state().name());
            }
            return false;
        });
        trial.run("SELECT sum(x) FROM t");
    }

    private static boolean fillHeap() {
        Object[] chain = {};
        while (true) {
            chain = new Object[] {chain, new byte[4096]};
        }
    }
}
