package dev.tideline.server.queue;

import dev.tideline.catalog.state.Limit.Kind;
import dev.tideline.server.queue.Note.Report;
import dev.tideline.server.queue.Note.Ruling;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * One gateway's queries. It tells the admission controllers of the large ones, and obeys whichever answers first. Without
 * an answer it starts none. Small queries ask nobody. The {@link QueryQueue}'s lock guards it.
 */
final class LocalQueue {
    static final Duration LOOK_INTERVAL = Duration.ofMillis(50);

    private static final int SMALL_PER_USER = 8 * Runtime.getRuntime().availableProcessors();

    /** A controller that is this far behind, as after a pause, may see free seats that have long been taken. */
    private static final long STALE_NANOS = Duration.ofSeconds(2).toNanos();

    /** A waiting claim is answered twice in this time. */
    private static final Duration SILENCE_BEFORE_ASKING_ALL = Duration.ofSeconds(1);

    private record Lane(long user, QuerySize size) {}

    private final QueueHost host;
    private final Map<Long, Slot> slots = new LinkedHashMap<>();
    private final Map<Long, Long> unreportedMicros = new HashMap<>();
    private Report reported = new Report(List.of(), 0, 0, Map.of(), 0);

    /** Counted in looks, so that this node's own slowness is not held against the controllers. */
    private long unansweredLooks;

    /** The prompt controllers may be up, and yet out of this node's reach. It lasts until one of them answers. */
    private boolean asksAll;

    /** Since when queries have waited with only stale rulings, if they have. */
    private OptionalLong staleSince = OptionalLong.empty();

    LocalQueue(QueueHost host) {
        this.host = host;
    }

    void join(Slot slot) {
        slots.put(slot.query, slot);
        update();
    }

    void leave(Slot slot) {
        slots.remove(slot.query);
        charge(slot);
        update();
    }

    boolean isIdle() {
        return slots.isEmpty();
    }

    /** Call every {@link #LOOK_INTERVAL}, unless it is idle. */
    void look() {
        slots.values().forEach(slot -> slot.look(host.lagNanos()));
        unansweredLooks = reported.anyWaits() ? unansweredLooks + 1 : 0;
        Duration unanswered = LOOK_INTERVAL.multipliedBy(unansweredLooks);
        asksAll |= unanswered.compareTo(SILENCE_BEFORE_ASKING_ALL) > 0;
        slots.values().forEach(slot -> slot.giveUpIfUnansweredFor(unanswered));
        update();
    }

    void obey(int controller, Ruling ruling) {
        unansweredLooks = 0;
        asksAll = asksAll && !host.promptControllers().contains(controller);
        boolean isFresh = host.nanos() - ruling.reportNanos() < STALE_NANOS;
        staleSince = isFresh ? OptionalLong.empty() : OptionalLong.of(staleSince.orElse(host.nanos()));
        // If a whole further round trip has brought nothing fresher, it is the way that is long, and nothing ever will.
        if (isFresh || ruling.reportNanos() - staleSince.getAsLong() > 0) {
            ruling.admitted().forEach(claim -> settle(claim, true));
            ruling.refused().forEach(claim -> settle(claim, false));
            update();
        }
    }

    /** Reports if anything has changed, or if it is time to. */
    void update() {
        admitSmall();
        List<Claim> claims = claims();
        boolean isDue = !claims.isEmpty() && host.nanos() - reported.sentNanos() >= reported.intervalNanos();
        if (isDue || !claims.equals(reported.claims())) {
            report();
        }
    }

    /** A controller that is no longer reported to would otherwise go on asking. */
    void answerInquiry(int controller) {
        if (asked().contains(controller)) {
            report();
        } else {
            host.send(
                    controller, new Report(List.of(), host.nanos(), host.lagNanos(), Map.of(), host.lastingLagNanos()));
        }
    }

    void report() {
        slots.values().forEach(this::charge);
        reported = new Report(
                claims(), host.nanos(), host.lagNanos(), Map.copyOf(unreportedMicros), host.lastingLagNanos());
        unreportedMicros.clear();
        if (!reported.anyWaits()) {
            unansweredLooks = 0;
            staleSince = OptionalLong.empty();
        }
        asked().forEach(node -> host.send(node, reported));
    }

    private List<Integer> asked() {
        return asksAll ? host.controllers() : host.promptControllers();
    }

    private void charge(Slot slot) {
        long micros = slot.takeUsedMicros();
        if (micros > 0) {
            unreportedMicros.merge(slot.user, micros, Long::sum);
        }
    }

    /** They wait only for the same user's queries of the same size on this gateway.  */
    private void admitSmall() {
        Map<Lane, Integer> ahead = new HashMap<>();
        for (Slot slot : slots.values()) {
            if (slot.counts() && !slot.needsSeat() && !slot.isStranded()) {
                int place = ahead.merge(new Lane(slot.user, slot.size), 1, Integer::sum) - SMALL_PER_USER;
                if (slot.isWaiting() && (place <= 0 || place > host.limits().limit(Kind.QUEUED_QUERIES, slot.user))) {
                    slot.decide(place <= 0);
                }
            }
        }
    }

    private List<Claim> claims() {
        return slots.values().stream()
                .filter(slot -> slot.counts() && slot.needsSeat())
                .map(slot -> slot.claim(host.self()))
                .toList();
    }

    private void settle(Claim.Id claim, boolean admitted) {
        Slot slot = slots.get(claim.query());
        if (slot != null
                && slot.isWaiting()
                && claim.equals(slot.claim(host.self()).id())) {
            slot.decide(admitted);
        }
    }
}
