package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Catalog nodes in this process, on real sockets and files. */
final class CatalogCluster implements AutoCloseable {
    private final Path directory;
    private final int seeds;
    private final List<Address> addresses = new ArrayList<>();
    private final Map<Integer, ReplicatedCatalog> running = new ConcurrentHashMap<>();
    private final Set<List<Integer>> cuts = ConcurrentHashMap.newKeySet();
    boolean founded;
    final Set<Integer> joinOnly = new HashSet<>();
    final Set<Integer> holdingData = new HashSet<>();
    final Set<Integer> haveServed = new HashSet<>();
    Duration replaceVoterAfter = Duration.ofHours(1);
    int snapshotEvery = 8192;
    Duration cutLogEvery = Duration.ofHours(1);

    CatalogCluster(Path directory, int seeds) {
        this.directory = directory;
        this.seeds = seeds;
        IntStream.range(0, seeds + 2).forEach(_ -> addresses.add(FreePorts.address()));
    }

    CatalogCluster startAll() throws InterruptedException {
        int[] all = IntStream.range(0, seeds).toArray();
        start(all);
        if (!founded) {
            found();
        }
        awaitReady(all);
        return this;
    }

    /** As an operator does, who runs init again if it says that the seeds are still starting. */
    void found() throws InterruptedException {
        foundThrough(0);
    }

    void foundThrough(int seed) throws InterruptedException {
        try {
            node(seed).found();
        } catch (SqlException e) {
            if (e.state() != SqlState.UNREACHABLE) {
                throw e;
            }
            foundThrough(seed);
        }
        founded = true;
    }

    void start(int... nodes) {
        Arrays.stream(nodes).forEach(node -> start(node, false));
    }

    void start(int node, boolean trustDisk) {
        try {
            ReplicatedCatalog catalog = ReplicatedCatalog.start(new CatalogSettings(
                    disk(node),
                    addresses.get(node),
                    addresses.subList(0, seeds),
                    joinOnly.contains(node),
                    holdingData.contains(node),
                    haveServed.contains(node),
                    0,
                    trustDisk,
                    replaceVoterAfter,
                    snapshotEvery,
                    cutLogEvery));
            catalog.transport().ignore(from -> cuts.contains(List.of(from, node)));
            running.put(node, catalog);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void awaitReady(int... nodes) throws InterruptedException {
        for (int node : nodes) {
            node(node).awaitReady();
        }
    }

    /** Null if it is stopped. */
    ReplicatedCatalog node(int node) {
        return running.get(node);
    }

    /** They all fall silent before any closes, so that none says goodbye or outlives the others. */
    void stop(int... nodes) {
        List<ReplicatedCatalog> stopping =
                Arrays.stream(nodes).mapToObj(running::remove).toList();
        stopping.forEach(catalog -> catalog.transport().ignore(_ -> true));
        stopping.forEach(ReplicatedCatalog::close);
    }

    /** Stops voters, and returns once running nodes have taken their places. */
    void stopUntilReplaced(int... voters) {
        stop(voters);
        ReplicatedCatalog witness = running.values().iterator().next();
        await(() -> {
            List<Integer> now = witness.local().voters();
            return now.size() == 5 && running.keySet().containsAll(now);
        });
        witness.read();
    }

    void stopAll() {
        stop(running.keySet().stream().mapToInt(node -> node).toArray());
    }

    void cut(int from, int to) {
        cuts.add(List.of(from, to));
    }

    /** Cuts these nodes off from all others, both ways. To the others it is the same as a pause. */
    void isolate(int... nodes) {
        for (int inside : nodes) {
            IntStream.range(0, addresses.size())
                    .filter(other -> Arrays.stream(nodes).noneMatch(node -> node == other))
                    .forEach(outside -> {
                        cut(inside, outside);
                        cut(outside, inside);
                    });
        }
    }

    /** Mends the cuts among these nodes only. */
    void join(Integer... nodes) {
        cuts.removeIf(List.of(nodes)::containsAll);
    }

    void heal() {
        cuts.clear();
    }

    int leader(int asking) {
        await(() -> node(asking).leader().isPresent());
        return node(asking).leader().orElseThrow();
    }

    /** The founding voters other than these. */
    static int[] votersBut(int... nodes) {
        return IntStream.range(0, 5)
                .filter(voter -> Arrays.stream(nodes).noneMatch(node -> node == voter))
                .toArray();
    }

    static Command.CreateTable table(String name) {
        return new Command.CreateTable(name, List.of(new Column("id", Type.BIGINT, true)), List.of(), 1);
    }

    long create(int node, String name) {
        Outcome outcome = node(node).submit(table(name));
        assertThat(outcome).isInstanceOf(Outcome.Saved.class);
        return outcome.orThrow().id();
    }

    Set<String> tables(int node) {
        return node(node).snapshot().tables().keySet();
    }

    Path disk(int node) {
        return directory.resolve("node-" + node);
    }

    void wipe(int node) throws IOException {
        FileUtils.deleteFully(disk(node));
    }

    void backUp(int node) throws IOException {
        copyTree(disk(node), directory.resolve("old-" + node));
    }

    void restore(int node) throws IOException {
        copyTree(directory.resolve("old-" + node), disk(node));
    }

    static void copyTree(Path from, Path to) throws IOException {
        FileUtils.deleteFully(to);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    /** Files come and go while a node runs, which Files.walk does not allow. */
    static Stream<Path> files(Path path) {
        String[] names = path.toFile().list();
        return names == null ? Stream.of(path) : Stream.of(names).flatMap(name -> files(path.resolve(name)));
    }

    /** The test's own time limit ends the wait. */
    static void await(BooleanSupplier condition) {
        try {
            while (!condition.getAsBoolean()) {
                Thread.sleep(10);
            }
        } catch (InterruptedException e) {
            throw new AssertionError("the condition never came true", e);
        }
    }

    @Override
    public void close() {
        stopAll();
    }
}
