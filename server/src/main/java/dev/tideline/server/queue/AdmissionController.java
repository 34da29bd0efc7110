package dev.tideline.server.queue;

import dev.tideline.catalog.state.Users;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Sees the claims of all gateways, and says whose turn it is. It needs nothing but each gateway's latest
 * report, so any node can take over at once, and a lost message is made good by the next.
 */
final class AdmissionController {
    /** A gateway that has been silent this long has lost its seats. */
    static final long MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

    private record Report(List<Claim> claims, long heardNanos) {}

    private final Map<Integer, Report> reports = new HashMap<>();
    private final Map<Long, Long> lastStarts = new HashMap<>();

    /** Those that it has admitted, and still hears of as waiting. A claim that passed one in line would get its room again. */
    private final Set<Claim> granted = new LinkedHashSet<>();

    private long starts;

    void hear(int gateway, List<Claim> claims, long nanos) {
        Report before = claims.isEmpty() ? reports.remove(gateway) : reports.put(gateway, new Report(claims, nanos));
        Set<Long> wereRunning = before == null
                ? Set.of()
                : before.claims().stream()
                        .filter(claim -> claim.state() != Claim.State.WAITING)
                        .map(Claim::query)
                        .collect(Collectors.toSet());
        for (Claim claim : claims) {
            if (claim.state() != Claim.State.WAITING && !wereRunning.contains(claim.query())) {
                lastStarts.put(claim.user(), ++starts);
            }
        }
    }

    SlotAssignment decide(Users limits, long nanos) {
        reports.values().removeIf(report -> nanos - report.heardNanos() > MEMORY_NANOS);
        List<Claim> claims = reports.values().stream()
                .flatMap(report -> report.claims().stream())
                .toList();
        granted.retainAll(new HashSet<>(claims));
        SlotAssignment more = SlotAssignment.of(
                claims.stream()
                        .map(claim -> granted.contains(claim) ? claim.started() : claim)
                        .toList(),
                limits,
                lastStarts);
        granted.addAll(more.admitted());
        return new SlotAssignment(List.copyOf(granted), more.refused());
    }
}
