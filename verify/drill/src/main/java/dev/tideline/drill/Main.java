package dev.tideline.drill;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.check.Findings;
import dev.tideline.drill.clients.DrillWorkload;
import dev.tideline.drill.faults.Disks;
import dev.tideline.drill.faults.FaultKind;
import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.resume.ResumeDrill;
import dev.tideline.drill.soak.Soak;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "tideline drill",
        sortOptions = false,
        description = "Records what clients see while nodes fail, and checks the record against each promise.")
public final class Main implements Callable<Integer> {
    /** Two are lost, and five must be left to vote. */
    private static final int FEWEST_NODES = 7;

    @Option(names = "--nodes", description = "At least seven, which is the default.")
    private int nodes = FEWEST_NODES;

    @Option(names = "--memory", description = "For each node; 1g by default.")
    private String memory = "1g";

    @Option(names = "--cores", description = "For each node; 2 by default.")
    private int cores = 2;

    @Option(names = "--teams", description = "Of a writer and two readers. By default there is one for each node.")
    private int teams = Integer.MAX_VALUE;

    /**
     * Puts spills and large recursions under the faults too. Off because they need much more data, such as 4.2 million
     * edges (verify/drill/README.md). Turn it on after a change to shuffles, spilling or recursion. Its gain was not
     * measured; journal/reviews/faults-while-tiling-and-upgrading.md has runs with it.
     */
    @Option(names = "--heavy", description = "Also asks queries that spill, and large recursions.")
    private boolean heavy;

    /** Off because files that are kept hide any that would be deleted too soon. Give it to try resuming. See journal/decisions/streaming/subscribing.md. */
    @Option(names = "--history", description = "Keep a minute of history, so that subscriptions can resume.")
    private boolean history;

    @Option(
            names = "--no-feed",
            description = "Leave out the upserts, and the source with its two brokers, as --urls does.")
    private boolean noFeed;

    @Option(names = "--seconds", description = "How long to go on; 300 by default. Each fault is dealt at least once.")
    private int seconds = 300;

    @Option(names = "--seed", description = "Decides the faults and the statements, though not their timing.")
    private long seed = new Random().nextInt(1_000_000);

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            description = "All by default: ${COMPLETION-CANDIDATES}.")
    private List<FaultKind> faults = List.of(FaultKind.values());

    @Option(names = "--port", description = "The first node's; 6439 by default.")
    private int port = 6439;

    @Option(
            names = "--dir",
            description = "A new folder for the history, logs and data. The default is a temporary one.")
    private Path directory;

    @Option(
            names = "--urls",
            split = ",",
            paramLabel = "URL",
            description = "Every node of a running, empty cluster. You impose the faults.")
    private List<String> urls;

    @Option(
            names = "--check",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Runs nothing, and checks a saved history. More files may add the faults that you imposed.")
    private List<Path> histories;

    @Option(names = "--check-seconds", description = "A check that takes longer fails; 600 by default.")
    private long checkSeconds = Findings.USUAL_LIMIT.toSeconds();

    /**
     * Finds leaks that short tests miss, down to about 9 MB an hour on a node in an hour's run. Off because it takes
     * that long, and imposes no faults. Run it before a release, and after a change to what nodes keep. See
     * journal/decisions/testing/the-soak.md.
     */
    @Option(
            names = "--soak",
            paramLabel = "MINUTES",
            description = "Imposes no faults on five nodes, and checks that memory, disk, files and the log level off.")
    private Integer soakMinutes;

    /**
     * Puts TLS and logins under the faults too. Off like a local cluster's own security. Turn it on before a release,
     * and after a change to connections. Its gain was not measured; journal/decisions/access/tls-on-one-core.md has the cost of TLS.
     */
    @Option(names = "--secure", description = "With TLS between nodes and to clients, and passwords.")
    private boolean secure;

    /** A run of its own, since it places each kill. Give it after a change to how reads move. See journal/decisions/coordination/counting-a-slow-nodes-pauses.md. */
    @Option(
            names = "--resume",
            paramLabel = "BATCHES",
            description =
                    "Kills the gateways, coordinators and workers of reads after each of so many batches of rows.")
    private Integer resumeBatches;

    @Option(names = "--help", usageHelp = true, description = "Shows this text.")
    private boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        if (histories != null) {
            return check(histories);
        }
        if (nodes < FEWEST_NODES) {
            System.err.println("The drill needs at least seven nodes.");
            return 2;
        }
        Path folder =
                directory == null ? Files.createTempDirectory("tideline-drill") : Files.createDirectory(directory);
        if (soakMinutes != null) {
            return soak(folder);
        }
        if (resumeBatches != null) {
            return resume(folder);
        }
        Drill drill = new Drill(
                folder.resolve("history.jsonl"),
                Duration.ofSeconds(seconds),
                new DrillWorkload.Crowd(teams, heavy, history, !noFeed),
                seed);
        System.out.println("Seed " + seed + ". The history goes to " + drill.historyFile() + ".");
        if (urls != null) {
            drill.runOn(urls);
            return check(List.of(drill.historyFile()));
        }
        Path data = folder.resolve("cluster");
        drill.runOn(
                cluster(data, new LocalCluster.Settings(nodes, port, memory, cores, LocalCluster.NOT_PINNED)), faults);
        int status = check(List.of(drill.historyFile()));
        if (status == 0) {
            Disks.wipe(data);
        }
        return status;
    }

    private int resume(Path folder) throws Exception {
        if (resumeBatches < 1) {
            System.err.println("--resume needs at least one batch.");
            return 2;
        }
        Path data = folder.resolve("cluster");
        System.out.println("After a failure, the nodes' logs stay in " + data + ".");
        var settings = new LocalCluster.Settings(LocalCluster.VOTERS, port, memory, cores, LocalCluster.NOT_PINNED);
        new ResumeDrill(cluster(data, settings), resumeBatches).run();
        Disks.wipe(data);
        return 0;
    }

    private int soak(Path folder) throws Exception {
        System.out.println("Seed " + seed + ". The readings go to " + folder + ".");
        Path data = folder.resolve("cluster");
        var settings = new LocalCluster.Settings(LocalCluster.VOTERS, port, memory, cores, LocalCluster.NOT_PINNED);
        Soak.Result result = new Soak(folder, Duration.ofMinutes(soakMinutes), seed).runOn(cluster(data, settings));
        System.out.println(result.report());
        if (result.passed()) {
            Disks.wipe(data);
        }
        return result.passed() ? 0 : 1;
    }

    private LocalCluster cluster(Path data, LocalCluster.Settings settings) {
        LocalCluster cluster = LocalCluster.create(data, settings);
        return secure ? cluster.secure() : cluster;
    }

    private int check(List<Path> files) throws Exception {
        Findings verdict = Findings.on(ClientHistory.read(files), Duration.ofSeconds(checkSeconds));
        System.out.println(verdict.report());
        return verdict.violations().isEmpty() ? 0 : 1;
    }
}
