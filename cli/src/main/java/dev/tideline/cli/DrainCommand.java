package dev.tideline.cli;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.SqlState;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        sortOptions = false,
        description = {
            "Moves a node's data and its vote to others, and waits until it may be switched off.",
            "The drain goes on if this command is interrupted. ALTER NODE K RESUME undoes it."
        })
final class DrainCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

    @Parameters(paramLabel = "K", description = "The node's number in system.nodes.")
    private int node;

    @Option(names = "--url", paramLabel = "URL", description = "Any other node, as an admin.")
    private String url = Connections.DEFAULT_URL;

    @Option(names = "--dir", paramLabel = "DIR", description = "Instead, a local cluster. The node is then stopped.")
    private Path directory;

    @Override
    public Integer call() throws SQLException, InterruptedException {
        if (directory == null) {
            drainThrough(url);
            System.out.println("Node " + node + " is drained, and may be switched off.");
            return 0;
        }
        LocalCluster cluster = LocalCluster.existing(directory);
        int local = cluster.nodeAt(port(cluster.urlOfServingNode(_ -> true)));
        drainThrough(cluster.urlOfServingNode(other -> other != local));
        cluster.retire(local);
        System.out.println("Node " + node + " is drained and stopped. You may delete " + cluster.dataDirectory(local));
        return 0;
    }

    /** Folders are numbered by their ports, and members in the order in which they joined. The two may differ. */
    private int port(String gateway) throws SQLException {
        try (StreamingClient client = new StreamingClient(gateway)) {
            client.limitSilence(LONGEST_SILENCE);
            String query = "SELECT MAX(port) FROM system.nodes WHERE node = %d AND host = '%s'";
            String port = row(client, query.formatted(node, LocalNode.HOST))[0];
            if (port == null) {
                throw new SQLException(
                        "There is no node " + node + " on this machine.", SqlState.UNDEFINED_OBJECT.code());
            }
            return Integer.parseInt(port);
        }
    }

    private void drainThrough(String gateway) throws SQLException, InterruptedException {
        try (StreamingClient client = new StreamingClient(gateway)) {
            client.limitSilence(LONGEST_SILENCE);
            client.run("ALTER NODE " + node + " DRAIN");
            for (String shown = ""; !isDrained(client); Thread.sleep(POLL)) {
                String[] left = row(
                        client, "SELECT COUNT(*), COALESCE(SUM(bytes), 0) FROM system.replicas WHERE node = " + node);
                String progress = "%s segments and %s bytes are left on node %d.".formatted(left[0], left[1], node);
                if (!progress.equals(shown)) {
                    System.out.println(progress);
                    shown = progress;
                }
            }
        }
    }

    private boolean isDrained(StreamingClient client) throws SQLException {
        String duty = row(client, "SELECT duty FROM system.nodes WHERE node = " + node)[0];
        if (duty.equals("active")) {
            throw new IllegalStateException("Node " + node + " has been taken back into service.");
        }
        return duty.equals("drained");
    }

    private static String[] row(StreamingClient client, String sql) throws SQLException {
        List<String[]> rows = new ArrayList<>();
        client.run(sql, rows::add);
        return rows.getFirst();
    }
}
