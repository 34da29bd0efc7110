package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets the branches of a wide union send their rows a few at a time. Every node may send so much for each job before
 * it is asked for more, so many jobs at once would swamp the gateway. Likewise before a shuffle, where each job keeps
 * a draft of its output on every core. A query of very many stages also runs only some at a time, since each that runs
 * has a scheduler, whose memory and work grow with its splits. Lives on the control thread.
 */
public final class Turns {
    private static final int BRANCHES_AT_ONCE = 2;
    private static final int STAGES_AT_ONCE = 16;

    private static final long STANDSTILL = 400 * MILLISECOND;
    private static final long WATCH_INTERVAL = 50 * MILLISECOND;

    private final Query query;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private final int atOnce;
    private int allowed;
    private int taken;
    private boolean watching;
    private long quietNanos;

    /** The holders of the partitions for which passes that have given up their turns are still waiting. */
    private final Set<Set<Integer>> keptDeadlines = new HashSet<>();

    private Turns(Query query, int atOnce) {
        this.query = query;
        this.atOnce = atOnce;
        this.allowed = atOnce;
    }

    static Turns amongAllStages(Query query) {
        return new Turns(query, STAGES_AT_ONCE);
    }

    /** Has the branches of a union take turns, if they are many. Small ones need not wait. Call while wiring. */
    public static void ifWide(Query query, List<Stage> branches) {
        if (branches.size() > BRANCHES_AT_ONCE) {
            Turns turns = new Turns(query, BRANCHES_AT_ONCE);
            branches.stream()
                    .filter(stage -> stage.scanSplitCount() > query.nodeCount())
                    .forEach(stage -> stage.takeTurns(turns));
        }
    }

    void take(Runnable start) {
        waiting.add(start);
        startMore();
    }

    boolean isAwaited() {
        return !waiting.isEmpty();
    }

    /** Takes the holders that a pass waits for, and returns those whose deadline no other pass keeps. */
    List<Set<Integer>> keepDeadlines(List<Set<Integer>> awaited) {
        return awaited.stream().filter(keptDeadlines::add).toList();
    }

    void dropDeadlines(List<Set<Integer>> kept) {
        kept.forEach(keptDeadlines::remove);
    }

    void giveBack() {
        taken--;
        startMore();
    }

    private void startMore() {
        while (taken < allowed && !waiting.isEmpty()) {
            taken++;
            query.decide(waiting.remove());
        }
        if (!watching && !waiting.isEmpty()) {
            watching = true;
            query.host().controlAfter(WATCH_INTERVAL, () -> query.decide(this::watch));
        }
    }

    /** Branches that wait for an unreachable partition send nothing, and must not hold the others' rows back. */
    private void watch() {
        watching = false;
        quietNanos = query.isCongested() ? 0 : Math.min(quietNanos + WATCH_INTERVAL, query.stillNanos());
        if (quietNanos >= STANDSTILL) {
            quietNanos = 0;
            allowed = taken + atOnce;
        }
        startMore();
    }
}
