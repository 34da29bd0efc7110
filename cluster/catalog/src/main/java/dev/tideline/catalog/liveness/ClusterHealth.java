package dev.tideline.catalog.liveness;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The one account of which nodes and links half work. Every node draws it from the same gossip, and so comes to the same
 * verdicts. It holds only hints: a wrong one costs time, and never an answer.
 *
 * <p>Sick means sicker than most. If half of the nodes have the same trouble it is overload, and nobody is to blame.
 */
public final class ClusterHealth {
    public static final ClusterHealth WELL = new ClusterHealth(Map.of());

    private static final int MOST_NAMED = 8;

    private final Map<Integer, Symptoms> up;
    private final Map<Integer, SortedSet<Integer>> cuts = new HashMap<>();
    private final Set<Integer> slowProcessors;
    private final Set<Integer> slowDisks;
    private final Set<Integer> cutOff;

    /** @param up what each node that is up says of itself */
    ClusterHealth(Map<Integer, Symptoms> up) {
        this.up = up;
        up.forEach((node, symptoms) -> symptoms.cutFrom().stream()
                .filter(up::containsKey)
                .forEach(other -> {
                    cuts.computeIfAbsent(node, _ -> new TreeSet<>()).add(other);
                    cuts.computeIfAbsent(other, _ -> new TreeSet<>()).add(node);
                }));
        slowProcessors = ifFew(node -> symptoms(node).processor() != Slowness.NONE);
        slowDisks = ifFew(node -> symptoms(node).slowDisk());
        cutOff = ifFew(this::isToBlameForItsCuts);
    }

    /** It gets little of its processors. */
    public boolean isSlow(int node) {
        return !slowProcessors.isEmpty() && slowProcessors.contains(node);
    }

    /** It has been slow for seconds. */
    public boolean staysSlow(int node) {
        return isSlow(node) && symptoms(node).processor() == Slowness.LASTING;
    }

    /** A sync takes it over a second. */
    public boolean hasSlowDisk(int node) {
        return slowDisks.contains(node);
    }

    /** Both are up, but full-sized packets do not pass between them, in one direction or both. */
    public boolean isCut(int node, int other) {
        return !cuts.isEmpty() && cutFrom(node).contains(other);
    }

    /** It has lost several links, and more than the nodes at their other ends have. */
    public boolean isCutOff(int node) {
        return !cutOff.isEmpty() && cutOff.contains(node);
    }

    /** Whether it reaches every node that is not itself cut off, and so can gather from all that should be given work. */
    public boolean reachesAll(int node) {
        return cutOff.containsAll(cutFrom(node));
    }

    /** Whether it could keep something in memory for all gateways, and none would wait for it. */
    public boolean canServeAll(int node) {
        return !isSlow(node) && !isCutOff(node) && reachesAll(node);
    }

    /** Whether others would wait for it, if it led or took their files. */
    public boolean isImpaired(int node) {
        return isSlow(node) || hasSlowDisk(node) || isCutOff(node);
    }

    /** Likewise for seconds now, so that it is worth a change of leader or of voters. */
    public boolean staysImpaired(int node) {
        return staysSlow(node) || hasSlowDisk(node) || isCutOff(node);
    }

    /** For people: the node's sick parts, or nothing. A link counts against both its ends, unless one is to blame. */
    public String faults(int node) {
        List<String> faults = new ArrayList<>();
        if (staysSlow(node)) {
            faults.add("slow processor");
        }
        if (symptoms(node).failedDisks() != FailedDisks.NONE) {
            faults.add("failed disk");
        } else if (hasSlowDisk(node)) {
            faults.add("slow disk");
        }
        if (isCutOff(node) || !reachesAll(node)) {
            SortedSet<Integer> others = cutFrom(node);
            faults.add("no link to "
                    + others.stream().limit(MOST_NAMED).map(String::valueOf).collect(joining(" "))
                    + (others.size() > MOST_NAMED ? " and more" : ""));
        }
        return String.join(", ", faults);
    }

    private SortedSet<Integer> cutFrom(int node) {
        return cuts.getOrDefault(node, Collections.emptySortedSet());
    }

    private Symptoms symptoms(int node) {
        return up.getOrDefault(node, Symptoms.NONE);
    }

    private boolean isToBlameForItsCuts(int node) {
        int lost = cutFrom(node).size();
        return 2
                        * cutFrom(node).stream()
                                .filter(other -> 2 * cutFrom(other).size() <= lost)
                                .count()
                > lost;
    }

    private Set<Integer> ifFew(IntPredicate isSick) {
        Set<Integer> sick = up.keySet().stream().filter(isSick::test).collect(Collectors.toUnmodifiableSet());
        return 2 * sick.size() < up.size() ? sick : Set.of();
    }
}
