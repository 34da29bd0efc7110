package dev.tideline.server.queue;

import dev.tideline.catalog.state.Users;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Sees the claims of all gateways, and says whose turn it is. It keeps no promises, only each gateway's latest
 * report, so any node can take over at once, and a lost message is made good by the next.
 */
final class AdmissionController {
    /** A gateway that has been silent this long has lost its seats. */
    static final long MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

    private record Report(List<Claim> claims, long heardNanos) {}

    private final Map<Integer, Report> reports = new HashMap<>();
    private final Map<Long, Long> lastStarts = new HashMap<>();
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
        return SlotAssignment.of(
                reports.values().stream()
                        .flatMap(report -> report.claims().stream())
                        .toList(),
                limits,
                lastStarts);
    }
}
