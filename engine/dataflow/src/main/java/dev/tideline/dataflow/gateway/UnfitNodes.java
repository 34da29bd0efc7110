package dev.tideline.dataflow.gateway;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The nodes that answer the gateway, and yet fail a query's work: they cannot spill, or cannot talk to their peers. They
 * get only the splits that nobody else can do. This is not hedging, and so holds whether that is on or off.
 */
final class UnfitNodes {
    /** If more seem cut off than this, or than a quarter of all, it is the network that is busy. */
    private static final int MOST_CUT_OFF = 3;

    private static final int SPARE_REPLICAS = 2;

    private final int gateway;
    private final int mostCutOff;
    /** For each node, those between which and it a fetch has been given up. */
    private final Map<Integer, Set<Integer>> strangers = new TreeMap<>();

    /** Pairs that do not answer each other's pings, though both answer the scheduler. No busy network explains that. */
    private final Set<Set<Integer>> provedCuts = new HashSet<>();

    private final Set<Integer> diskless = new TreeSet<>();
    private final Set<Integer> cutOff = new TreeSet<>();
    /** Those that were cut off, and yet had to keep a piece, since no fit node could make it. */
    private final Set<Integer> indispensable = new TreeSet<>();

    private final Set<Integer> all = new TreeSet<>();

    UnfitNodes(int gateway, int nodeCount) {
        this.gateway = gateway;
        this.mostCutOff = Math.max(MOST_CUT_OFF, nodeCount / 4);
    }

    Set<Integer> all() {
        return all;
    }

    /** Whether some reducers cannot fetch what the node holds. */
    boolean isCutOff(int node) {
        return cutOff.contains(node);
    }

    /** Returns whether that is news. */
    boolean cannotSpill(int node) {
        diskless.add(node);
        return all.add(node);
    }

    /** Of two nodes that cannot talk, the one with more such trouble is blamed, or else both. Returns whether that changes who is unfit. */
    boolean unreached(int reader, List<Integer> holders) {
        return unreached(reader, holders, false);
    }

    /** @param isProved by pings. A node may be blamed for each such link, however many they are. */
    boolean unreached(int reader, List<Integer> holders, boolean isProved) {
        boolean isNews = false;
        for (int holder : holders) {
            if (holder != reader) {
                isNews |=
                        strangers.computeIfAbsent(reader, _ -> new TreeSet<>()).add(holder);
                strangers.computeIfAbsent(holder, _ -> new TreeSet<>()).add(reader);
                isNews |= isProved && provedCuts.add(Set.of(reader, holder));
            }
        }
        if (!isNews) {
            return false;
        }
        List<Integer> blamed = blamed();
        cutOff.clear();
        blamed.stream().limit(mostBlamed()).forEach(cutOff::add);
        return recount();
    }

    /** A piece cannot leave this cut-off node, so those that cannot fetch it must give way. Returns whether that changes who is unfit. */
    boolean mustHold(int holder) {
        return indispensable.add(holder) && recount();
    }

    private int mostBlamed() {
        return Math.max(mostCutOff, provedCuts.size());
    }

    private boolean recount() {
        Set<Integer> before = Set.copyOf(all);
        all.clear();
        all.addAll(diskless);
        all.addAll(cutOff);
        indispensable.stream()
                .flatMap(holder -> strangers.get(holder).stream())
                .filter(reader -> reader != gateway && !isCutOff(reader))
                .distinct()
                .limit(mostBlamed())
                .forEach(all::add);
        return !all.equals(before);
    }

    /**
     * Worst first. Both ends of two links could be all the replicas of a partition, and nothing more is learnt of nodes
     * that get no work. So beyond two, a node is excused if all that it cannot talk to are blamed.
     */
    private List<Integer> blamed() {
        List<Integer> blamed = new ArrayList<>(strangers.keySet().stream()
                .filter(node -> strangers.get(node).stream().anyMatch(other -> trouble(other) <= trouble(node)))
                .sorted(Comparator.<Integer>comparingInt(node -> -trouble(node)).thenComparing(node -> !isCutOff(node)))
                .toList());
        for (Integer node : List.copyOf(blamed).reversed()) {
            if (blamed.size() > SPARE_REPLICAS && blamed.containsAll(strangers.get(node))) {
                blamed.remove(node);
            }
        }
        return blamed;
    }

    /** Whoever cannot talk to the gateway is of no use to the query, so the gateway is never the one to blame. */
    private int trouble(int node) {
        return node == gateway ? 0 : strangers.get(node).size();
    }
}
