package dev.tideline.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.BeforeTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/**
 * Keeps the nodes' logs and thread dumps of a test that fails or hangs, in target/evidence. A rare fault may not show a
 * second time. Every acceptance test has this extension, through META-INF/services.
 */
public final class Evidence implements BeforeTestExecutionCallback, AfterTestExecutionCallback {
    private static final Duration SEEMS_HUNG = Duration.ofMinutes(4);
    private static final Set<TestCluster> OPEN = ConcurrentHashMap.newKeySet();

    /** By file name. A test usually closes its cluster before its failure is known here. */
    private static final Map<String, byte[]> LOGS = new ConcurrentHashMap<>();

    private Future<?> alarm;

    static void opened(TestCluster cluster) {
        OPEN.add(cluster);
    }

    static void closing(TestCluster cluster) {
        OPEN.remove(cluster);
        readLogs(cluster);
    }

    @Override
    public void beforeTestExecution(ExtensionContext test) {
        LOGS.clear();
        alarm = ForkJoinPool.commonPool().schedule(() -> keep(test), SEEMS_HUNG.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    public void afterTestExecution(ExtensionContext test) {
        alarm.cancel(false);
        test.getExecutionException()
                .filter(failure -> !(failure instanceof TestAbortedException))
                .ifPresent(_ -> keep(test));
    }

    private static synchronized void keep(ExtensionContext test) {
        for (TestCluster cluster : OPEN) {
            for (int node : cluster.local().nodes()) {
                // A JVM prints its threads on this signal. The sleep gives it the time.
                cluster.local()
                        .process(node)
                        .ifPresent(
                                process -> Finished.run("", "sh", "-c", "kill -QUIT " + process.pid() + "; sleep 0.3"));
            }
            readLogs(cluster);
        }
        Path folder = Path.of(
                "target/evidence",
                test.getRequiredTestClass().getSimpleName() + "."
                        + test.getRequiredTestMethod().getName());
        try {
            for (var log : LOGS.entrySet()) {
                Files.write(Files.createDirectories(folder).resolve(log.getKey()), log.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void readLogs(TestCluster cluster) {
        for (int node : cluster.local().nodes()) {
            Path log = cluster.local().log(node);
            try {
                LOGS.put(cluster.directory().getFileName() + "-" + log.getFileName(), Files.readAllBytes(log));
            } catch (IOException neverStarted) {
                // Then there is nothing to keep.
            }
        }
    }
}
