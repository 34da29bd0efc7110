package dev.tideline.bench.day;

import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.ReadCaps;
import dev.tideline.bench.run.Testbed;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A cluster on this machine that lasts for one day. */
final class LocalNodes {
    private static final int MAX_LOAD_MINUTES = 20;

    interface Use {
        DayRecord run(Testbed nodes) throws Exception;
    }

    @Option(
            names = "--build",
            paramLabel = "CHECKOUT",
            description = "Start the nodes with this checkout's ./tideline.")
    private @Nullable Path build;

    @Option(names = "--nodes")
    private int nodes = 8;

    @Option(names = "--cores", description = "For each node.")
    private int cores = 2;

    @Option(names = "--memory", description = "For each node.")
    private String memory = "4g";

    @Option(names = "--port")
    private int port = 6439;

    @Option(
            names = "--pin",
            paramLabel = "FIRST_CPU",
            description =
                    "Pin each node to cores of its own, from this one up, and the clients to the rest. Give it for figures that are to be compared.")
    private int firstCpu = LocalCluster.NOT_PINNED;

    @Option(names = "--dir", description = "The nodes' data goes in a new folder here, which is deleted afterwards.")
    private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Gives each node one more disk, likewise. To be capped, each must be on a device of its own.")
    private List<Path> dataParents = List.of();

    private final List<Path> dataFolders = new ArrayList<>();

    String describe() {
        return "%d nodes of %d cores and %s, %s%s."
                .formatted(
                        nodes,
                        cores,
                        memory,
                        firstCpu == LocalCluster.NOT_PINNED ? "not pinned" : "pinned",
                        build == null ? "" : ", of the build " + build.getFileName());
    }

    int count() {
        return nodes;
    }

    /** No node uses this one, or the next. */
    int sparePort() {
        return port + LocalCluster.PORTS_PER_NODE - 2;
    }

    int disksPerNode() {
        return 1 + dataParents.size();
    }

    /** One for each of its disks. */
    List<Path> foldersOf(LocalCluster cluster, int node) {
        return Stream.concat(
                        Stream.of(cluster.dataDirectory(node)),
                        dataFolders.stream().map(folder -> folder.resolve("node-" + node)))
                .toList();
    }

    void requireSeparateDevices() throws IOException {
        Set<String> devices = new HashSet<>();
        for (Path folder :
                Stream.concat(Stream.of(parent), dataParents.stream()).toList()) {
            if (!devices.add(ReadCaps.deviceOf(Files.createDirectories(folder)))) {
                throw new IOException(
                        folder + " shares its device with --dir or another --data, and would share its cap.");
            }
        }
    }

    /**
     * Starts and loads the nodes, and uses them. However the program ends, only their logs are left.
     *
     * @param options for {@code ./tideline up}
     * @param caps closed once the nodes have ended
     */
    DayRecord with(Workload workload, List<String> options, @Nullable ReadCaps caps, Path logs, Use use)
            throws Exception {
        long megabytes = new LocalCluster.Settings(nodes, port, memory, cores, firstCpu).memoryBytes() >> 20;
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), "tideline-day-");
        List<String> allOptions = new ArrayList<>(options);
        for (Path disk : dataParents) {
            dataFolders.add(Files.createTempDirectory(Files.createDirectories(disk), "tideline-day-"));
            allOptions.add("--data=" + dataFolders.getLast());
        }
        Testbed testbed = new Testbed(
                build, folder, port, firstCpu, new Testbed.Layout(nodes, cores, megabytes, Map.of(), allOptions));
        // Small commits can leave a million files, so those are deleted while the answers are checked.
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        CompletableFuture<Void> deleted = over.thenRunAsync(
                () -> {
                    testbed.close();
                    LocalCluster.open(testbed.folder()).ifPresent(cluster -> keepLogs(cluster, logs));
                    Venue.delete(folder);
                    dataFolders.forEach(Venue::delete);
                    if (caps != null) {
                        caps.close();
                    }
                },
                Thread.ofPlatform()::start);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            over.complete(true);
            deleted.join();
        }));
        try {
            if (!testbed.fits(testbed.layout())) {
                throw new IllegalStateException(
                        "The nodes need processors %s, and there are only %s.".formatted(testbed.cpus(), Cpus.ALL));
            }
            testbed.start();
            load(new Loading(workload, testbed.urls()));
            try (var _ = Cpus.ALL.avoiding(testbed.cpus()).occupy()) {
                return use.run(testbed);
            }
        } finally {
            over.complete(true);
        }
    }

    private static void load(Loading loading) throws Exception {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            DayLog.say("Loading.");
            loading.createTables();
            loading.load(0, 1);
            DayLog.say("Waiting for the data to settle.");
            loading.settle();
            return true;
        });
        Thread.ofPlatform().daemon().start(task);
        try {
            task.get(MAX_LOAD_MINUTES, TimeUnit.MINUTES);
        } catch (TimeoutException late) {
            throw new IllegalStateException("The data had not settled after " + MAX_LOAD_MINUTES + " minutes.", late);
        }
    }

    private static void keepLogs(LocalCluster cluster, Path logs) {
        try {
            for (int node : cluster.nodes()) {
                if (Files.exists(cluster.log(node))) {
                    Files.copy(
                            cluster.log(node),
                            logs.resolve("node-" + node + ".log"),
                            StandardCopyOption.REPLACE_EXISTING);
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
