package dev.tideline.server.queue;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Limit.Kind;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits how many queries run at once. A gateway tells three voters, the admission controllers, of its large queries, and obeys
 * whichever answers first. If none does, it applies the same rules to what it can see. Small queries ask nobody.
 */
public final class QueryQueue {
    private static final Channel CHANNEL = Channel.urgent(41);
    private static final Codec<Note> NOTES = Codec.of(Note.class);
    private static final int USHERS = 3;
    private static final int SMALL_PER_USER = 8 * Runtime.getRuntime().availableProcessors();
    private static final long LOOK_MILLIS = 50;
    private static final long REPORT_NANOS = AdmissionController.MEMORY_NANOS / 4;
    private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

    /** About a tenth of the pace at which a core gets through the rows that a query holds. */
    private static final long SLOW_BYTES_PER_MILLI =
            5_000L * Runtime.getRuntime().availableProcessors();

    private record Lane(long user, QuerySize size) {}

    private sealed interface Note {}

    private record Report(List<Claim> claims, boolean wantsAnswer) implements Note {}

    /** With nothing in it, it says to go on waiting. */
    private record Ruling(List<Claim> admitted, List<Claim> refused) implements Note {}

    private final Catalog catalog;
    private final Transport transport;
    private final long poolBytes;
    private final AdmissionController admissionController = new AdmissionController();
    private final Set<Integer> owedRuling = new HashSet<>();
    private final Map<Long, Slot> tickets = new LinkedHashMap<>();
    private List<Claim> reported = List.of();
    private long reportedNanos;
    private Long unansweredSinceNanos;
    private SlotAssignment announced = new SlotAssignment(List.of(), List.of());
    private boolean rulingPending;
    private boolean lookPending;

    /** @param poolBytes what this node has for queries. The others are taken to be like it */
    public QueryQueue(Catalog catalog, Transport transport, long poolBytes) {
        this.poolBytes = poolBytes;
        this.catalog = catalog;
        this.transport = transport;
        transport.listen(CHANNEL, (from, message) -> receive(from, NOTES.decode(message)));
    }

    public synchronized void join(Slot slot) {
        tickets.put(slot.query, slot);
        update();
        lookLater();
    }

    /** For a seated query that has been planned. If it needs much memory, it goes back to its place in the queue. */
    public CompletableFuture<Void> roomFor(Slot slot, long bytesPerNode) {
        int percent = (int) (100.0 * bytesPerNode / poolBytes);
        if (percent >= MemoryLine.LEAST_PERCENT) {
            synchronized (this) {
                slot.need(percent, Duration.ofMillis(bytesPerNode / SLOW_BYTES_PER_MILLI));
                update();
            }
        }
        return slot.turn();
    }

    public synchronized void leave(Slot slot) {
        tickets.remove(slot.query);
        update();
    }

    private void lookLater() {
        if (!lookPending && !tickets.isEmpty()) {
            lookPending = true;
            transport.loop().schedule(this::look, LOOK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private synchronized void look() {
        lookPending = false;
        lookLater();
        tickets.values().forEach(Slot::look);
        update();
    }

    private void update() {
        long now = System.nanoTime();
        admitSmall();
        if (unansweredSinceNanos != null && now - unansweredSinceNanos > PATIENCE_NANOS) {
            SlotAssignment alone = SlotAssignment.of(claims(), limits(), Map.of());
            obey(alone.admitted(), alone.refused());
        }
        List<Claim> claims = claims();
        if (!claims.equals(reported) || !claims.isEmpty() && now - reportedNanos > REPORT_NANOS) {
            reported = claims;
            reportedNanos = now;
            if (unansweredSinceNanos == null && anyWaits(claims)) {
                unansweredSinceNanos = now;
            }
            byte[] report = NOTES.encode(new Report(claims, unansweredSinceNanos != null));
            ushers().forEach(node -> transport.send(node, CHANNEL, report));
        }
    }

    /** They wait only for the same user's queries of the same size on this gateway. One that runs long counts as large. */
    private void admitSmall() {
        Map<Lane, Integer> ahead = new HashMap<>();
        for (Slot slot : tickets.values()) {
            if (slot.size != QuerySize.LARGE && slot.counts() && !slot.isLong()) {
                int place = ahead.merge(new Lane(slot.user, slot.size), 1, Integer::sum) - SMALL_PER_USER;
                if (slot.isWaiting() && (place <= 0 || place > limits().limit(Kind.QUEUED_QUERIES, slot.user))) {
                    slot.decide(place <= 0);
                }
            }
        }
    }

    private List<Claim> claims() {
        return tickets.values().stream()
                .filter(slot -> slot.counts() && (slot.size == QuerySize.LARGE || slot.isLong()))
                .map(slot -> slot.claim(catalog.self()))
                .toList();
    }

    /** Voters, because every gateway is connected to them already. */
    private List<Integer> ushers() {
        return catalog.local().members().reversed().stream()
                .filter(member -> member.voter() && catalog.isUp(member.number()))
                .map(Member::number)
                .limit(USHERS)
                .toList();
    }

    private synchronized void receive(int from, Note note) {
        switch (note) {
            case Report(List<Claim> claims, boolean wantsAnswer) -> {
                admissionController.hear(from, claims, System.nanoTime());
                if (wantsAnswer) {
                    owedRuling.add(from);
                }
                // Reports that arrive together share one ruling.
                if (!rulingPending) {
                    rulingPending = true;
                    transport.execute(this::rule);
                }
            }
            case Ruling(List<Claim> admitted, List<Claim> refused) -> {
                unansweredSinceNanos = null;
                if (obey(admitted, refused)) {
                    update();
                }
            }
        }
    }

    private synchronized void rule() {
        rulingPending = false;
        SlotAssignment slotAssignment = admissionController.decide(limits(), System.nanoTime());
        slotAssignment.admitted().stream()
                .filter(claim -> !announced.admitted().contains(claim))
                .forEach(claim -> owedRuling.add(claim.node()));
        announced = slotAssignment;
        for (int node : owedRuling) {
            transport.send(
                    node,
                    CHANNEL,
                    NOTES.encode(new Ruling(of(node, slotAssignment.admitted()), of(node, slotAssignment.refused()))));
        }
        owedRuling.clear();
    }

    private boolean obey(List<Claim> admitted, List<Claim> refused) {
        return settle(admitted, true) | settle(refused, false);
    }

    private boolean settle(List<Claim> claims, boolean admitted) {
        boolean any = false;
        for (Claim claim : claims) {
            // The time must match too, since query numbers start again after a restart.
            if (tickets.get(claim.query()) instanceof Slot slot
                    && slot.isWaiting()
                    && claim.sinceMicros() == slot.claim(catalog.self()).sinceMicros()) {
                slot.decide(admitted);
                any = true;
            }
        }
        return any;
    }

    private Users limits() {
        return catalog.local().users();
    }

    private static boolean anyWaits(List<Claim> claims) {
        return claims.stream().anyMatch(claim -> claim.state() == Claim.State.WAITING);
    }

    private static List<Claim> of(int node, List<Claim> claims) {
        return claims.stream().filter(claim -> claim.node() == node).toList();
    }
}
