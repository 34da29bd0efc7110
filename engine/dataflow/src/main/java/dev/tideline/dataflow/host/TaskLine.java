package dev.tideline.dataflow.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that wait for a core. Urgent ones go first, the latest foremost. Short queries' come next. Those and the rest go by their ranks, but every few turns
 * the one that has waited longest goes instead, so no rank stops a query altogether. Thread-safe.
 */
final class TaskLine {
    static final int TURNS_PER_FAIR_TURN = 5;

    /**
     * How many threads one wakes. Each of those wakes more, so whoever adds many tasks is soon done. A monitor would
     * let its waiters out one after another, and each takes a tenth of a millisecond to come.
     */
    private static final int FAN_OUT = 4;

    private static final class Sleeper {
        private final Thread thread = Thread.currentThread();
        private volatile boolean isCalled;

        void sleep() throws InterruptedException {
            while (!isCalled) {
                LockSupport.park(this);
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
            }
        }

        void wake() {
            isCalled = true;
            LockSupport.unpark(thread);
        }
    }

    private record Urgent(Runnable task, long look) {}

    private record Ranked(Runnable task, boolean isShort, long rank, long number) {}

    private final Deque<Urgent> urgent = new ArrayDeque<>();
    private final SequencedSet<Ranked> byArrival = new LinkedHashSet<>();
    private final NavigableSet<Ranked> byRank = new TreeSet<>(TaskLine::compare);

    /** The latest first, since its core is the likeliest to be awake. */
    private final Deque<Sleeper> sleepers = new ArrayDeque<>();

    private int onTheirWay;
    private long added;
    private long turns;
    private long taken;
    private long takenAtLastLook = -1;
    private volatile int size;

    private static int compare(Ranked one, Ranked other) {
        if (one.isShort() != other.isShort()) {
            return one.isShort() ? -1 : 1;
        }
        return one.rank() == other.rank()
                ? Long.compare(one.number(), other.number())
                : Long.compare(one.rank(), other.rank());
    }

    /** The lowest rank goes first. */
    void add(Runnable task, long rank) {
        add(task, false, rank);
    }

    void addShort(Runnable task, long rank) {
        add(task, true, rank);
    }

    private void add(Runnable task, boolean isShort, long rank) {
        List<Sleeper> called;
        synchronized (this) {
            Ranked ranked = new Ranked(task, isShort, rank, added++);
            byArrival.add(ranked);
            byRank.add(ranked);
            count();
            called = call(FAN_OUT - onTheirWay);
        }
        called.forEach(Sleeper::wake);
    }

    void addUrgent(Runnable task, long look) {
        List<Sleeper> called;
        synchronized (this) {
            urgent.addFirst(new Urgent(task, look));
            count();
            called = call(FAN_OUT - onTheirWay);
        }
        called.forEach(Sleeper::wake);
    }

    /** An interrupt means that the pool is closing. */
    Runnable take() throws InterruptedException {
        for (boolean wasCalled = false; ; wasCalled = true) {
            Sleeper self = new Sleeper();
            Runnable task;
            List<Sleeper> called;
            synchronized (this) {
                onTheirWay -= wasCalled ? 1 : 0;
                task = poll();
                called = call(FAN_OUT);
                if (task == null) {
                    sleepers.push(self);
                }
            }
            called.forEach(Sleeper::wake);
            if (task != null) {
                return task;
            }
            self.sleep();
        }
    }

    /** Up to so many sleepers, for the tasks that nobody is on the way to. The caller wakes them once it has left the lock. */
    private List<Sleeper> call(int most) {
        int count = Math.min(Math.min(most, size - onTheirWay), sleepers.size());
        if (count <= 0) {
            return List.of();
        }
        List<Sleeper> called = new ArrayList<>(count);
        while (called.size() < count) {
            called.add(sleepers.pop());
        }
        onTheirWay += count;
        return called;
    }

    private @Nullable Runnable poll() {
        Runnable first = pollUrgent();
        if (first != null || byRank.isEmpty()) {
            return first;
        }
        return remove(++turns % TURNS_PER_FAIR_TURN == 0 ? byArrival.getFirst() : byRank.getFirst());
    }

    private Runnable remove(Ranked next) {
        taken++;
        byArrival.remove(next);
        byRank.remove(next);
        count();
        return next.task();
    }

    synchronized @Nullable Runnable pollUrgentOrShort() {
        Runnable first = pollUrgent();
        return first == null && hasShort() ? remove(byRank.getFirst()) : first;
    }

    /** Whether a short query waits, and none but urgent tasks have been taken since the last call, at which one waited too. */
    synchronized boolean isShortHeldUp() {
        boolean isHeldUp = hasShort() && taken == takenAtLastLook;
        takenAtLastLook = hasShort() ? taken : -1;
        return isHeldUp;
    }

    private boolean hasShort() {
        return !byRank.isEmpty() && byRank.getFirst().isShort();
    }

    private @Nullable Runnable pollUrgent() {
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
