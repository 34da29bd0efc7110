package dev.tideline.bench.kernels;

import static java.util.Objects.requireNonNull;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.peers.Peer;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.client.StreamingClient;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "kernels",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = {
            "Times single loops and whole queries beside DuckDB, and checks every answer. The last line is the"
                    + " geometric mean of our processor time over DuckDB's."
        })
public final class KernelsCommand implements Callable<Integer> {
    /** In milliseconds. */
    private record Cost(double wall, double processor) {}

    /** {@code firstRun} is our time for the query when the nodes had not yet seen it. */
    private record Row(Template query, Cost ours, Cost theirs, double firstRun) {
        boolean isOverLimit() {
            return ours.wall > 2 * theirs.wall + 5;
        }
    }

    @Mixin
    private Venue venue = new Venue("2g");

    @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}. Parameters are drawn once, from the seed.")
    private WorkloadName schema = WorkloadName.KERNELS;

    @Option(names = "--rows", description = "Rows in the largest table.")
    private long rows = 10_000_000;

    @Option(names = "--seed", description = "For the data.")
    private long seed = 1;

    @Option(names = "--only", description = "A regular expression for the names or kinds of the queries to run.")
    private String only = ".*";

    @Option(names = "--warm-up", description = "Untimed runs of each query.")
    private int warmUp = 5;

    @Option(names = "--repeats", description = "Timed runs of each query, whose median is shown.")
    private int repeats = 5;

    @Option(names = "--settings", description = "Statements for the connection to run first.")
    private String settings = "SET tideline.reuse = off";

    @Override
    public Integer call() throws Exception {
        Workload whole = schema.workload(rows, seed);
        Workload workload = whole.only(
                (Template query) -> query.name().matches(only) || query.kind().matches(only));
        try (var _ = venue.open();
                Reference reference = new Reference(
                        workload,
                        venue.directory()
                                .resolve("reference-%s-%d-%d.duckdb"
                                        .formatted(schema, rows, seed)
                                        .toLowerCase(Locale.ROOT)))) {
            Runner runner = new Runner(venue, reference, new Runner.Severity(0, 0), new Random(seed));
            runner.prepare(workload);
            List<Template.Instance> queries = workload.drawRounds(1, new Random(seed));
            List<Timing> timings = new ArrayList<>();
            Map<Template.Instance, Cost> ours = timeOurs(queries, timings);
            runner.check("kernels", new Timings(timings));
            Map<Template.Instance, Cost> theirs = timeDuckDb(queries, reference);
            List<Row> table = queries.stream()
                    .map(query -> new Row(
                            query.template(),
                            requireNonNull(ours.get(query)),
                            requireNonNull(theirs.get(query)),
                            timings.get(queries.indexOf(query)).toFinal()))
                    .toList();
            print(table);
            System.out.println(
                    runner.wrong() == 0
                            ? "%.2f".formatted(mean(table, row -> row.ours.processor / row.theirs.processor))
                            : "WRONG ANSWERS");
            return runner.wrong() == 0 ? 0 : 1;
        }
    }

    private Map<Template.Instance, Cost> timeOurs(List<Template.Instance> queries, List<Timing> timings)
            throws Exception {
        try (var _ = venue.clientCpus().occupy();
                StreamingClient client = new StreamingClient(venue.urls().getLast())) {
            client.run(settings);
            return medians(queries, warmUp, venue.processes(), query -> timings.add(Timing.of(query, client::run)));
        }
    }

    private Map<Template.Instance, Cost> timeDuckDb(List<Template.Instance> queries, Reference reference)
            throws Exception {
        reference.execute("SET threads = "
                + Math.min(venue.cores(), venue.nodeCpus().numbers().size()));
        try (var _ = venue.nodeCpus().occupy();
                Connection connection = reference.connect()) {
            // Checking the answers has warmed it up.
            return medians(
                    queries,
                    0,
                    List.of(ProcessHandle.current()),
                    query -> Peer.over(connection).countRows(query.sql()));
        }
    }

    private interface Engine {
        void run(Template.Instance query) throws Exception;
    }

    /** The queries take turns, so that none runs on code that was compiled for it alone. */
    private Map<Template.Instance, Cost> medians(
            List<Template.Instance> queries, int untimed, List<ProcessHandle> processes, Engine engine)
            throws Exception {
        Map<Template.Instance, List<Cost>> costs = new LinkedHashMap<>();
        for (int round = -untimed; round < repeats; round++) {
            for (Template.Instance query : queries) {
                ProcessorClock clock = new ProcessorClock(processes);
                long start = System.nanoTime();
                engine.run(query);
                Cost cost = new Cost((System.nanoTime() - start) / 1e6, clock.millis());
                if (round >= 0) {
                    costs.computeIfAbsent(query, _ -> new ArrayList<>()).add(cost);
                }
            }
        }
        return costs.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        runs -> new Cost(
                                median(runs.getValue(), Cost::wall), median(runs.getValue(), Cost::processor))));
    }

    private static double median(List<Cost> runs, ToDoubleFunction<Cost> figure) {
        return runs.stream().mapToDouble(figure).sorted().toArray()[(runs.size() - 1) / 2];
    }

    private static void print(List<Row> table) {
        System.out.printf("%-18s%23s |%23s |%10s%n", "ms", "wall DuckDB ratio", "processor DuckDB ratio", "first run");
        table.forEach(row -> printMeans(row.query.name(), List.of(row)));
        Map<String, List<Row>> kinds = table.stream()
                .collect(Collectors.groupingBy(
                        row -> "kind: " + row.query.kind(), LinkedHashMap::new, Collectors.toList()));
        kinds.values().removeIf(some -> some.size() == 1);
        kinds.put("all", table);
        kinds.forEach(KernelsCommand::printMeans);
        System.out.printf(
                "Above twice DuckDB's time + 5 ms: %s%nFirst runs over later ones: %.2f%n",
                table.stream()
                        .filter(Row::isOverLimit)
                        .map(row -> row.query.name())
                        .toList(),
                mean(table, row -> row.firstRun / row.ours.wall));
    }

    private static void printMeans(String label, List<Row> rows) {
        System.out.printf(
                "%-18s%8.1f %7.1f%7.2f |%9.0f%7.0f%7.2f   |%10.1f%n",
                label,
                mean(rows, row -> row.ours.wall),
                mean(rows, row -> row.theirs.wall),
                mean(rows, row -> row.ours.wall / row.theirs.wall),
                mean(rows, row -> row.ours.processor),
                mean(rows, row -> row.theirs.processor),
                mean(rows, row -> row.ours.processor / row.theirs.processor),
                mean(rows, Row::firstRun));
    }

    /** Geometric. */
    private static double mean(List<Row> rows, ToDoubleFunction<Row> figure) {
        return Math.exp(
                rows.stream().mapToDouble(figure).map(Math::log).average().orElseThrow());
    }
}
