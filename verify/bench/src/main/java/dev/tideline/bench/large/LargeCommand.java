package dev.tideline.bench.large;

import static java.util.Objects.requireNonNullElse;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.Testbed;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.LargeFreight;
import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "large",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = {
            "Measures the targets for large partitions and heavy queries, and checks every answer.",
            "A query that fails is a result. The exit code is 1 only for a wrong answer, or if a row broke down."
        })
public final class LargeCommand implements Callable<Integer> {
    private static final int SUMMARY_CHARACTERS = 1950;

    @Mixin
    private LargeOptions options;

    private final Map<LargeTarget, TargetRow> rows = new EnumMap<>(LargeTarget.class);
    private volatile LargeStudy study;
    private volatile String preparation = "not loaded";
    private volatile boolean broken;

    @Override
    public Integer call() throws Exception {
        requireKnownQueries();
        options.rows.forEach(target -> rows.put(target, new TargetRow(target)));
        boolean temporary = options.directory == null;
        Path directory = (temporary
                        ? Files.createTempDirectory("tideline-")
                        : Files.createDirectories(options.directory))
                .toRealPath();
        LargeFreight data = describe(directory);
        Testbed testbed = new Testbed(
                options.build,
                directory,
                options.port,
                options.firstCpu,
                new Testbed.Layout(options.nodes, 1, options.megabytes, Map.of()));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            testbed.close();
            if (temporary) {
                Venue.delete(directory);
            }
        }));
        // On a thread of its own, so that nothing it waits for can hold up the report.
        Thread work = Thread.ofPlatform().daemon().start(() -> {
            try {
                measure(data, testbed, directory);
            } catch (Exception failure) {
                failure.printStackTrace(System.out);
                broken = true;
            }
        });
        work.join(Duration.ofSeconds((long) (60 * options.minutes)));
        PrintStream out = System.out;
        System.setOut(new PrintStream(OutputStream.nullOutputStream()));
        report(out, data);
        return broken || study != null && study.wrong() > 0 ? 1 : 0;
    }

    private void requireKnownQueries() {
        LargeFreight any = new LargeFreight(1, 0, 1);
        Set<String> known = Stream.of(
                        any.heavy(), any.holdingState(1), any.mix().templates())
                .flatMap(List::stream)
                .flatMap(options::labels)
                .collect(Collectors.toCollection(TreeSet::new));
        if (options.only != null && !known.containsAll(options.only)) {
            throw new IllegalArgumentException("--only takes any of " + known);
        }
    }

    /** A folder remembers what data it holds. */
    private LargeFreight describe(Path directory) throws IOException {
        Path file = directory.resolve("data.txt");
        String held = Files.exists(file) ? Files.readString(file).strip() : null;
        long usualSeed = held == null ? new Random().nextInt(1_000_000_000) : Long.parseLong(held.split(" ")[1]);
        LargeFreight data =
                new LargeFreight(options.scale, requireNonNullElse(options.seed, usualSeed), options.partitions);
        String wanted = "--seed %d --scale %s --partitions %d".formatted(data.seed(), data.scale(), data.partitions());
        if (held != null && !held.equals(wanted)) {
            throw new IllegalArgumentException(directory + " holds the data of " + held);
        }
        Files.writeString(file, wanted + "\n");
        return data;
    }

    private void measure(LargeFreight data, Testbed testbed, Path directory) throws Exception {
        long start = System.nanoTime();
        FutureTask<Reference> reference = new FutureTask<>(() -> {
            Reference loaded = new Reference(data.mix(), directory.resolve("reference.duckdb"));
            System.out.printf("DuckDB has the data after %.0f s.%n", Runner.secondsSince(start));
            return loaded;
        });
        try (var _ = Cpus.ALL.avoiding(testbed.cpus()).occupy()) {
            Thread.ofPlatform().daemon().start(reference);
            testbed.start();
            load(data, testbed, options.csv);
            study = new LargeStudy(options, data, testbed, new DuckDbRuns(reference.get(), testbed));
        }
        preparation = "ready in %.0f s".formatted(Runner.secondsSince(start));
        Testbed.Layout usual = testbed.layout();
        List<ProcessHandle> warm = List.of();
        for (var entry : rows.entrySet()) {
            System.out.printf("%n== %s, at %.0f s%n", entry.getKey(), Runner.secondsSince(start));
            try {
                if (!testbed.layout().equals(usual)) {
                    testbed.restart(usual);
                }
                if (!testbed.processes().equals(warm)) {
                    testbed.start();
                    study.warmUp();
                    warm = testbed.processes();
                }
                entry.getKey().method().measure(study, entry.getValue());
                entry.getValue().complete();
            } catch (Exception failure) {
                failure.printStackTrace(System.out);
                entry.getValue().note("broke down: %.60s".formatted(failure.getMessage()));
                broken = true;
            }
        }
    }

    /** Does nothing if the nodes hold the data already, and goes on from where an earlier load was stopped. */
    static void load(LargeFreight data, Testbed testbed, boolean csv) throws SQLException, InterruptedException {
        long start = System.nanoTime();
        Loading loading = new Loading(data.mix(), testbed.urls());
        loading.createTables();
        if (!loading.isLoaded()) {
            if (csv) {
                loading.loadAsCsv();
            } else {
                loading.load(0, 1);
            }
        }
        double loaded = Runner.secondsSince(start);
        loading.settle();
        System.out.printf(
                "The nodes have the data after %.0f s, compacted after %.0f s.%n", loaded, Runner.secondsSince(start));
    }

    private void report(PrintStream out, LargeFreight data) throws IOException {
        String heading = "Scale %s, %d %s nodes of %d MB, --seed %d --query-seed %d, %s."
                .formatted(
                        data.scale(),
                        options.nodes,
                        options.firstCpu == LocalCluster.NOT_PINNED ? "unpinned" : "pinned",
                        options.megabytes,
                        data.seed(),
                        options.querySeed,
                        preparation);
        String healthy = study == null ? "" : study.healthyTable();
        Files.createDirectories(options.out);
        Files.write(options.out.resolve("large.csv"), study == null ? List.of() : study.log());
        Files.writeString(
                options.out.resolve("large.md"),
                "# The large set-up\n\n" + heading + "\n\n" + healthy + "\n"
                        + rows.values().stream().map(TargetRow::details).collect(Collectors.joining()));
        int width = (SUMMARY_CHARACTERS - 200) / rows.size();
        String summary = "%s%n%s%n%d of %d rows met, %d wrong answers"
                .formatted(
                        heading,
                        rows.values().stream()
                                .map(row -> cut(row.summary(), width - 1))
                                .collect(Collectors.joining("\n")),
                        rows.values().stream()
                                .filter(row -> row.verdict().equals("met"))
                                .count(),
                        rows.size(),
                        study == null ? 0 : study.wrong());
        String seconds = "Seconds, ours/DuckDB's: " + (study == null ? "" : study.healthyInBrief());
        out.printf("%n%s%n%s%n%s%n", healthy, cut(seconds, SUMMARY_CHARACTERS - summary.length()), summary);
    }

    private static String cut(String text, int length) {
        return text.length() <= length ? text : text.substring(0, Math.max(0, length - 2)) + "..";
    }
}
