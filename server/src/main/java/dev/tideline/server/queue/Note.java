package dev.tideline.server.queue;

import dev.tideline.columns.wire.Ignorable;
import java.util.List;
import java.util.Map;

/** What gateways and admission controllers say to one another. Any of it may be lost. */
sealed interface Note {
    /**
     * All of a gateway's large queries.
     *
     * @param sentNanos by the gateway's clock
     * @param lagNanos how late the gateway's network thread runs
     * @param usedMicros by user, the processor time that their queries have taken since the last report
     * @param lastingLagNanos as {@link QueueHost#lastingLagNanos}
     */
    record Report(
            List<Claim> claims,
            long sentNanos,
            long lagNanos,
            Map<Long, Long> usedMicros,
            @Ignorable long lastingLagNanos)
            implements Note {
        private static final long SEATED_INTERVAL_NANOS = 200_000_000;
        private static final long WAITING_INTERVAL_NANOS = 500_000_000;

        boolean anyWaits() {
            return claims.stream().anyMatch(Claim::isWaiting);
        }

        /** How soon the next is due if nothing changes. Few gateways have seats, and their silence matters most. */
        long intervalNanos() {
            return claims.stream().allMatch(Claim::isWaiting) ? WAITING_INTERVAL_NANOS : SEATED_INTERVAL_NANOS;
        }
    }

    /**
     * With nothing in it, it says to go on waiting.
     *
     * @param reportNanos when the latest report that the controller has read was sent
     */
    record Ruling(List<Claim.Id> admitted, List<Claim.Id> refused, long reportNanos) implements Note {}

    /** Asks a silent gateway for a report, in case its last was lost or it has restarted. */
    record Inquiry() implements Note {}
}
