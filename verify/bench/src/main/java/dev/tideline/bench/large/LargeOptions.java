package dev.tideline.bench.large;

import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.run.Testbed;
import dev.tideline.bench.workload.Freight;
import dev.tideline.bench.workload.Template;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of {@code ./tideline bench large}. */
final class LargeOptions {
    @Parameters(split = ",", paramLabel = "ROW", description = "Any of ${COMPLETION-CANDIDATES}. The default is all.")
    List<LargeTarget> rows = List.of(LargeTarget.values());

    @Option(
            names = "--only",
            split = ",",
            description = "Just the queries with these names or kinds; or heavy, or mix.")
    List<String> only;

    @Option(names = "--scale", description = "1 is 400 million events.")
    double scale = 1;

    @Option(names = "--dir", description = "Keep the data here, for later runs and later builds.")
    Path directory;

    @Option(names = "--build", paramLabel = "CHECKOUT", description = "Run the nodes of this checkout.")
    Path build;

    /**
     * Lets {@code --build} measure a build that cannot read today's batches, and is for nothing else. Off because newer
     * builds can. No gain was measured, and no journal entry covers it.
     */
    @Option(names = "--csv", description = "Load as CSV, for a build too old to read today's binary batches.")
    boolean csv;

    @Option(names = "--seed", description = "For the data; by default, that of --dir, or else a fresh one.")
    Long seed;

    @Option(names = "--query-seed", description = "For the parameters and the faults; by default, a fresh one.")
    long querySeed = System.currentTimeMillis();

    @Option(names = "--repeats", description = "Runs of each heavy query in each condition.")
    int repeats = 3;

    @Option(names = "--per-kind", description = "Runs of each kind in the row `mix`.")
    int perKind = 100;

    @Option(names = "--warm-up", description = "Seconds of the freight mix after nodes start.")
    int warmUpSeconds = 10;

    @Option(names = "--timeout", description = "Seconds before a query is given up.")
    int timeoutSeconds = 300;

    @Option(names = "--minutes", description = "Stop after this long, loading included, and report what was measured.")
    double minutes = 24 * 60;

    @Option(names = "--nodes")
    int nodes = 8;

    @Option(names = "--megabytes", description = "Each node's memory.")
    long megabytes = 2048;

    @Option(names = "--partitions")
    int partitions = 32;

    @Option(names = "--port")
    int port = 6439;

    @Option(
            names = "--pin",
            paramLabel = "FIRST_CPU",
            description = "Node K runs on this processor plus K; -1 for any.")
    int firstCpu = Cpus.ALL.numbers().getFirst();

    @Option(names = "--out", description = "Where to save large.md and large.csv.")
    Path out = Testbed.ownCheckout().resolve("target/benchmarks");

    private final Set<String> mixNames =
            Freight.workload(1, 0).templates().stream().map(Template::name).collect(Collectors.toSet());

    Duration timeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    boolean selects(Template query) {
        return only == null || labels(query).anyMatch(only::contains);
    }

    Stream<String> labels(Template query) {
        return mixNames.contains(query.name())
                ? Stream.of(query.name(), "mix")
                : Stream.of(query.name(), query.kind(), "heavy");
    }
}
