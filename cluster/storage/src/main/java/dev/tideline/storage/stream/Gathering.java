package dev.tideline.storage.stream;

import dev.tideline.columns.Batches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The offers that wait for one table's next entry, and when they go. They wait only for as many writers as have lately been
 * in the stream at once. A lone writer never overlaps itself, whatever connections it uses, and so never waits. Not thread-safe.
 */
final class Gathering {
    private static final int MAX_MEMBERS = 256;
    private static final long MAX_BYTES = 4 << 20;

    /** Writers that take turns may never all overlap. So after this many full groups, the next waits for one more. */
    private static final int FULL_BEFORE_TRYING = 8;

    private static final int GAPS_REMEMBERED = 8;

    record Waiting(Offer offer, long cameNanos, long bytes, CompletableFuture<StreamVerdict> verdict) {
        Waiting(Offer offer, long cameNanos) {
            this(offer, cameNanos, Batches.bytes(offer.rows()), new CompletableFuture<>());
        }

        /** By then its gateway is withdrawing it. */
        boolean isOverdue(long nowNanos) {
            return nowNanos - cameNanos > offer.patienceNanos();
        }
    }

    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private long bytes;
    private int underWay;
    private int expected = 1;
    private int fullInARow;
    private long lastCameNanos;
    private boolean hasHadAny;

    /** Between two offers, lately. */
    private long usualGapNanos;

    void add(Waiting member) {
        if (hasHadAny) {
            usualGapNanos += (member.cameNanos() - lastCameNanos - usualGapNanos) / GAPS_REMEMBERED;
        }
        hasHadAny = true;
        lastCameNanos = member.cameNanos();
        waiting.add(member);
        bytes += member.bytes();
        expected = Math.clamp(waiting.size() + underWay, expected, MAX_MEMBERS);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Zero or less once they should go. */
    long nanosUntilDue(long nowNanos) {
        long least = waiting.size() >= expected || bytes >= MAX_BYTES ? 0 : Long.MAX_VALUE;
        for (Waiting member : waiting) {
            // Rare commits overlap only after a stall, and the next would not come in time.
            long holdNanos =
                    member.offer().holdNanos() > usualGapNanos ? member.offer().holdNanos() : 0;
            least = Math.min(least, member.cameNanos() + holdNanos - nowNanos);
        }
        return least;
    }

    /** The next entry's members, in the order in which they came. */
    List<Waiting> take() {
        if (waiting.size() < expected) {
            expected = (expected + waiting.size()) / 2;
            fullInARow = 0;
        } else if (expected > 1 && ++fullInARow >= FULL_BEFORE_TRYING) {
            expected = Math.min(expected + 1, MAX_MEMBERS);
        }
        List<Waiting> group = new ArrayList<>();
        for (long left = bytes - MAX_BYTES; !waiting.isEmpty() && group.size() < MAX_MEMBERS && bytes > left; ) {
            group.add(waiting.remove());
            bytes -= group.getLast().bytes();
        }
        underWay += group.size();
        return group;
    }

    /** Call before their writers are told, and so can come again. */
    void noteEnd(List<Waiting> group) {
        underWay -= group.size();
    }
}
