package dev.tideline.bench.run;

import static java.util.Objects.requireNonNullElse;

import dev.tideline.cli.LocalCluster;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.SqlState;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The nodes under test. They are started with a checkout's own {@code ./tideline up}, so any build can be measured,
 * with its own flags.
 */
public final class Testbed {
    /**
     * @param environment added to the nodes' own
     * @param options more of them, for {@code ./tideline up}
     */
    public record Layout(int nodes, int cores, long megabytes, Map<String, String> environment, List<String> options) {
        public Layout(int nodes, int cores, long megabytes, Map<String, String> environment) {
            this(nodes, cores, megabytes, environment, List.of());
        }

        public Layout withOptions(String... more) {
            return new Layout(nodes, cores, megabytes, environment, List.of(more));
        }

        public Layout withSize(int otherCores, long otherMegabytes) {
            return new Layout(nodes, otherCores, otherMegabytes, environment, options);
        }

        public Layout withEnvironment(Map<String, String> variables) {
            return new Layout(nodes, cores, megabytes, variables, options);
        }
    }

    private final Path checkout;
    private final Path directory;
    private final int port;
    private final int firstCpu;
    private volatile Layout layout;
    private boolean closed;

    /** @param checkout null for the build that is running */
    public Testbed(Path checkout, Path directory, int port, int firstCpu, Layout layout) {
        this.checkout = checkout;
        this.directory = directory;
        this.port = port;
        this.firstCpu = firstCpu;
        this.layout = layout;
    }

    public static Path ownCheckout() {
        return Path.of(System.getProperty("tideline.root", "."));
    }

    /** A command of a checkout's script. Our own is held to the running jars, even if the sources have changed since. */
    private static ProcessBuilder command(Path checkout, List<String> arguments) {
        List<String> words = new ArrayList<>(arguments);
        words.addFirst(requireNonNullElse(checkout, ownCheckout())
                .resolve("tideline")
                .toAbsolutePath()
                .toString());
        ProcessBuilder builder = new ProcessBuilder(words).redirectErrorStream(true);
        builder.environment().remove("TIDELINE_BUILD");
        if (checkout == null) {
            Path jar = Path.of(System.getProperty("java.class.path").split(File.pathSeparator)[0]);
            builder.environment()
                    .put("TIDELINE_BUILD", jar.toAbsolutePath().getParent().toString());
        }
        return builder;
    }

    public Layout layout() {
        return layout;
    }

    /** Starts the nodes that are not running. */
    public synchronized void start() throws IOException, InterruptedException {
        if (closed) {
            throw new InterruptedException("The benchmark has ended.");
        }
        ProcessBuilder up = command(
                checkout,
                List.of(
                        "up",
                        "--dir=" + folder(),
                        "--nodes=" + layout.nodes(),
                        "--port=" + port,
                        "--memory=" + layout.megabytes() + "m",
                        "--cores=" + layout.cores(),
                        "--pin=" + firstCpu));
        up.command().addAll(layout.options());
        layout.environment().forEach((name, value) -> up.environment().merge(name, value, (a, b) -> a + " " + b));
        Process process = up.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("The nodes did not start: " + output.strip());
        }
    }

    public void restart(Layout other) throws IOException, InterruptedException {
        stop();
        layout = other;
        start();
    }

    public void stop() {
        LocalCluster.open(folder()).ifPresent(LocalCluster::stop);
    }

    public synchronized void close() {
        closed = true;
        stop();
    }

    public Path folder() {
        return directory.resolve("nodes-" + layout.nodes());
    }

    public LocalCluster cluster() {
        return LocalCluster.open(folder()).orElseThrow();
    }

    public List<String> urls() {
        LocalCluster cluster = cluster();
        return cluster.nodes().stream().map(cluster::url).toList();
    }

    /** The last node, so that any of the catalog's voters can be a victim. */
    public int gateway() {
        return layout.nodes() - 1;
    }

    public List<ProcessHandle> processes() {
        LocalCluster cluster = cluster();
        return cluster.nodes().stream()
                .flatMap(node -> cluster.process(node).stream())
                .toList();
    }

    /** Whether this machine has a processor for each core of these nodes. Nodes that are not pinned may share. */
    public boolean fits(Layout other) {
        Cpus needed = Cpus.range(firstCpu, other.nodes() * other.cores());
        return firstCpu == LocalCluster.NOT_PINNED || Cpus.ALL.numbers().containsAll(needed.numbers());
    }

    public Cpus cpus() {
        return firstCpu == LocalCluster.NOT_PINNED ? Cpus.ALL : Cpus.range(firstCpu, layout.nodes() * layout.cores());
    }

    /** One column of {@code system.activity}, by node. All zeros on a build too old to have that table. */
    public long[] activity(String column) throws SQLException {
        long[] values = new long[layout.nodes()];
        try (StreamingClient client = new StreamingClient(urls().getFirst())) {
            client.run(
                    "SELECT node, " + column + " FROM system.activity",
                    row -> values[Integer.parseInt(row[0])] = Long.parseLong(row[1]));
        } catch (SQLException e) {
            if (!SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())) {
                throw e;
            }
        }
        return values;
    }

    /** Restarts the nodes with nothing of their data in their own caches or the operating system's. */
    public void restartCold(Layout other) throws IOException, InterruptedException {
        restart(other);
        PageCache.evict(folder());
    }
}
