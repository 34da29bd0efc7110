package dev.tideline.drill.clients;

import dev.tideline.drill.history.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Looks at the cluster as an operator would, through its system tables. */
public final class Observer {
    private static final Duration HEALING_LIMIT = Duration.ofMinutes(5);
    private static final int VOTERS = 5;
    private static final int COPIES = 3;

    private final Gateways gateways;

    public Observer(Gateways gateways) {
        this.gateways = gateways.withPatience(Duration.ofSeconds(15));
    }

    /** The nodes for which a condition on system.nodes holds. None, if the gateway does not answer. */
    public Set<Integer> nodesWhere(int gateway, String condition) {
        Set<Integer> nodes = new TreeSet<>();
        gateways.run(
                gateway,
                "",
                "SELECT node FROM system.nodes WHERE " + condition,
                row -> nodes.add(Integer.valueOf(row[0])));
        return nodes;
    }

    /** For each segment of a table, the nodes that hold it. */
    public Collection<Set<Integer>> holders(int gateway, String table) {
        Map<String, Set<Integer>> holders = new HashMap<>();
        gateways.run(
                gateway,
                "",
                "SELECT segment, node FROM system.replicas WHERE table_name = '" + table + "'",
                row -> holders.computeIfAbsent(row[0], _ -> new TreeSet<>()).add(Integer.valueOf(row[1])));
        return holders.values();
    }

    /**
     * Waits until these gateways all serve, five voters are up, and every segment has three copies on nodes that are up.
     *
     * @return what is still wrong after five minutes, or nothing
     */
    public String awaitWhole(List<Integer> serving) {
        long deadline = System.nanoTime() + HEALING_LIMIT.toNanos();
        String trouble = trouble(serving);
        while (!trouble.isEmpty() && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
            trouble = trouble(serving);
        }
        return trouble;
    }

    /** Throws unless the gateway says that the node has such a fault, or is down. */
    public void requireFault(int gateway, int node, String fault) {
        if (!nodesWhere(gateway, "state = 'down' OR fault LIKE '%" + fault + "%'")
                .contains(node)) {
            throw new IllegalStateException("Node %d did not name the fault of node %d".formatted(gateway, node));
        }
    }

    /** Throws if the cluster is not whole in time. */
    public void requireWhole(List<Integer> serving) {
        String trouble = awaitWhole(serving);
        if (!trouble.isEmpty()) {
            throw new IllegalStateException("The cluster did not heal: " + trouble);
        }
    }

    private String trouble(List<Integer> serving) {
        for (int node : serving) {
            Set<Integer> up = nodesWhere(node, "state = 'up'");
            if (up.size() != serving.size()) {
                return "node " + node + " sees " + up + " up, of " + serving;
            }
        }
        int gateway = serving.getFirst();
        Set<Integer> voters = nodesWhere(gateway, "state = 'up' AND voter");
        if (voters.size() < VOTERS) {
            return "the only voters up are " + voters;
        }
        Set<Integer> up = nodesWhere(gateway, "state = 'up'");
        List<String[]> copies = new ArrayList<>();
        Call call = gateways.run(
                gateway, "", "SELECT DISTINCT table_name, segment, node FROM system.replicas", copies::add);
        long wanting = copies.stream()
                .collect(Collectors.groupingBy(
                        copy -> copy[0] + "/" + copy[1],
                        Collectors.filtering(copy -> up.contains(Integer.valueOf(copy[2])), Collectors.counting())))
                .values()
                .stream()
                .filter(count -> count < COPIES)
                .count();
        return wanting > 0 ? wanting + " segments have fewer than three copies" : call.message();
    }
}
