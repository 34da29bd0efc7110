package dev.tideline.acceptance.queries;

import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;

/** Counts how the cluster says that it ran the queries. Nodes remember only their latest, so it is taken often. */
final class Census {
    private final Set<String> seen = new HashSet<>();
    private final String url;
    private final Tally tally;

    Census(String url, Tally tally) {
        this.url = url;
        this.tally = tally;
    }

    synchronized void take() throws SQLException {
        try (StreamingClient client = new StreamingClient(url)) {
            client.run(
                    """
                    SELECT node, query_id, tactics, retries FROM system.queries
                    WHERE state <> 'running' AND text ~ '^[(SW]' AND text NOT LIKE '%system.queries%'""",
                    row -> {
                        if (seen.add(row[0] + " " + row[1])) {
                            tally.add("runs", 1);
                            tally.add("runs with: a failed task", row[3].equals("0") ? 0 : 1);
                            for (String tactic : row[2].isEmpty() ? new String[0] : row[2].split(", ")) {
                                tally.add("runs with: " + tactic, 1);
                            }
                        }
                    });
        }
    }
}
