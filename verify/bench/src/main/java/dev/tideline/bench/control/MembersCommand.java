package dev.tideline.bench.control;

import dev.tideline.bench.report.ReportTable;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "members",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Runs the catalog and storage of many nodes on this machine, and counts the busiest node's traffic"
                        + " while they start, idle, all load at once, and repair two power failures.")
public final class MembersCommand implements Callable<Integer> {
    private static final int MEMBERS_PER_PROCESS = 100;
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    private interface Phase {
        void run() throws Exception;
    }

    @Option(names = "--nodes")
    private int nodes = 200;

    @Option(names = "--port", description = "The first of as many ports as there are nodes.")
    private int port = 14_000;

    private final ReportTable table = new ReportTable(
            "phase", "seconds", "messages: median", "most", "KB: median", "most", "connections: median", "most");
    private Fleet fleet;

    @Override
    public Integer call() throws Exception {
        try (Fleet running = new Fleet(
                nodes,
                1 + Math.ceilDiv(nodes, MEMBERS_PER_PROCESS),
                port,
                "-Xmx900m",
                "-Xss256k",
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=4")) {
            fleet = running;
            long startNanos = System.nanoTime();
            fleet.askAll("start", 0);
            await("down", count -> count == 0);
            report("start, until all see all", startNanos, new long[nodes], new long[nodes]);
            Thread.sleep(3000);
            measure("idle", () -> Thread.sleep(10_000));
            fleet.ask(0, "create", 0);
            measure("all load, until all see it", () -> {
                fleet.askAll("load", 0);
                await("rows", rows -> rows == (long) nodes * Members.ROWS_PER_LOAD);
            });
            System.out.printf(
                    "After the load: %s segments, to move and under-replicated; %d nodes thought down.%n",
                    Arrays.toString(fleet.ask(0, "health", 0)),
                    Arrays.stream(fleet.askAll("down", 0)).max().orElseThrow());
            // Neighbours in one cell, which share segments. In a large cluster both have children in the tree.
            fleet.askAll("unplug", 8);
            fleet.askAll("unplug", 9);
            measure("two lose power, until all know", () -> await("down", count -> count == 2));
            measure("then, until three copies", () -> {
                while (fleet.ask(0, "health", 0)[2] > 0) {
                    Thread.sleep(500);
                }
            });
            measure("all load again, without those two", () -> {
                fleet.askAll("load", 0);
                await("rows", rows -> rows == (2L * nodes - 2) * Members.ROWS_PER_LOAD);
            });
        } finally {
            System.out.print(table);
        }
        return 0;
    }

    private void await(String order, LongPredicate done) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (long[] answers; !Arrays.stream(answers = fleet.askAll(order, 0)).allMatch(done); Thread.sleep(200)) {
            if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                throw new IOException("Gave up waiting for " + order + ": "
                        + Arrays.stream(answers).summaryStatistics());
            }
        }
    }

    private void measure(String name, Phase phase) throws Exception {
        long[] messages = fleet.askAll("messages", 0);
        long[] bytes = fleet.askAll("bytes", 0);
        long startNanos = System.nanoTime();
        phase.run();
        report(name, startNanos, messages, bytes);
    }

    private void report(String name, long startNanos, long[] messagesBefore, long[] bytesBefore) throws IOException {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long[] messages = sortedSince("messages", messagesBefore);
        long[] bytes = sortedSince("bytes", bytesBefore);
        long[] connections = sortedSince("connections", new long[nodes]);
        int median = messages.length / 2;
        int most = messages.length - 1;
        table.add(
                name,
                seconds,
                messages[median],
                messages[most],
                bytes[median] / 1000,
                bytes[most] / 1000,
                connections[median],
                connections[most]);
        System.out.printf("%s: %.1f s%n", name, seconds);
    }

    private long[] sortedSince(String order, long[] before) throws IOException {
        long[] now = fleet.askAll(order, 0);
        return IntStream.range(0, now.length)
                .mapToLong(node -> now[node] - before[node])
                .sorted()
                .toArray();
    }
}
