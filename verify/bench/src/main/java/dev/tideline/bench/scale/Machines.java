package dev.tideline.bench.scale;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster on other machines, some of which may be missing. A node's number is its place in the list of hosts. */
public record Machines(List<String> hosts) {
    int count() {
        return hosts.size();
    }

    public String url(int node) {
        String host = hosts.get(node);
        return "postgresql://tideline@%s/tideline"
                .formatted(host.contains(":") ? host : host + ":" + Connections.DEFAULT_PORT);
    }

    List<Integer> gateways(int clients) throws SQLException {
        return spread(up(), clients);
    }

    /** At even intervals, so that every cell has its share. A lone client gets the last node, which is neither slowed nor a voter. */
    static List<Integer> spread(Set<Integer> up, int clients) {
        List<Integer> nodes = up.stream().sorted().toList().reversed();
        int gateways = Math.min(clients, nodes.size());
        return IntStream.range(0, gateways)
                .mapToObj(gateway -> nodes.get(gateway * nodes.size() / gateways))
                .toList();
    }

    Set<Integer> up() throws SQLException {
        return rows("SELECT node FROM system.nodes WHERE state = 'up'").stream()
                .map(row -> Integer.valueOf(row[0]))
                .collect(Collectors.toSet());
    }

    /** Asks a node near the far end, but not the lone client's gateway, whose work is being measured. */
    List<String[]> rows(String sql) throws SQLException {
        for (int node = count() - 2; ; node--) {
            try (StreamingClient client = new StreamingClient(url(node))) {
                List<String[]> rows = new ArrayList<>();
                client.run(sql, rows::add);
                return rows;
            } catch (SQLException failure) {
                if (!isConnectionLost(failure) || node <= count() - 4) {
                    throw failure;
                }
            }
        }
    }

    long number(String sql) throws SQLException {
        return Long.parseLong(rows(sql).getFirst()[0]);
    }

    static boolean isConnectionLost(SQLException failure) {
        return String.valueOf(failure.getSQLState()).startsWith("08");
    }

    /** Returns whether it came true in time. An error from a cluster that is still forming counts as "not yet". */
    static boolean await(Duration patience, Callable<Boolean> condition) throws Exception {
        return await(patience, Duration.ofSeconds(1), condition);
    }

    static boolean await(Duration patience, Duration interval, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + patience.toNanos();
        while (true) {
            boolean late = System.nanoTime() > deadline;
            try {
                if (condition.call()) {
                    return true;
                } else if (late) {
                    return false;
                }
            } catch (SQLException failure) {
                if (late) {
                    throw failure;
                }
            }
            Thread.sleep(interval);
        }
    }
}
