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
    private static final int MOST_GATEWAYS = 40;

    int count() {
        return hosts.size();
    }

    public String url(int node) {
        String host = hosts.get(node);
        return "postgresql://tideline@%s/tideline"
                .formatted(host.contains(":") ? host : host + ":" + Connections.DEFAULT_PORT);
    }

    /** From the far end, because the slow machines and the voters are at the near one. */
    List<Integer> gateways(int clients) throws SQLException {
        Set<Integer> up = up();
        return IntStream.iterate(count() - 1, node -> node >= 0, node -> node - 1)
                .filter(up::contains)
                .limit(Math.min(clients, Math.min(MOST_GATEWAYS, count() / 2)))
                .boxed()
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
