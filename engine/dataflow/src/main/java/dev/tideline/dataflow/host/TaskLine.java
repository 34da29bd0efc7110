package dev.tideline.dataflow.host;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that wait for a core. Urgent ones go first, the latest foremost. The rest go by their ranks, but every few turns
 * the one that has waited longest goes instead, so no rank stops a query altogether. Thread-safe.
 */
final class TaskLine {
    static final int TURNS_PER_FAIR_TURN = 5;

    private record Urgent(Runnable task, long look) {}

    private record Ranked(Runnable task, long rank, long number) {}

    private final Deque<Urgent> urgent = new ArrayDeque<>();
    private final SequencedSet<Ranked> byArrival = new LinkedHashSet<>();
    private final NavigableSet<Ranked> byRank =
            new TreeSet<>(Comparator.comparingLong(Ranked::rank).thenComparingLong(Ranked::number));
    private long added;
    private long turns;
    private volatile int size;

    /** The lowest rank goes first. */
    synchronized void add(Runnable task, long rank) {
        Ranked ranked = new Ranked(task, rank, added++);
        byArrival.add(ranked);
        byRank.add(ranked);
        count();
        notify();
    }

    synchronized void addUrgent(Runnable task, long look) {
        urgent.addFirst(new Urgent(task, look));
        count();
        notify();
    }

    synchronized Runnable take() throws InterruptedException {
        while (urgent.isEmpty() && byRank.isEmpty()) {
            wait();
        }
        Runnable first = pollUrgent();
        if (first != null) {
            return first;
        }
        Ranked next = ++turns % TURNS_PER_FAIR_TURN == 0 ? byArrival.getFirst() : byRank.getFirst();
        byArrival.remove(next);
        byRank.remove(next);
        count();
        return next.task();
    }

    synchronized @Nullable Runnable pollUrgent() {
        Urgent first = urgent.pollFirst();
        count();
        return first == null ? null : first.task();
    }

    synchronized boolean hasUrgentFromBefore(long look) {
        return !urgent.isEmpty() && urgent.getLast().look() < look;
    }

    int size() {
        return size;
    }

    private void count() {
        size = urgent.size() + byRank.size();
    }
}
