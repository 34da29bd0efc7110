package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** What a scheduler knows of one node's part in its job. Times are on the job's own clock. */
final class NodeProgress {
    private static final long FIRST_POLL = 250 * MILLISECOND;
    private static final long RAREST_POLL = 2 * SECOND;

    final int node;

    /** The splits that it was given, and has neither delivered nor returned. */
    final BitSet owed = new BitSet();

    /** All that it was ever given. It may still be at work on any, whatever was written off. Empty in a long scan. */
    final BitSet given = new BitSet();

    /** Those that it has given back since their disk is slow. It would read them if it were asked again. */
    final Set<Integer> onSlowDisk = new HashSet<>(0);

    int sequence;
    /** Of the latest assignment that had any splits. */
    int workSequence;

    boolean knowsJob;

    /** It does not keep the broadcasts that the job names. */
    boolean lacksRows;

    /** Its first assignment went by {@link Spreading}, and it has said nothing since. */
    boolean awaitsSpread;
    /** It has dropped the job for want of memory, and has delivered nothing since. */
    boolean crowdedOut;
    /** It has handed splits back unasked. It then soon looks idle, but other queries still have its cores. */
    boolean wasFull;
    /** Its share of the backlog has been dealt to others, since the query found it unfit. */
    boolean unfit;
    /** It waits for a piece, and has had no list of them since it said so. */
    boolean stalled;

    /** It is overdue, so what it owes is also given to others. */
    boolean straggling;

    /** When it was due, as of the last time that it was found straggling. */
    long wasDueAt;

    /** It has been relieved once for failing the query elsewhere. What it is given after that, nobody else could do. */
    boolean relieved;

    /** Its last portion took far longer than its peers' would have, so it is trusted with only one split at a time. */
    boolean crawling;

    /** The client has been told that it is down or throttled. */
    boolean reported;

    /** Since when the budget has refused to have what it owes done twice. The future, if it has not. */
    long hedgeRefusedAt = Long.MAX_VALUE;

    /** When it first had nothing left to do. The future, until then. */
    long finishedAt = Long.MAX_VALUE;

    long polledAt;

    /** Until then it is not asked to give splits back. */
    long recallableAt;

    /** While it is late: the question that it has yet to answer, and when that was asked. */
    long ping;

    long pingedAt = Long.MAX_VALUE;

    /** How much other work it last said was waiting for its cores. */
    int rivals;

    /** It last said that it waits for its disks, and so wants all its share. */
    boolean readsDisk;

    /** It is due so much later, since all disks are busy. */
    long excusedNanos;

    /** When it was given each split, the earliest first. Those that it no longer owes are left out in passing. */
    private final LinkedHashMap<Integer, Long> givenAt = new LinkedHashMap<>();

    private long blockedAt;
    private long assignedWeight;
    private long remainingWeight;
    private long firstAssignedAt;
    private long lastAssignedAt;
    private long weightAtLastAssignment;
    private double nanosPerWeight = Double.NaN;

    NodeProgress(int node) {
        this.node = node;
    }

    /** @param extraWeight puts off the time at which it is due, for work that is part of no split */
    void give(List<Integer> portion, DrawnSplits splits, long extraWeight, long now) {
        firstAssignedAt = assignedWeight == 0 ? now : firstAssignedAt;
        for (int split : portion) {
            if (!owed.get(split)) {
                givenAt.putLast(split, now);
            }
            owed.set(split);
            given.set(split, !splits.forgets());
            long weight = splits.weight(split);
            assignedWeight += weight;
            remainingWeight += weight;
            // Only new work puts off the poll, which alone finds out that a node never got the job.
            polledAt = now;
        }
        sequence++;
        workSequence = portion.isEmpty() ? workSequence : sequence;
        stalled = false;
        restartTimer(now);
        weightAtLastAssignment += extraWeight;
    }

    boolean hasFinished() {
        return sequence > 0 && owed.isEmpty();
    }

    /** It has said that it cannot get on, so the time until now was not spent working. */
    void blocked(long now) {
        blockedAt = now;
    }

    /** For how long it has been at the oldest of its splits that are still wanted. */
    long oldestAttemptNanos(IntPredicate isCounted, long now) {
        while (givenAt.firstEntry() instanceof Map.Entry<Integer, Long> oldest) {
            if (owed.get(oldest.getKey()) && !isCounted.test(oldest.getKey())) {
                return now - Math.max(oldest.getValue(), blockedAt);
            }
            givenAt.pollFirstEntry();
        }
        return 0;
    }

    void restartTimer(long now) {
        lastAssignedAt = now;
        weightAtLastAssignment = remainingWeight;
    }

    void reported(long remaining, long now) {
        remainingWeight = remaining;
        if (assignedWeight > remaining && !straggling) {
            nanosPerWeight = (double) (now - firstAssignedAt) / (assignedWeight - remaining);
        }
    }

    /** A node that keeps working without a word is asked ever less often. */
    boolean isDuePoll(long now) {
        return now - polledAt > Math.clamp((polledAt - lastAssignedAt) / 2, FIRST_POLL, RAREST_POLL);
    }

    /** It has given back so much unstarted, which says nothing of its pace, and makes it due sooner. */
    void recalled(long weight, long remaining) {
        assignedWeight -= weight;
        weightAtLastAssignment = Math.max(0, weightAtLastAssignment - weight);
        remainingWeight = remaining;
    }

    void forgetDebts() {
        assignedWeight -= remainingWeight;
        remainingWeight = 0;
        owed.clear();
    }

    /** It has not got through even its first portion. */
    boolean hasBarelyBegun() {
        return Double.isNaN(nanosPerWeight);
    }

    long remainingWeight() {
        return remainingWeight;
    }

    /** Its pace so far, waiting included, or NaN before its first report. */
    double nanosPerWeight() {
        return nanosPerWeight;
    }

    /**
     * A node that waits for its disks asks for its whole share at its first miss, long before that can show its pace. But it is
     * no faster than if it finished now.
     */
    double nanosPerWeightAsOf(long now) {
        return readsDisk && !owed.isEmpty() && assignedWeight > 0
                ? Math.max(nanosPerWeight, (double) (now - firstAssignedAt) / assignedWeight)
                : nanosPerWeight;
    }

    /** When it would finish at the given pace. Reports do not move this, or a trickle would pass for speed. */
    long dueAt(double nanosPerWeight) {
        return lastAssignedAt + excusedNanos + (long) (weightAtLastAssignment * nanosPerWeight);
    }
}
