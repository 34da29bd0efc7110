package dev.tideline.dataflow.worker;

import java.util.BitSet;
import java.util.Collection;

/**
 * Puts off the tasks of a repeated job whose states this node lacks. Those that it has then leave at once, and what idle
 * nodes take from the end of the queue is work that somebody had to do anyway. Guarded by its {@link TaskQueue}.
 */
final class HitsFirst {
    private final BitSet missed = new BitSet();
    private long hitWeight;
    private long missWeight;
    private boolean hasOnlyMisses;

    void hit(Task task) {
        hitWeight += task.work().weight();
    }

    void missed(Task task) {
        missWeight += missed.get(task.split()) ? 0 : task.work().weight();
        missed.set(task.split());
    }

    boolean isKnownMiss(Task task) {
        return missed.get(task.split());
    }

    boolean mayHitAny(Collection<Task> queue) {
        hasOnlyMisses = hasOnlyMisses || queue.stream().allMatch(this::isKnownMiss);
        return !hasOnlyMisses;
    }

    void noteNewTask() {
        hasOnlyMisses = false;
    }

    boolean areMostHits() {
        return hitWeight > missWeight;
    }
}
