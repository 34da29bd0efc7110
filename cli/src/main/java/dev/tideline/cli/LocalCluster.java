package dev.tideline.cli;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import dev.tideline.catalog.fence.Committed;
import dev.tideline.catalog.raft.Founding;
import dev.tideline.catalog.state.Redundancy;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.SqlState;
import dev.tideline.server.NodeOptions;
import dev.tideline.server.TrustDiskMark;
import dev.tideline.server.system.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Node processes on this machine. They outlive whoever starts them; the folder alone says who they are. */
public final class LocalCluster {
    public static final int VOTERS = Redundancy.CLUSTER.voters();
    public static final int PORTS_PER_NODE = 10;
    public static final int NOT_PINNED = -1;

    private static final Duration START_LIMIT = Duration.ofMinutes(5);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(70);
    private static final Duration GRACE = Duration.ofSeconds(10);
    private static final Pattern AWAITED_VOTERS = Pattern.compile("waiting for voters \\[([0-9, ]+)]");

    /**
     * @param memory for each node, such as "2g"
     * @param cores for each node
     * @param firstCpu node K runs only on the {@code cores} processors from {@code firstCpu + K * cores}; or {@link #NOT_PINNED}
     */
    public record Settings(int nodes, int port, String memory, int cores, int firstCpu) {
        public Settings {
            if (nodes < Redundancy.of(nodes).voters()) {
                throw new IllegalArgumentException(
                        "A cluster needs at least five nodes, to survive the loss of two. For a single process that keeps one copy, use --nodes 1.");
            }
        }

        public boolean isOneProcess() {
            return Redundancy.of(nodes) == Redundancy.ONE_PROCESS;
        }

        public long memoryBytes() {
            return NodeResources.parseBytes(memory);
        }

        /** An even share of this machine's processors. */
        public static int defaultCores(int nodes) {
            return Math.max(1, Runtime.getRuntime().availableProcessors() / Math.max(1, nodes));
        }
    }

    private final Path directory;
    private volatile Settings settings;
    private final int seeds;
    private final NodeResources resources;
    private LocalSecrets secrets;
    private final LocalRoster roster;
    private IntFunction<List<String>> javaOptions = _ -> List.of();
    private long mostCacheBytes = Long.MAX_VALUE;

    private LocalCluster(Path directory, ClusterFile file) {
        try {
            this.directory = DurableFiles.createFolders(directory).toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        this.settings = file.settings();
        this.roster = new LocalRoster(this.directory);
        this.secrets = new LocalSecrets(this.directory);
        this.seeds = file.seeds();
        this.resources = new NodeResources(settings.memoryBytes(), settings.cores());
    }

    /** Records the settings in the folder, and starts nothing. A cluster that is there already may grow, but not shrink or move. */
    public static LocalCluster create(Path directory, Settings settings) {
        Optional<LocalCluster> recorded = open(directory);
        Optional<LocalCluster> before = recorded.filter(LocalCluster::hasData);
        before.map(LocalCluster::settings).ifPresent(old -> {
            if (settings.isOneProcess() != old.isOneProcess()) {
                throw new IllegalArgumentException(
                        "%s holds %s. To move its data, use backup, and restore into a new folder."
                                .formatted(
                                        directory,
                                        old.isOneProcess()
                                                ? "a single process, which cannot become a cluster"
                                                : "a cluster, which cannot become a single process"));
            }
            if (settings.port() != old.port() || settings.nodes() < old.nodes()) {
                throw new IllegalArgumentException(
                        "%s holds a cluster of %d nodes on port %d. It cannot shrink or move."
                                .formatted(directory, old.nodes(), old.port()));
            }
        });
        ClusterFile file =
                new ClusterFile(settings, before.map(old -> old.seeds).orElse(settings.nodes()));
        LocalCluster cluster = new LocalCluster(directory, file);
        if (recorded.isEmpty() && !Files.exists(cluster.log(0))) {
            cluster.founding().markAsNew();
        }
        file.write(directory);
        return cluster;
    }

    /** The cluster that was created in this folder, if one was. */
    public static Optional<LocalCluster> open(Path directory) {
        Optional<LocalCluster> found = ClusterFile.read(directory).map(file -> new LocalCluster(directory, file));
        found.ifPresent(
                cluster -> cluster.nodes().forEach(node -> cluster.local(node).findLostProcess()));
        return found;
    }

    static LocalCluster existing(Path directory) {
        return open(directory)
                .orElseThrow(() -> new IllegalStateException("There is no cluster in " + directory + "."));
    }

    /** The next start founds a cluster, as in a new folder. Empty every node's folder first. */
    public void forgetFounding() {
        founding().markAsNew();
    }

    /** Nodes take these names in turn, from their next start. */
    public LocalCluster inRacks(List<String> names) {
        roster.nameRacks(names);
        return this;
    }

    /** Each node gets a folder in each of these too, from its next start. */
    public LocalCluster addDisks(List<Path> folders) {
        roster.addDisks(folders);
        return this;
    }

    /** Each node's JVM gets these too, from its next start. */
    public LocalCluster withJavaOptions(IntFunction<List<String>> ofNode) {
        javaOptions = ofNode;
        return this;
    }

    /** Nodes that are started from now on cache no more than this. */
    LocalCluster withCacheOf(long bytes) {
        mostCacheBytes = bytes;
        return this;
    }

    /** Makes room for one more node, and returns its number. It joins when it is started. */
    public int addNode() {
        if (settings.isOneProcess()) {
            throw new IllegalStateException("Nobody joins a single process.");
        }
        settings = new Settings(
                settings.nodes() + 1, settings.port(), settings.memory(), settings.cores(), settings.firstCpu());
        new ClusterFile(settings, seeds).write(directory);
        return settings.nodes() - 1;
    }

    /** Stops a node that has been drained. From now on it starts only when it is asked for by number, or has been resumed. */
    public void retire(int node) {
        roster.setRetired(node, true);
        stop(node);
    }

    /** The nodes that have not been retired. */
    public List<Integer> inService() {
        return nodes().stream().filter(node -> !roster.isRetired(node)).toList();
    }

    public Settings settings() {
        return settings;
    }

    public List<Integer> nodes() {
        return IntStream.range(0, settings.nodes()).boxed().toList();
    }

    public int sqlPort(int node) {
        return settings.port() + PORTS_PER_NODE * node;
    }

    /** It includes the password, if the cluster is secured. */
    public String url(int node) {
        String password = secrets.password()
                .map(text ->
                        ":" + URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20"))
                .orElse("");
        return "postgresql://tideline" + password + "@" + LocalNode.HOST + ":" + sqlPort(node) + "/tideline";
    }

    /** From now on nodes start with TLS, and ask clients for a password. */
    public LocalCluster secure() {
        if (!secrets.exist() && nodes().stream().anyMatch(node -> process(node).isPresent())) {
            throw new IllegalStateException("Secured nodes cannot talk to open ones. Stop the cluster first.");
        }
        secrets.create();
        return this;
    }

    /** Looks for the secret and the password there, and not in the cluster's own folder. */
    public LocalCluster withSecretsIn(Path folder) {
        secrets = new LocalSecrets(folder.toAbsolutePath());
        return this;
    }

    /** Passes over nodes that are frozen, or still starting. */
    String urlOfServingNode(IntPredicate allowed) {
        return nodes().stream()
                .filter(node -> allowed.test(node)
                        && process(node).isPresent()
                        && obstacle(node).isEmpty())
                .map(this::url)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("The cluster is not running, or does not answer."));
    }

    /** The node that serves SQL on that port. The catalog may know it by another number. */
    int nodeAt(int sqlPort) {
        return nodes().stream()
                .filter(node -> sqlPort(node) == sqlPort)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "The node on port %d was not started from %s. Use --url.".formatted(sqlPort, directory)));
    }

    /** Present if the cluster is secured. */
    public Optional<Path> passwordFile() {
        return secrets.exist() ? Optional.of(secrets.passwordFile()) : Optional.empty();
    }

    public Path dataDirectory(int node) {
        return local(node).dataDirectory();
    }

    public Path log(int node) {
        return local(node).log();
    }

    /** The node's process, if it is running or paused. */
    public Optional<ProcessHandle> process(int node) {
        return local(node).process();
    }

    /** Starts every node in service that is not running, as {@link #start(List)} does. */
    public boolean start() {
        return start(inService());
    }

    /**
     * Starts those of the given nodes that are not running, and waits until they answer SQL.
     *
     * @return false if they run, but cannot answer until more voters do
     */
    public boolean start(List<Integer> nodes) {
        return start(nodes, false);
    }

    /** With {@code trustDisk}, voters do not wait to hear from others. Saved writes are lost if their disks are old. */
    public boolean start(List<Integer> nodes, boolean trustDisk) {
        List<Integer> stopped =
                nodes.stream().filter(node -> process(node).isEmpty()).toList();
        // Newcomers are numbered as they join, so they join one at a time, and in order.
        List<Integer> newcomers =
                stopped.stream().filter(this::isNewcomer).sorted().toList();
        for (int node = seeds; !newcomers.isEmpty() && node < newcomers.getLast(); node++) {
            if (isNewcomer(node) && !newcomers.contains(node)) {
                throw new IllegalArgumentException("Nodes are numbered as they join. Start node %d before node %d."
                        .formatted(node, newcomers.getLast()));
            }
        }
        for (int node : stopped) {
            roster.setRetired(node, false);
            // Another command may have started it meanwhile.
            if (!await(() -> isFree(sqlPort(node)) || process(node).isPresent(), Duration.ofSeconds(3))) {
                throw new IllegalStateException("Port " + sqlPort(node) + " is in use.");
            }
        }
        founding().beforeStart();
        boolean serving = startTogether(
                stopped.stream().filter(node -> !newcomers.contains(node)).toList(), trustDisk);
        for (int node : newcomers) {
            serving = serving && startTogether(List.of(node), trustDisk);
        }
        return serving;
    }

    /** One with a log has only lost its disk, and one that was drained may have had both deleted. */
    private boolean isNewcomer(int node) {
        return node >= seeds
                && !Files.exists(dataDirectory(node))
                && !Files.exists(log(node))
                && !roster.isRetired(node);
    }

    private boolean startTogether(List<Integer> starting, boolean trustDisk) {
        List<ProcessHandle> processes =
                starting.stream().map(node -> launch(node, trustDisk)).toList();
        return awaitServing(starting, processes, () -> allAnswer(starting, processes, "ready"), trustDisk);
    }

    /** For nodes that another command started: waits as that one would have, until the cluster answers or lacks voters. */
    boolean awaitServing() {
        BooleanSupplier serving = () -> nodes().stream().anyMatch(node -> answers(node, "ready"));
        return awaitServing(List.of(), List.of(), serving, false);
    }

    private boolean awaitServing(
            List<Integer> starting, List<ProcessHandle> processes, BooleanSupplier serving, boolean trustDisk) {
        if (await(() -> allAnswer(starting, processes, "health"), START_LIMIT)) {
            List<Integer> running = nodes().stream()
                    .filter(node -> starting.contains(node) || answers(node, "health"))
                    .toList();
            if (running.size() <= voters() / 2) {
                return serving.getAsBoolean();
            }
            // A busy node may take longer than the grace to learn whom it waits for, so they are asked again and again.
            for (long began = System.nanoTime(); System.nanoTime() - began < START_LIMIT.toNanos(); ) {
                foundIfNew();
                if (await(serving, GRACE)) {
                    // Nodes that were waiting for these voters should be serving too when we return.
                    await(() -> running.stream().allMatch(node -> answers(node, "ready")), GRACE);
                    return true;
                }
                List<Integer> left = running.stream()
                        .filter(node -> process(node).isPresent())
                        .toList();
                if (lacksVoters(left, trustDisk) || needAChoice(left) || hasLostItsOnlyLog() || hasLostItsCatalog()) {
                    return false;
                }
            }
        }
        throw new IllegalStateException("The nodes did not become ready. Their logs are in " + directory + ".");
    }

    private void foundIfNew() {
        LocalFounding founding = founding();
        if (!founding.isDue()
                || IntStream.range(0, voters()).anyMatch(node -> process(node).isEmpty())) {
            return;
        }
        try {
            StreamingClient.foundCluster(url(0));
            founding.markAsFounded();
        } catch (SQLException e) {
            // Another command may have founded it. Any other failure is tried again, and the nodes say why they wait.
            if (SqlState.WRONG_STATE.code().equals(e.getSQLState())) {
                founding.markAsFounded();
            }
        }
    }

    /** Whether this folder has held a cluster, and yet every running node has an empty disk. */
    boolean hasLostItsCatalog() {
        List<Integer> running =
                nodes().stream().filter(node -> process(node).isPresent()).toList();
        if (founding().isDue() || running.stream().anyMatch(node -> answers(node, "ready"))) {
            return false;
        }
        SortedMap<Integer, String> waits = waits();
        return waits.headMap(voters()).size() == voters()
                && running.stream()
                        .allMatch(node -> waits.getOrDefault(node, "").contains(Founding.ADVICE));
    }

    private int voters() {
        return Redundancy.of(seeds).voters();
    }

    private LocalFounding founding() {
        return new LocalFounding(
                directory,
                IntStream.range(0, voters()).mapToObj(this::dataDirectory).toList());
    }

    /** Whether the running nodes are held up by one that is not running, rather than just slow to start. */
    private boolean lacksVoters(List<Integer> running, boolean trustDisk) {
        if (running.containsAll(inService()) || running.stream().anyMatch(node -> answers(node, "ready"))) {
            return false;
        }
        return votersAmong(running) <= voters() / 2
                || waits().values().stream()
                        .anyMatch(why ->
                                (!trustDisk || why.contains(TrustDiskMark.IGNORED)) && namesAnother(why, running));
    }

    private boolean needAChoice(List<Integer> running) {
        return running.stream().noneMatch(node -> answers(node, "ready"))
                && waits().values().stream()
                        .anyMatch(why -> why.contains("waiting for an operator to choose")
                                || (why.contains(TrustDiskMark.IGNORED) && why.contains("disk to be put back")));
    }

    private boolean hasLostItsOnlyLog() {
        return settings.isOneProcess()
                && waits().values().stream().anyMatch(why -> why.contains("only copy of its catalog"));
    }

    /** By the latest of their bookmarks. If none has one, the first five vote. */
    private long votersAmong(List<Integer> running) {
        Set<Integer> ports = running.stream()
                .map(node -> local(node).bookmark().committed())
                .reduce(Committed.NOTHING, Committed::orLater)
                .voters()
                .values()
                .stream()
                .map(address -> address.port() - Ports.TRANSPORT_OFFSET)
                .collect(toSet());
        return running.stream()
                .filter(node -> ports.isEmpty() ? node < voters() : ports.contains(sqlPort(node)))
                .count();
    }

    private static boolean namesAnother(String wait, List<Integer> running) {
        Matcher voters = AWAITED_VOTERS.matcher(wait);
        return voters.find()
                && Stream.of(voters.group(1).split(", ")).map(Integer::valueOf).anyMatch(not(running::contains));
    }

    /** Why each node that is running does not answer SQL: what it says that it is waiting for, or that it is silent. */
    SortedMap<Integer, String> waits() {
        SortedMap<Integer, String> waits = new ConcurrentSkipListMap<>();
        try (var askers = Executors.newVirtualThreadPerTaskExecutor()) {
            nodes().stream()
                    .filter(node -> process(node).isPresent())
                    .forEach(node -> askers.execute(() -> obstacle(node).ifPresent(why -> waits.put(node, why))));
        }
        return waits;
    }

    private Optional<String> obstacle(int node) {
        try {
            new StreamingClient(url(node), StreamingClient.BRIEFLY).close();
            return Optional.empty();
        } catch (SQLException e) {
            // Any other refusal is for the real work to meet and report.
            return Loader.isNodeAway(e) || e.getSQLState().startsWith("08")
                    ? Optional.of(e.getMessage())
                    : Optional.empty();
        }
    }

    /** Stops all nodes. Their data stays. */
    public void stop() {
        nodes().forEach(node -> process(node).ifPresent(ProcessHandle::destroy));
        // A paused node cannot act on a polite signal.
        await(() -> nodes().stream().allMatch(node -> process(node).isEmpty()), Duration.ofSeconds(3));
        kill(nodes());
    }

    /** Stops one node, once it has finished its statements. */
    public void stop(int node) {
        process(node).ifPresent(ProcessHandle::destroy);
        await(() -> process(node).isEmpty(), STOP_LIMIT);
        kill(List.of(node));
    }

    /** Crashes the nodes at one moment, as {@code kill -9} does, and waits until they are gone. */
    public void kill(List<Integer> nodes) {
        nodes.forEach(node -> process(node).ifPresent(ProcessHandle::destroyForcibly));
        for (int node : nodes) {
            if (local(node).wasLaunched()) {
                // A process closes its sockets some time after it loses its name.
                await(() -> process(node).isEmpty() && isFree(sqlPort(node)), GRACE);
                local(node).forgetProcess();
            }
        }
    }

    public static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private ProcessHandle launch(int node, boolean trustDisk) {
        List<String> addresses = IntStream.range(0, seeds)
                .mapToObj(seed -> LocalNode.HOST + ":" + sqlPort(seed))
                .toList();
        List<String> command = new ArrayList<>();
        if (Files.isExecutable(Path.of("/usr/bin/setsid"))) {
            command.add("/usr/bin/setsid");
        }
        if (settings.firstCpu() != NOT_PINNED) {
            int first = settings.firstCpu() + node * settings.cores();
            command.addAll(List.of("taskset", "-c", first + "-" + (first + settings.cores() - 1)));
        }
        int afterJava = command.size() + 1;
        command.addAll(resources.command(new NodeOptions(
                dataDirectory(node),
                LocalNode.HOST,
                sqlPort(node),
                addresses,
                Math.min(resources.cacheBytes(), mostCacheBytes),
                resources.queryBytes(),
                secrets.protection(),
                trustDisk,
                false,
                roster.rack(node),
                roster.dataFolders(node))));
        command.addAll(afterJava, javaOptions.apply(node));
        if (settings.isOneProcess()) {
            command.addAll(afterJava, ClassArchive.options());
        }
        return local(node).launch(command);
    }

    private boolean allAnswer(List<Integer> nodes, List<ProcessHandle> processes, String question) {
        for (int i = 0; i < nodes.size(); i++) {
            if (!processes.get(i).isAlive()) {
                throw new IllegalStateException("Node %d stopped. See %s.".formatted(nodes.get(i), log(nodes.get(i))));
            }
        }
        return nodes.stream().allMatch(node -> answers(node, question));
    }

    private boolean answers(int node, String question) {
        return local(node).answers(question, secrets.exist());
    }

    private LocalNode local(int node) {
        return new LocalNode(directory, node, sqlPort(node));
    }

    private boolean hasData() {
        return nodes().stream().map(this::dataDirectory).anyMatch(Files::exists);
    }

    private static boolean await(BooleanSupplier condition, Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline >= 0) {
                return false;
            }
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
        return true;
    }
}
