package dev.tideline.server.queue;

import dev.tideline.catalog.state.Users;
import dev.tideline.server.queue.Note.Inquiry;
import dev.tideline.server.queue.Note.Report;
import dev.tideline.server.queue.Note.Ruling;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sees the claims of all gateways, and says whose turn it is. It needs little but each gateway's latest report, so any node
 * can take over at once, and a lost message is made good by the next. The {@link QueryQueue}'s lock guards it.
 */
final class AdmissionController {
    /**
     * Controllers may choose different queries for the same free seats, and each is obeyed. So each admits only a few before
     * it hears that they have started, which bounds how far they can overfill the seats together.
     */
    static final int MAX_UNCONFIRMED = 2;

    /** Each start takes a round trip to confirm, so two at a time could not keep many seats filled. */
    static final int SEATS_PER_UNCONFIRMED = 8;

    private static final int OPEN_PER_CLAIM = 4;
    private static final long MAX_STEP_NANOS = Duration.ofMillis(100).toNanos();
    private static final long INQUIRY_NANOS = Duration.ofMillis(500).toNanos();

    private final QueueHost host;
    private final GatewayReports gateways = new GatewayReports();
    private final RecentUsage usage = new RecentUsage();
    private final OpenSeats openSeats = new OpenSeats();

    /** When it admitted each claim that it still hears of as waiting. */
    private final Map<Claim.Id, Long> unconfirmed = new LinkedHashMap<>();

    private final Set<Integer> owedRuling = new TreeSet<>();

    /** Its own clock, which stands still while this node does. Its pause is not the gateways' silence. */
    private long nanos;

    private long hostNanos;
    private long inquiredNanos;
    private boolean isIdle = true;

    AdmissionController(QueueHost host) {
        this.host = host;
        this.hostNanos = host.nanos();
    }

    /** Returns whether it should {@link #rule} at once. In a crowd most reports only repeat the last, and can wait for the next look. */
    boolean hear(int gateway, Report report) {
        advanceClock();
        boolean isNews = gateways.hear(gateway, report, nanos);
        report.usedMicros().forEach(usage::charge);
        for (Claim claim : report.claims()) {
            if (claim.isWaiting()) {
                owedRuling.add(gateway);
            } else if (unconfirmed.containsKey(claim.id())) {
                gateways.tookUpAfter(gateway, nanos - unconfirmed.get(claim.id()), nanos);
                unconfirmed.remove(claim.id());
            }
        }
        return isNews;
    }

    /** Call after reports, and every so often unless it {@linkplain #isIdle is idle}. */
    void rule() {
        advanceClock();
        gateways.forgetSilent(host::presence, nanos);
        List<Claim> claims = gateways.claims();
        isIdle = claims.isEmpty();
        if (!unconfirmed.isEmpty()) {
            unconfirmed.keySet().retainAll(claims.stream().map(Claim::id).collect(Collectors.toSet()));
        }
        if (claims.stream().anyMatch(Claim::isWaiting)) {
            seat(claims);
        } else {
            // So it is after two of a lone query's three reports.
            adaptSeats(claims, false);
            announce(List.of());
        }
        inquire();
    }

    private void seat(List<Claim> claims) {
        Users limits = host.limits();
        Set<Integer> slow = slowGateways();
        Seating seating = new Seating(host.seats(), openSeats.of(host.seats()), slow);
        SlotAssignment assignment = SlotAssignment.of(
                claims.stream()
                        .map(claim -> unconfirmed.containsKey(claim.id()) ? claim.started() : claim)
                        .toList(),
                limits,
                usage,
                seating);
        adaptSeats(claims, seating.wantsMoreOpen());
        admit(assignment.admitted(), claims.size(), slow);
        announce(assignment.refused());
    }

    /** Queries come in bunches, so seats open before any has to wait: until three quarters are free. */
    private void adaptSeats(List<Claim> claims, boolean someWait) {
        int open = openSeats.of(host.seats());
        boolean isWanted = someWait || (open < host.seats() && OPEN_PER_CLAIM * claims.size() > open);
        openSeats.adapt(gateways.lastingLagNanos(host.lastingLagNanos()), isWanted, nanos);
    }

    boolean isIdle() {
        return isIdle;
    }

    private void advanceClock() {
        long now = host.nanos();
        nanos += isIdle ? now - hostNanos : Math.min(now - hostNanos, MAX_STEP_NANOS);
        hostNanos = now;
        usage.fade(nanos);
    }

    private Set<Integer> slowGateways() {
        Map<Integer, Long> oldest = new HashMap<>();
        unconfirmed.forEach((claim, admittedNanos) -> oldest.merge(claim.node(), nanos - admittedNanos, Math::max));
        return gateways.slow(oldest, host::isCutOff, host.lagNanos(), nanos);
    }

    /** Slow gateways are counted apart, so that no other waits for them to confirm. A silent one may be dead, and gets nothing. */
    private void admit(List<Claim> claims, int allClaims, Set<Integer> slow) {
        List<Integer> silent = claims.isEmpty() ? List.of() : gateways.overdue(nanos);
        int open = openSeats.of(host.seats());
        // While few queries ask, each controller may give out its share of the seats that nobody claims.
        int mostAwaited = Math.max(
                Math.max(MAX_UNCONFIRMED, open / SEATS_PER_UNCONFIRMED),
                (open - allClaims) / QueueHost.CONTROLLER_COUNT);
        for (Claim claim : claims) {
            long awaited = unconfirmed.keySet().stream()
                    .filter(other -> slow.contains(other.node()) == slow.contains(claim.node()))
                    .count();
            if (awaited < mostAwaited && !silent.contains(claim.node())) {
                unconfirmed.put(claim.id(), nanos);
                owedRuling.add(claim.node());
            }
        }
    }

    private void announce(List<Claim> refused) {
        for (int node : owedRuling) {
            host.send(
                    node,
                    new Ruling(
                            of(node, unconfirmed.keySet().stream()),
                            of(node, refused.stream().map(Claim::id)),
                            gateways.reportNanos(node)));
        }
        owedRuling.clear();
    }

    private void inquire() {
        if (nanos - inquiredNanos >= INQUIRY_NANOS) {
            inquiredNanos = nanos;
            gateways.overdue(nanos).forEach(node -> host.send(node, new Inquiry()));
        }
    }

    private static List<Claim.Id> of(int node, Stream<Claim.Id> claims) {
        return claims.filter(claim -> claim.node() == node).toList();
    }
}
