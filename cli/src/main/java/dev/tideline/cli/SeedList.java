package dev.tideline.cli;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.server.access.Protection;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Finds the other nodes of a cluster, for a client that was given only one. */
final class SeedList {
    private static final int ENOUGH = 8;

    private SeedList() {}

    /** URLs with the same user and options, in a random order, so that the clients of a lost node spread out. */
    static List<String> of(String url) throws SQLException {
        URI uri = Connections.parse(url);
        List<String[]> nodes = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(url)) {
            client.run("SELECT host, port FROM system.nodes WHERE state = 'up'", nodes::add);
        } catch (StreamingClient.NodeError e) {
            if (Loader.isNodeAway(e)) {
                throw e;
            }
            // Whatever the node objects to, the real work will meet it and report it.
            return List.of();
        }
        // Seen through a tunnel, their loopback is not ours, where another cluster may be listening.
        boolean sameMachine = Protection.isLoopback(uri.getHost())
                && nodes.stream().anyMatch(node -> Integer.parseInt(node[1]) == Connections.port(uri));
        Collections.shuffle(nodes);
        return nodes.stream()
                .filter(node -> sameMachine || !Protection.isLoopback(node[0]))
                .limit(ENOUGH)
                .map(node -> at(uri, node[0], node[1]))
                .toList();
    }

    private static String at(URI uri, String host, String port) {
        String user = uri.getRawUserInfo() == null ? "" : uri.getRawUserInfo() + "@";
        String options = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
        return "postgresql://" + user + (host.contains(":") ? "[" + host + "]" : host) + ":" + port + "/tideline"
                + options;
    }
}
