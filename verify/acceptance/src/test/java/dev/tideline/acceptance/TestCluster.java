package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tideline.cli.LocalCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.columns.kept.KeptStates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Real node processes on free ports in a temporary folder. Closing it kills them and deletes the folder. */
public final class TestCluster implements AutoCloseable {
    /** A query's gateway decides where it runs. Each node has other thresholds, so small tables take every path. */
    public static final List<String> SIZES = List.of(
            "",
            "20,1000,1000,0,0,1000000,20,65536,65536,65536,1000000,1000000",
            "20,1000,1000,0,0,0,20,65536,4096,4096,16384,1000000",
            "10,60,40,8,20,50,10,4096,2048,0,4096,2048,16384",
            "100,400,1000,8192,20000,100,100,65536,16384,16384,65536,1024,2048");

    private static final int FIRST_PORT = 22000;
    private static final int PORTS_PER_BLOCK = 400;
    private static final int BLOCKS = 25;

    private final Path directory;
    private final ServerSocket reservation;
    private final LocalCluster cluster;
    private final Thread cleanUpOnExit = new Thread(this::destroy);

    private TestCluster(int nodes, String memory, int cores, ServerSocket reservation) throws IOException {
        directory = Files.createTempDirectory("tideline-test");
        this.reservation = reservation;
        int port = reservation.getLocalPort() + 1;
        cluster = LocalCluster.create(
                directory, new LocalCluster.Settings(nodes, port, memory, cores, LocalCluster.NOT_PINNED));
        Runtime.getRuntime().addShutdownHook(cleanUpOnExit);
        Evidence.opened(this);
    }

    /** One-core nodes of 768 MB, answering SQL. */
    public static TestCluster start(int nodes) {
        return start(nodes, "768m");
    }

    /** They keep dashboards, as only large clusters do by default. */
    public static TestCluster startWithKeepers(int nodes) {
        TestCluster test = create(nodes, "768m");
        test.cluster.withJavaOptions(_ -> List.of("-Dtideline.keepersInOneCell=true"));
        return started(test);
    }

    /** Five nodes with {@link #SIZES}. */
    public static TestCluster startShrunken(String memory) {
        TestCluster test = create(SIZES.size(), memory);
        test.cluster.withJavaOptions(node -> List.of("-Dtideline.sizes=" + SIZES.get(node)));
        return started(test);
    }

    /** The same, but all nodes except the first plan from samples and keep small results, and the last also applies every rewrite that is sound. */
    public static TestCluster startShrunkenWithAllRewrites(String memory) {
        TestCluster test = create(SIZES.size(), memory);
        test.cluster.withJavaOptions(node -> node == 0
                ? List.of()
                : List.of(
                        "-Dtideline.sizes=" + SIZES.get(node),
                        "-Dtideline.fewestRowsSampled=0",
                        // The last keeps the usual limit, since only splits below it are bundled.
                        "-Dtideline.fewestRowsKept=" + (node == SIZES.size() - 1 ? KeptStates.LEAST_ROWS : 1),
                        "-Dtideline.ignoresCosts=" + (node == SIZES.size() - 1)));
        return started(test);
    }

    public static TestCluster start(int nodes, String memory) {
        return started(create(nodes, memory));
    }

    public static TestCluster start(int nodes, String memory, int cores) throws IOException {
        return started(new TestCluster(nodes, memory, cores, reservePorts(nodes)));
    }

    private static TestCluster started(TestCluster test) {
        try {
            test.cluster.start();
            return test;
        } catch (RuntimeException e) {
            String logs = test.logs();
            test.close();
            throw new IllegalStateException(logs, e);
        }
    }

    /** Ports and a folder, with nothing started. */
    public static TestCluster create(int nodes, String memory) {
        try {
            return new TestCluster(nodes, memory, 1, reservePorts(nodes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For folders that already hold their nodes' addresses. It waits for any other test that has these ports. */
    public static TestCluster createAt(int port, int nodes, String memory) throws IOException, InterruptedException {
        for (int seconds = 0; seconds < 300 && !LocalCluster.isFree(port - 1); seconds++) {
            Thread.sleep(1000);
        }
        return new TestCluster(nodes, memory, 1, new ServerSocket(port - 1, 1, InetAddress.getLoopbackAddress()));
    }

    public LocalCluster local() {
        return cluster;
    }

    public Path directory() {
        return directory;
    }

    public String url(int node) {
        return cluster.url(node);
    }

    public Connection connect(int node) throws SQLException {
        return Connections.open(url(node));
    }

    /** Runs statements on one new connection. */
    public void execute(int node, String... statements) throws SQLException {
        try (Connection connection = connect(node);
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    /** Each row as its values' text joined by "|", with NULL for nulls, in the order of arrival. */
    public List<String> query(int node, String sql) throws SQLException {
        try (Connection connection = connect(node)) {
            return query(connection, sql);
        }
    }

    public static List<String> query(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return rows(statement.executeQuery(sql));
        }
    }

    public static List<String> rows(ResultSet results) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (results.next()) {
            String[] values = new String[results.getMetaData().getColumnCount()];
            for (int i = 0; i < values.length; i++) {
                String value = results.getString(i + 1);
                values[i] = value == null ? "NULL" : value;
            }
            rows.add(String.join("|", values));
        }
        return rows;
    }

    /** Fails unless the action does, with that SQLSTATE. Returns the message. */
    public static String assertFails(String state, ThrowingCallable action) {
        SQLException error = catchThrowableOfType(SQLException.class, action);
        assertThat((Throwable) error).as("an error with SQLSTATE " + state).isNotNull();
        assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state);
        return error.getMessage();
    }

    public void kill(int... nodes) {
        cluster.kill(Arrays.stream(nodes).boxed().toList());
    }

    /** Starts those of the nodes that are not running; with none given, all of them. */
    public void restart(int... nodes) {
        cluster.start(
                nodes.length == 0
                        ? cluster.nodes()
                        : Arrays.stream(nodes).boxed().toList());
    }

    public void pause(int... nodes) {
        signal("-STOP", nodes);
    }

    public void resume(int... nodes) {
        signal("-CONT", nodes);
    }

    /** Deletes a stopped node's data. */
    public void wipe(int node) {
        delete(cluster.dataDirectory(node));
    }

    /** The end of each node's log, for a failure's message. */
    public String logs() {
        StringBuilder text = new StringBuilder();
        for (int node : cluster.nodes()) {
            text.append("\n--- node ").append(node).append('\n');
            try {
                List<String> lines = Files.readAllLines(cluster.log(node));
                text.append(String.join("\n", lines.subList(Math.max(0, lines.size() - 40), lines.size())));
            } catch (IOException e) {
                text.append(e);
            }
        }
        return text.toString();
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(cleanUpOnExit);
        Evidence.closing(this);
        destroy();
    }

    private void destroy() {
        cluster.kill(cluster.nodes());
        delete(directory);
        try {
            reservation.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void signal(String signal, int... nodes) {
        StringBuilder command = new StringBuilder("kill " + signal);
        for (int node : nodes) {
            command.append(' ').append(cluster.process(node).orElseThrow().pid());
        }
        Finished finished = Finished.run("", "sh", "-c", command.toString());
        if (finished.exitCode() != 0) {
            throw new IllegalStateException(finished.errors());
        }
    }

    /** Holding a block's first port keeps other tests out of the block, even while our nodes are down. */
    private static ServerSocket reservePorts(int nodes) throws IOException {
        int ports = nodes * LocalCluster.PORTS_PER_NODE;
        if (ports >= PORTS_PER_BLOCK) {
            throw new IllegalArgumentException("Too many nodes for a test cluster: " + nodes);
        }
        int first = ThreadLocalRandom.current().nextInt(BLOCKS);
        for (int i = 0; i < BLOCKS; i++) {
            int port = FIRST_PORT + (first + i) % BLOCKS * PORTS_PER_BLOCK;
            if (IntStream.rangeClosed(port, port + ports).allMatch(LocalCluster::isFree)) {
                try {
                    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                } catch (IOException _) {
                    // Another test was quicker.
                }
            }
        }
        throw new IOException("No free block of ports");
    }

    private static void delete(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
