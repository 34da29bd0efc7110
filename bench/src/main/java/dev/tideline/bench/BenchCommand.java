package dev.tideline.bench;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.run.Clients;
import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Report;
import dev.tideline.bench.run.Saboteur;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.workload.Freight;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Runs the freight mix with fresh parameters, and checks every answer. The last line is the geometric"
                        + " mean, over the kinds of query, of the p99 milliseconds to the final answer in the last condition.")
final class BenchCommand implements Callable<Integer> {
    @Mixin
    private Venue venue = new Venue("2g");

    @Option(names = "--rows", description = "Rows in each event table.")
    private long rows = 10_000_000;

    @Option(names = "--seed", description = "For the data.")
    private long seed = 1;

    @Option(names = "--query-seed", description = "For the parameters and the victims; by default, a fresh one.")
    private long querySeed = System.currentTimeMillis();

    @Option(
            names = "--conditions",
            split = ",",
            defaultValue = "healthy,slow+failing",
            description =
                    "Each is one run, and joins any of healthy, slow, moving, kill, leader, gateway, failing, barriers and unhedged with +.")
    private List<String> conditions;

    @Option(names = "--victims", description = "How many nodes are slow, or killed.")
    private int victims = 1;

    @Option(names = "--failure-rate", description = "The share of tasks that fail under `failing`.")
    private double failureRate = 0.01;

    @Option(names = "--clients")
    private int clientCount = 1;

    @Option(names = "--per-kind", description = "Queries of each kind in each run.")
    private int perKind = 100;

    @Option(names = "--warm-up", description = "Untimed queries before the first run.")
    private int warmUp = 200;

    @Option(names = "--only", split = ",", description = "Just these queries.")
    private List<String> only;

    @Option(
            names = "--load-slice",
            paramLabel = "K/N",
            description = "Only generate and load part K (from 0) of N, as one of N machines.")
    private String slice;

    @Override
    public Integer call() throws Exception {
        Workload workload = only == null
                ? Freight.workload(rows, seed)
                : Freight.workload(rows, seed).only(only);
        try (var _ = venue.open()) {
            Loading loading = new Loading(workload, venue.urls());
            loading.createTables();
            if (slice != null) {
                loading.load(Integer.parseInt(slice.split("/")[0]), Integer.parseInt(slice.split("/")[1]));
                return 0;
            }
            prepare(loading);
            try (Reference reference = new Reference(
                    workload, venue.directory().resolve("reference-%d-%d.duckdb".formatted(rows, seed)))) {
                return measure(workload, loading, reference);
            }
        }
    }

    private void prepare(Loading loading) throws Exception {
        long start = System.nanoTime();
        if (!loading.isLoaded()) {
            loading.load(0, 1);
            double seconds = (System.nanoTime() - start) / 1e9;
            long loaded = loading.workload().tables().stream()
                    .mapToLong(GeneratedTable::rows)
                    .sum();
            System.out.printf(
                    "Loaded %,d rows in %.1f s: %,.0f rows a second for each node.%n",
                    loaded, seconds, loaded / seconds / venue.urls().size());
        }
        loading.settle();
        System.out.printf(
                "Storage settled after %.1f s. Query seed %d.%n", (System.nanoTime() - start) / 1e9, querySeed);
    }

    private int measure(Workload workload, Loading loading, Reference reference) throws Exception {
        Random random = new Random(querySeed);
        // Gateways are taken from the far end, so that the catalog's voters can be victims.
        int nodes = venue.urls().size();
        List<Integer> gateways = IntStream.range(0, Math.min(clientCount, (nodes + 1) / 2))
                .mapToObj(index -> nodes - 1 - index)
                .toList();
        Clients clients = new Clients(
                clientCount, gateways.stream().map(venue.urls()::get).toList());
        long wrong = countWrong(
                clients.run(
                        workload.drawMix(warmUp, random),
                        Condition.parse("healthy").settings(0)),
                reference);
        double tail = 0;
        for (Condition condition : conditions.stream().map(Condition::parse).toList()) {
            List<Template.Instance> queries = workload.drawEachKind(perKind, random);
            int leader = (int) loading.number("SELECT node FROM system.nodes WHERE leader");
            List<Timing> timings;
            double seconds;
            try (var _ = venue.impose(
                    condition, cluster -> new Saboteur(cluster, gateways, victims, random).impose(condition, leader))) {
                long start = System.nanoTime();
                timings = clients.run(queries, condition.settings(failureRate));
                seconds = (System.nanoTime() - start) / 1e9;
            }
            Report report = new Report(timings);
            System.out.printf("%n== %s%n", condition.name());
            report.print(System.out);
            wrong += countWrong(timings, reference);
            tail = report.tail();
            System.out.printf(
                    "%s: %.1f queries a second; typical %.1f ms; tail %.1f ms; %d wrong answers so far%n",
                    condition.name(), timings.size() / seconds, report.typical(), tail, wrong);
        }
        System.out.println(wrong == 0 ? "%.1f".formatted(tail) : "WRONG ANSWERS");
        return wrong == 0 ? 0 : 1;
    }

    private static long countWrong(List<Timing> timings, Reference reference) {
        List<Timing> wrong = timings.parallelStream()
                .filter(timing ->
                        !timing.digest().matches(reference.answer(timing.query().sql())))
                .toList();
        wrong.stream()
                .limit(5)
                .forEach(timing -> System.out.printf(
                        "WRONG: %d rows where DuckDB has %d: %s%n",
                        timing.digest().rows(),
                        reference.answer(timing.query().sql()).rows(),
                        timing.query().sql()));
        return wrong.size();
    }
}
