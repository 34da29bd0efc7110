package dev.tideline.bench.day;

import static java.util.Objects.requireNonNull;

import dev.tideline.bench.day.RequestResult.Outcome;
import dev.tideline.bench.oracle.DayData;
import dev.tideline.bench.oracle.DayQueries;
import dev.tideline.bench.oracle.StoredSizes;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.ReadCaps;
import dev.tideline.bench.scale.Machines;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
        name = "day",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = {
            "Measures a working day: analysts on every node, events arriving, and nodes that slow down or die.",
            "Every answer is checked once the clock has stopped. The last line sums up as name=value pairs. The exit"
                    + " code is 1 if an answer was wrong."
        })
public final class DayCommand implements Callable<Integer> {
    private static final int USERS = 20;

    @Spec
    private @Nullable CommandSpec command;

    @Option(names = "--rows", description = "Events that are loaded before the day.")
    private long rows = 100_000_000;

    @Option(names = "--seed", description = "For the data, the queries and the schedule; by default, a fresh one.")
    private long seed = System.currentTimeMillis();

    @Mixin
    private DayOptions options = new DayOptions();

    @Mixin
    private DiskOptions onDisk = new DiskOptions();

    @Mixin
    private LocalNodes localNodes = new LocalNodes();

    @Option(names = "--baseline", paramLabel = "RECORD", description = "The record.tsv of the build to compare with.")
    private @Nullable Path baselineFile;

    @Option(names = "--out", description = "Where to save record.tsv, report.md and the nodes' logs.")
    private Path out = Path.of(System.getProperty("tideline.root", "."), "target", "benchmarks", "day");

    @Option(
            names = "--check",
            paramLabel = "RECORD",
            description = "Run nothing, but check and report this record.tsv.")
    private @Nullable Path recordFile;

    @Option(names = "--parts", description = "With --check: how many machines share the work.")
    private int parts = 1;

    @Option(names = "--part", description = "Which of those this is, from 0.")
    private int part;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description =
                    "Use these loaded nodes, and only save the record, so that they need not wait for the check. verify/bench/machine gives this and the next two.")
    private List<String> hosts = List.of();

    @Option(names = "--data-seed", description = "That the hosts were loaded with.")
    private @Nullable Long loadedSeed;

    @Option(
            names = "--faults-at",
            split = ",",
            paramLabel = "TIME",
            description = "The Unix times at which hosts become slow, the leader dies, and the last host does.")
    private List<Long> faultTimes = List.of();

    @Override
    public Integer call() throws Exception {
        if (onDisk.enabled) {
            useDefaultsForDisks();
        }
        DayRecord saved = recordFile == null ? null : DayRecord.read(recordFile);
        DayRecord earlier = baselineFile == null ? null : DayRecord.read(baselineFile);
        String mistake = earlier != null && earlier.rows() != (saved == null ? rows : saved.rows())
                ? "The baseline was measured on another number of rows: %,d.".formatted(earlier.rows())
                : mistakeInOptions();
        if (mistake != null) {
            System.err.println(mistake);
            return 2;
        }
        Sample baseline = new Sample(earlier == null ? List.of() : earlier.results());
        Path file = Files.createDirectories(out).resolve(parts == 1 ? "record.tsv" : "part-" + part + ".tsv");
        DayRecord run = saved == null ? measure(baseline) : parts == 1 ? saved : saved.part(part, parts);
        run.write(file);
        if (!hosts.isEmpty()) {
            System.out.println("No answer is checked yet. On any machine, run: ./tideline bench day --check " + file);
            return 0;
        }
        DayLog.say("Checking the answers.");
        DayRecord checked = run.checked();
        checked.write(file);
        String report =
                (earlier == null ? "" : "Baseline: seed %d. %s\n\n".formatted(earlier.querySeed(), earlier.setUp()))
                        + new DayReport(checked, baseline).text();
        Files.writeString(out.resolve("report.md"), report);
        DayLog.say("The record and this report are in " + out + ".\n");
        System.out.print(report);
        return new Sample(checked.results()).count(Outcome.WRONG) == 0 ? 0 : 1;
    }

    private void useDefaultsForDisks() {
        ParseResult given = requireNonNull(command).commandLine().getParseResult();
        rows = given.matchedOptionValue("--rows", DiskOptions.ROWS);
        options.rate = given.matchedOptionValue("--rate", DiskOptions.RATE);
        options.events = given.matchedOptionValue("--events", DiskOptions.EVENTS);
        options.seconds = given.matchedOptionValue("--seconds", DiskOptions.SECONDS);
        options.patience = given.matchedOptionValue("--patience", DiskOptions.PATIENCE);
        options.phases = given.matchedOptionValue("--phases", DayPhase.ON_DISK);
    }

    private @Nullable String mistakeInOptions() {
        if (onDisk.enabled ? !hosts.isEmpty() : options.phases.stream().anyMatch(DayPhase::needsDisks)) {
            return "The phases of scans and disks need --on-disk, and that needs nodes on this machine.";
        }
        if (onDisk.timesCaches < 1 || onDisk.megabytesPerSecond < 0 || onDisk.scanners < 0 || onDisk.slowDisks < 0) {
            return "--times-caches must be at least 1, and --disk-rate, --scanners and --slow-disks at least 0.";
        }
        if (rows < 1
                || options.seconds < 1
                || options.rate < 1
                || options.commits < 1
                || options.patience < 1
                || options.events < 0) {
            return "--rows, --seconds, --rate, --commits and --patience must be at least 1, and --events at least 0.";
        }
        if (options.phases.contains(DayPhase.RATE)
                && !options.phases.contains(DayPhase.UNLOADED)
                && baselineFile == null) {
            return "The phase rate takes its limit from the phase unloaded, or from --baseline. Give one of them.";
        }
        if (options.kafka && !hosts.isEmpty()) {
            return "--kafka needs nodes on this machine.";
        }
        if (part < 0 || part >= parts || (parts > 1 && recordFile == null)) {
            return "--parts goes with --check, and --part must be from 0 to one less than that.";
        }
        if (!hosts.isEmpty() && faultTimes.size() != 3) {
            return "--hosts needs three times in --faults-at.";
        }
        return null;
    }

    private DayRecord measure(Sample baseline) throws Exception {
        DayLog.say("Seed " + seed + ".");
        DayQueries queries = new DayQueries(new DayData(rows, dataSeed(), onDisk.enabled), seed);
        if (onDisk.enabled) {
            return measureOnDisk(queries, baseline);
        }
        if (hosts.isEmpty()) {
            return localNodes.with(
                    queries.data().workload(),
                    List.of(),
                    null,
                    out,
                    nodes -> drive(
                            queries,
                            nodes.urls(),
                            new LocalFaults(nodes.cluster(), new SplittableRandom(seed)),
                            localNodes.describe(),
                            baseline));
        }
        List<String> urls = IntStream.range(0, hosts.size())
                .mapToObj(new Machines(hosts)::url)
                .toList();
        return drive(
                queries, urls, new TimetabledFaults(hosts.size(), faultTimes), hosts.size() + " machines.", baseline);
    }

    private DayRecord measureOnDisk(DayQueries queries, Sample baseline) throws Exception {
        long cacheBytes = onDisk.cacheBytes(new StoredSizes(queries.data()).tableBytes(), localNodes.count());
        if (onDisk.megabytesPerSecond > 0) {
            localNodes.requireSeparateDevices();
        }
        ReadCaps caps = onDisk.megabytesPerSecond == 0 ? null : new ReadCaps(localNodes.count());
        List<String> cache = List.of("--cache=" + BigDecimal.valueOf((cacheBytes * 100) >> 20, 2) + "m");
        return localNodes.with(queries.data().workload(), cache, caps, out, nodes -> {
            List<String> urls = nodes.urls();
            long storedBytes = new Loading(queries.data().workload(), urls)
                    .number("SELECT bytes FROM system.tables WHERE table_name = 'shipment_events'");
            String setUp = String.join(
                    " ",
                    localNodes.describe(),
                    onDisk.describe(storedBytes, cacheBytes, localNodes.disksPerNode()),
                    options.describe());
            DayLog.say(setUp);
            Faults faults = new LocalFaults(nodes.cluster(), new SplittableRandom(seed));
            AnalystLogins users = AnalystLogins.create(urls.getFirst(), USERS);
            try (ClientPool clients = new ClientPool(urls, options.analysts, options.settings(), users);
                    CappedDisks disks = new CappedDisks(localNodes, nodes.cluster(), onDisk, caps, cacheBytes, seed)) {
                List<RequestResult> results =
                        run(new DayDriver(options, queries, urls, faults, clients, disks), baseline);
                return new DayRecord(rows, dataSeed(), seed, true, setUp, disks.uses(), results);
            }
        });
    }

    private DayRecord drive(DayQueries queries, List<String> urls, Faults faults, String cluster, Sample baseline)
            throws Exception {
        try (ClientPool clients = new ClientPool(urls, options.analysts, options.settings())) {
            List<RequestResult> results = run(new DayDriver(options, queries, urls, faults, clients, null), baseline);
            return new DayRecord(rows, dataSeed(), seed, false, cluster + " " + options.describe(), List.of(), results);
        }
    }

    private List<RequestResult> run(DayDriver driver, Sample baseline) throws Exception {
        return options.kafka ? driver.runFromKafka(baseline, localNodes.sparePort()) : driver.run(baseline);
    }

    private long dataSeed() {
        return loadedSeed == null ? seed : loadedSeed;
    }
}
