package dev.tideline.cli;

import static java.util.stream.Collectors.joining;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.SqlState;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        sortOptions = false,
        description = {
            "Shows a cluster's nodes, data and queries.",
            "The exit code is 0 only if every node in service is up, every voter can vote, every disk and link works, and all data has all its copies."
        })
final class StatusCommand implements Callable<Integer> {
    /** In a larger cluster, only the nodes that vote or need attention are listed. */
    private static final int MOST_LISTED = 24;

    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);

    private record Node(String number, String address, boolean up, String duty, String rack, String vote) {
        boolean isMissed() {
            return !up && !duty.equals("drained");
        }

        boolean isNotable() {
            return isMissed() || duty.equals("draining") || !vote.isEmpty();
        }
    }

    @Option(names = "--url", paramLabel = "URL", description = "Any node. The default is ${DEFAULT-VALUE}.")
    private String url = Connections.DEFAULT_URL;

    @Option(names = "--dir", paramLabel = "DIR", description = "Instead, a local cluster.")
    private Path directory;

    private final List<String> troubles = new ArrayList<>();
    private boolean isOneProcess;

    @Override
    public Integer call() throws SQLException {
        if (directory == null) {
            show(url);
        } else {
            LocalCluster cluster = LocalCluster.existing(directory);
            SortedMap<Integer, String> waits = cluster.waits();
            if (waits.isEmpty()
                    || cluster.nodes().stream()
                            .anyMatch(node -> !waits.containsKey(node)
                                    && cluster.process(node).isPresent())) {
                show(cluster.urlOfServingNode(node -> !waits.containsKey(node)));
            }
            waits.forEach((node, why) -> System.out.printf("node %-3d %s%n", node, why));
            if (!waits.isEmpty()) {
                troubles.add("nodes waiting: "
                        + waits.keySet().stream().map(String::valueOf).collect(joining(", ")));
            }
        }
        System.out.println(troubles.isEmpty() ? "HEALTHY" : "DEGRADED: " + String.join("; ", troubles));
        return troubles.isEmpty() ? 0 : 1;
    }

    private void show(String gateway) throws SQLException {
        try (StreamingClient client = new StreamingClient(gateway, LONGEST_SILENCE)) {
            client.limitSilence(LONGEST_SILENCE);
            client.run("SET statement_timeout = '5s'");
            showNodes(client);
            showFaults(client);
            showDisks(client);
            showData(client);
            checkPast(client);
            showQueries(client);
            showErasure(client);
            checkVotes(client);
        } catch (SQLException e) {
            if (!SqlState.STARTING_UP.code().equals(e.getSQLState())) {
                throw e;
            }
            System.out.println(e.getMessage());
            troubles.add("the node does not answer SQL yet");
        }
    }

    private void showNodes(StreamingClient client) throws SQLException {
        List<Node> nodes = new ArrayList<>();
        client.run(
                "SELECT node, host, port, state, duty, rack, CASE WHEN leader THEN 'leader' WHEN voter THEN 'voter'"
                        + " ELSE '' END FROM system.nodes ORDER BY node",
                row -> nodes.add(new Node(row[0], row[1] + ":" + row[2], row[3].equals("up"), row[4], row[5], row[6])));
        int width =
                nodes.stream().mapToInt(node -> node.address().length()).max().orElse(1);
        String format = "%4s  %-" + width + "s  %-5s  %-8s  %-7s  %s";
        System.out.println(format.formatted("node", "address", "state", "duty", "catalog", "rack"));
        nodes.stream()
                .filter(node -> nodes.size() <= MOST_LISTED || node.isNotable())
                .map(node -> format.formatted(
                        node.number(),
                        node.address(),
                        node.up() ? "up" : "down",
                        node.duty(),
                        node.vote(),
                        node.rack()))
                .forEach(line -> System.out.println(line.stripTrailing()));
        System.out.printf(
                "%nnodes    %d of %d up%n", nodes.stream().filter(Node::up).count(), nodes.size());
        isOneProcess = nodes.size() == 1;
        if (isOneProcess) {
            System.out.println("copies   1: a single process keeps one copy, and only a backup outlives its disk");
        }
        List<String> missed =
                nodes.stream().filter(Node::isMissed).map(Node::number).toList();
        if (!missed.isEmpty()) {
            troubles.add("nodes down: " + String.join(", ", missed));
        }
    }

    /** A slow node is named, but costs no copy and no answer, so it may be restarted or served like any other. */
    private void showFaults(StreamingClient client) throws SQLException {
        List<String[]> sick = new ArrayList<>();
        try {
            client.run("SELECT node, fault FROM system.nodes WHERE fault <> '' ORDER BY node", sick::add);
        } catch (SQLException e) {
            // As for the disks: during an upgrade, this asks nodes that have no such column.
            System.out.println("sick     unknown (" + e.getSQLState() + ")");
        }
        sick.stream().limit(MOST_LISTED).forEach(row -> System.out.printf("sick     node %s: %s%n", (Object[]) row));
        String cut = sick.stream()
                .filter(row -> row[1].contains("no link"))
                .map(row -> row[0])
                .collect(joining(", "));
        if (!cut.isEmpty()) {
            troubles.add("nodes with cut links: " + cut);
        }
    }

    private void showDisks(StreamingClient client) {
        try {
            DiskStatus disks = DiskStatus.ask(client);
            disks.lines(MOST_LISTED).forEach(System.out::println);
            troubles.addAll(disks.troubles());
        } catch (SQLException e) {
            // An earlier build has no such table, and a node that does not answer is named below.
            System.out.println("disks    unknown (" + e.getSQLState() + ")");
        }
    }

    /** The one part that needs the catalog, and so the one that shows whether it works. */
    private void showData(StreamingClient client) {
        try {
            client.run(
                    "SELECT COUNT(*), COALESCE(SUM(row_count), 0), COALESCE(SUM(bytes), 0) FROM system.tables",
                    row -> System.out.printf(
                            "tables   %s, with %,d rows in %,d MB%n",
                            row[0], Long.parseLong(row[1]), Long.parseLong(row[2]) >> 20));
            client.run(
                    "SELECT COALESCE(SUM(segments), 0), COALESCE(SUM(under_replicated), 0), COALESCE(SUM(to_move), 0),"
                            + " COALESCE(SUM(to_compact), 0) FROM system.storage",
                    row -> {
                        System.out.printf(
                                "segments %s: %s short of copies, %s to move, %s to compact%n", (Object[]) row);
                        if (!row[1].equals("0")) {
                            troubles.add(row[1]
                                    + (isOneProcess
                                            ? " segments have lost their only copy"
                                            : " segments have fewer than three copies"));
                        }
                    });
        } catch (SQLException e) {
            troubles.add("the catalog does not answer (" + e.getSQLState() + ")");
        }
    }

    /** No table lists these files, so only their holders know of them. */
    private void checkPast(StreamingClient client) {
        try {
            client.run(
                    "SELECT 1 FROM system.disks WHERE past_under_replicated > 0 LIMIT 1",
                    _ -> troubles.add("files that only the past needs may be short of copies"));
        } catch (SQLException e) {
            // As for the disks.
            System.out.println("past     unknown (" + e.getSQLState() + ")");
        }
    }

    /** This asks every node, and one that has only just frozen still counts as up. */
    private void showQueries(StreamingClient client) {
        try {
            // Less one, which is this query.
            client.run(
                    "SELECT COUNT(*) FILTER (WHERE state = 'running') - 1, COUNT(*) FILTER (WHERE state = 'queued')"
                            + " FROM system.queries",
                    row -> System.out.printf("queries  %s running, %s queued%n", (Object[]) row));
        } catch (SQLException e) {
            troubles.add("the nodes do not all list their queries (" + e.getSQLState() + ")");
        }
    }

    /** Says nothing unless something waits to be erased, or never will be. */
    private void showErasure(StreamingClient client) {
        try {
            client.run(
                    "SELECT node, bytes, path FROM system.set_aside ORDER BY 1, 3",
                    row -> System.out.printf("set aside, and never erased: node %s, %s bytes, %s%n", (Object[]) row));
            client.run(
                    "SELECT SUM(deleted_rows), SUM(to_purge), MAX(waited), MAX(erase_within), BOOL_OR(is_overdue)"
                            + " FROM system.erasure HAVING SUM(to_purge) > 0",
                    row -> {
                        System.out.printf(
                                "erasure  %s deleted rows; %s segments to purge, the oldest for %s of %s%n",
                                (Object[]) row);
                        if (row[4].equals("t")) {
                            troubles.add("erasure is overdue");
                        }
                    });
        } catch (SQLException e) {
            // A catalog that does not answer has been named already, and an earlier build has no such tables.
            System.out.println("erasure  unknown (" + e.getSQLState() + ")");
        }
    }

    /** Voters that are down have been named already. */
    private void checkVotes(StreamingClient client) {
        try {
            String unable = Votes.ask(client).unable().stream()
                    .filter(Votes.Voter::answered)
                    .map(voter -> String.valueOf(voter.number()))
                    .collect(joining(", "));
            if (!unable.isEmpty()) {
                troubles.add("voters that cannot vote: " + unable + " (is a disk full? see their logs)");
            }
        } catch (SQLException e) {
            if (!Votes.isOfAnEarlierBuild(e)) {
                troubles.add("the voters do not all say whether they can vote (" + e.getSQLState() + ")");
            }
        }
    }
}
