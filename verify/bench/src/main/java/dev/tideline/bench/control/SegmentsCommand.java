package dev.tideline.bench.control;

import dev.tideline.bench.report.ReportTable;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "segments",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Fills a seven-node catalog with the records of a huge table, and measures memory, commits, planning and restarts.")
public final class SegmentsCommand implements Callable<Integer> {
    private static final int NODES = 7;
    private static final int VOTER = 1;
    private static final int GATEWAY = 5;
    private static final int WORKER = 6;

    @Option(names = "--segments")
    private int segments = 360_000;

    @Option(names = "--port", description = "The first of seven.")
    private int port = 14_000;

    @Override
    public Integer call() throws IOException {
        try (Fleet fleet = new Fleet(NODES, NODES, port, "-Xmx1g", "-XX:+UseSerialGC")) {
            fleet.askAll("start", 0);
            printHeaps("Empty", fleet);
            long startNanos = System.nanoTime();
            long filled = fleet.ask(GATEWAY, "fill", segments)[0];
            System.out.printf("Committed %,d segments, 800 at a time, in %.1f s.%n", filled, secondsSince(startNanos));
            printHeaps("Full", fleet);

            ReportTable plans = new ReportTable(
                    "query", "median planning ms", "of the processor", "segments left", "the first time");
            for (int query = 0; query < HugeTable.QUERIES.size(); query++) {
                long[] answer = fleet.ask(GATEWAY, "plan", query);
                plans.add(
                        HugeTable.QUERIES.get(query),
                        answer[0] / 1000.0,
                        answer[1] / 1000.0,
                        answer[2],
                        answer[3] / 1000.0);
            }
            System.out.print(plans);
            printHealth("at first", fleet);
            printHealth("again", fleet);
            restart(fleet, "a voter", VOTER);
            for (int each : new int[] {1, 8, Members.PARTITIONS}) {
                long[] answer = fleet.ask(GATEWAY, "commit", each);
                System.out.printf(
                        "Eight writers, %d segments a write: %d writes a second, median %d ms, longest %d ms.%n",
                        each, answer[0], answer[1] / 1000, answer[2] / 1000);
            }
            fleet.logged(VOTER).stream()
                    .filter(line -> line.contains("Saved a snapshot"))
                    .forEach(System.out::println);
            printHeaps("After those", fleet);
            restart(fleet, "a worker", WORKER);
            restart(fleet, "a voter", VOTER);
            restart(fleet, "all seven", 0, 1, 2, 3, 4, 5, 6);
            printHeaps("After restarting", fleet);
        }
        return 0;
    }

    private static void restart(Fleet fleet, String who, int... nodes) throws IOException {
        long startNanos = System.nanoTime();
        for (int node : nodes) {
            fleet.launch(node);
        }
        if (nodes.length == 1) {
            fleet.ask(nodes[0], "start", 0);
        } else {
            fleet.askAll("start", 0);
        }
        System.out.printf("Killing and restarting %s: ready in %.1f s.%n", who, secondsSince(startNanos));
    }

    private static void printHealth(String when, Fleet fleet) throws IOException {
        long startNanos = System.nanoTime();
        fleet.ask(GATEWAY, "health", 0);
        System.out.printf("What is left to repair or compact, %s: %.2f s.%n", when, secondsSince(startNanos));
    }

    private static void printHeaps(String when, Fleet fleet) throws IOException {
        long[] bytes = fleet.askAll("heap", 0);
        System.out.printf(
                "%s, live heap in MB: voter %d, gateway %d, worker %d.%n",
                when, bytes[VOTER] / 1_000_000, bytes[GATEWAY] / 1_000_000, bytes[WORKER] / 1_000_000);
    }

    private static double secondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
