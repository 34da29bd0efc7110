package dev.tideline.bench;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.control.MembersCommand;
import dev.tideline.bench.control.SegmentsCommand;
import dev.tideline.bench.day.DayCommand;
import dev.tideline.bench.gateway.GatewayCommand;
import dev.tideline.bench.kernels.KernelsCommand;
import dev.tideline.bench.kernels.PlansCommand;
import dev.tideline.bench.kernels.ResultsCommand;
import dev.tideline.bench.lake.LakeCommand;
import dev.tideline.bench.large.LargeCommand;
import dev.tideline.bench.report.Scorecard;
import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.TimedRun;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.streams.StreamsCommand;
import dev.tideline.bench.targets.EveryQuery;
import dev.tideline.bench.targets.Section;
import dev.tideline.bench.targets.Study;
import dev.tideline.bench.upserts.UpsertsCommand;
import dev.tideline.bench.where.WhereCommand;
import dev.tideline.bench.workload.Freight;
import dev.tideline.bench.workload.Shop;
import dev.tideline.bench.workload.Tpch;
import dev.tideline.bench.workload.Workload;
import dev.tideline.bench.workload.tpcds.Tpcds;
import dev.tideline.cli.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        subcommands = {
            DayCommand.class,
            WhereCommand.class,
            GatewayCommand.class,
            KernelsCommand.class,
            ResultsCommand.class,
            LakeCommand.class,
            LargeCommand.class,
            MembersCommand.class,
            PlansCommand.class,
            SegmentsCommand.class,
            StreamsCommand.class,
            UpsertsCommand.class
        },
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = {
            "Runs a mix of queries with fresh parameters, and checks every answer. The last line is the geometric"
                    + " mean, over the kinds of query, of the p99 milliseconds to the final answer in the last condition.",
            "With --targets it measures the whole table of targets, by default with 100 million rows, 16 pinned nodes"
                    + " and 500 queries of each kind. The last line is then the number of targets missed."
        })
final class BenchCommand implements Callable<Integer> {
    private enum Schema {
        FREIGHT,
        SHOP,
        TPCH,
        TPCDS
    }

    @Mixin
    private Venue venue = new Venue("2g");

    @Option(
            names = "--workload",
            description =
                    "freight; shop: text keys, many groups and large joins; tpch, at a scale factor of one for each six million rows;"
                            + " or tpcds, at one for each 2,880,000, whose last line is how many of its 99 queries were right.")
    private Schema schema = Schema.FREIGHT;

    @Option(names = "--rows", description = "Rows in each of the largest tables.")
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

    @Option(
            names = "--delete-percent",
            description =
                    "For freight: first deletes this share of the events and readings, scattered. The data cannot be used again.")
    private int deletePercent;

    @Option(names = "--clients")
    private int clientCount = 1;

    @Option(names = "--per-kind", description = "Queries of each kind in each run.")
    private int perKind = 100;

    @Option(names = "--rounds", description = "For tpcds, in place of --per-kind: how often each query is in each run.")
    private int rounds = 1;

    @Option(names = "--warm-up", description = "Untimed queries before the first run.")
    private int warmUp = 200;

    @Option(names = "--only", split = ",", description = "Just these queries.")
    private List<String> only;

    @Option(
            names = "--load-slice",
            paramLabel = "K/N",
            description = "Only generate and load part K (from 0) of N, as one of N machines.")
    private String slice;

    /**
     * Says which targets are met, where a plain run gives one number. Off because all of it wants more than 16 cores
     * and about 90 GB, and once took 26 minutes (verify/bench/README.md, docs/evidence/benchmarks.md). Use it before publishing
     * figures. It has no gain to measure. journal/decisions/project/the-main-job.md explains the targets.
     */
    @Option(
            names = "--targets",
            arity = "0..1",
            split = ",",
            paramLabel = "PART",
            description = "Measure the targets: all, or only some of ${COMPLETION-CANDIDATES}.")
    private List<Section> sections;

    @Option(
            names = "--secondary-per-kind",
            description = "With --targets: as --per-kind, for the lesser conditions. The default is a fifth of that.")
    private Integer secondaryPerKind;

    @Option(
            names = "--peer-seconds",
            description =
                    "With --targets: the time limit on each run of a peer. Clusters warm up for three times as long.")
    private int peerSeconds = 35;

    @Option(names = "--out", description = "Where to save the timings, and with --targets the tables and plots.")
    private Path out = Path.of(System.getProperty("tideline.root", "."), "target", "benchmarks");

    /** The set-up for which the targets are stated. */
    static Map<String, String> defaultsForTargets() {
        List<Integer> cpus = Cpus.ALL.numbers();
        int pin = cpus.size() >= 16 && cpus.get(15) == cpus.getFirst() + 15 ? cpus.getFirst() : LocalCluster.NOT_PINNED;
        return Map.of(
                "--rows", "100000000", "--nodes", "16", "--pin", "" + pin, "--per-kind", "500", "--warm-up", "1000");
    }

    @Override
    public Integer call() throws Exception {
        Workload whole = switch (schema) {
            case FREIGHT -> Freight.workload(rows, seed);
            case SHOP -> Shop.workload(rows, seed);
            case TPCH -> Tpch.workload(rows);
            case TPCDS -> Tpcds.workload(rows);
        };
        Workload workload = only == null ? whole : whole.only(only);
        try (var _ = venue.open()) {
            if (slice != null) {
                Loading loading = new Loading(workload, venue.urls());
                loading.createTables();
                loading.load(Integer.parseInt(slice.split("/")[0]), Integer.parseInt(slice.split("/")[1]));
                return 0;
            }
            System.out.printf("Query seed %d.%n", querySeed);
            Files.createDirectories(out);
            String name = "reference-%s-%d-%d".formatted(schema, rows, seed).toLowerCase(Locale.ROOT);
            Path answers = venue.directory().resolve("%s-%d.answers".formatted(name, deletePercent));
            try (Reference reference = new Reference(workload, venue.directory().resolve(name + ".duckdb"));
                    var _ = reference.keepAnswersIn(answers)) {
                Random random = new Random(querySeed);
                Runner runner = new Runner(venue, reference, new Runner.Severity(victims, failureRate), random);
                runner.prepare(workload);
                if (deletePercent > 0) {
                    runner.change(Freight.scatteredDeletes(deletePercent));
                }
                int secondary = secondaryPerKind == null ? Math.max(1, perKind / 5) : secondaryPerKind;
                Study.Effort effort = new Study.Effort(warmUp, perKind, secondary, Duration.ofSeconds(peerSeconds));
                Study study = new Study(workload, effort, venue, runner, reference, random, new Scorecard(out));
                String figure;
                if (sections != null) {
                    figure = "" + Section.measure(sections, study);
                } else if (schema == Schema.TPCDS) {
                    figure = "" + new EveryQuery(study, clientCount).measure(conditions, rounds);
                } else {
                    figure = "%.1f".formatted(runConditions(workload, runner, random));
                }
                runner.save(out.resolve("timings.csv"));
                System.out.println(runner.wrong() == 0 ? figure : "WRONG ANSWERS");
                return runner.wrong() == 0 ? 0 : 1;
            }
        }
    }

    /** Returns the last condition's tail. */
    private double runConditions(Workload workload, Runner runner, Random random) throws Exception {
        List<Condition> parsed = conditions.stream().map(Condition::parse).toList();
        runner.run("warm-up", Condition.parse("healthy"), clientCount, workload.drawMix(warmUp, random));
        double tail = 0;
        for (Condition condition : parsed) {
            TimedRun run = runner.run(condition.name(), condition, clientCount, workload.drawEachKind(perKind, random));
            System.out.printf("%n== %s%n", condition.name());
            run.timings().print(System.out);
            tail = run.timings().tail();
            System.out.printf(
                    "%s: %.1f queries a second; typical %.1f ms; tail %.1f ms; %d wrong answers so far%n",
                    condition.name(), run.queriesPerSecond(), run.timings().typical(), tail, runner.wrong());
        }
        return tail;
    }
}
