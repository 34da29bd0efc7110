package dev.tideline.server.handover;

import dev.tideline.server.resume.QueryTicket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/**
 * The snapshots of this gateway's reads that may yet move. A short read costs no message: only once it has lasted for some
 * seconds are this node and its standbys asked to keep the snapshot. One thread calls {@link #tick}, and any the rest.
 */
final class SnapshotClaims {
    private static final int TICKS_BEFORE_ASKING = 2;

    /** It keeps the files at once. It may be closed twice. */
    final class SnapshotClaim implements AutoCloseable {
        private final QueryTicket ticket;
        private final Runnable unpin;
        private int ticks;

        private SnapshotClaim(QueryTicket ticket, int ticks) {
            this.ticket = ticket;
            this.unpin = pin.apply(ticket.basis().version());
            this.ticks = ticks;
        }

        @Override
        public void close() {
            claims.remove(this);
            unpin.run();
        }
    }

    private final int self;
    private final LongFunction<Runnable> pin;
    private final Set<SnapshotClaim> claims = ConcurrentHashMap.newKeySet();
    private Set<Integer> askedLast = Set.of();

    SnapshotClaims(int self, LongFunction<Runnable> pin) {
        this.self = self;
        this.pin = pin;
    }

    /** @param isOld whether the read began on another gateway, whose claim is lapsing */
    SnapshotClaim claim(QueryTicket ticket, boolean isOld) {
        SnapshotClaim claim = new SnapshotClaim(ticket, isOld ? TICKS_BEFORE_ASKING : 0);
        claims.add(claim);
        return claim;
    }

    /** Call once a second. A node that has nothing more to keep is told so once. */
    void tick(BiConsumer<Integer, List<Long>> ask) {
        Map<Integer, Set<Long>> wanted = new HashMap<>();
        for (SnapshotClaim claim : claims) {
            if (claim.ticks++ >= TICKS_BEFORE_ASKING) {
                long version = claim.ticket.basis().version();
                wanted.computeIfAbsent(self, _ -> new HashSet<>()).add(version);
                for (int standby : claim.ticket.standbys()) {
                    wanted.computeIfAbsent(standby, _ -> new HashSet<>()).add(version);
                }
            }
        }
        Set<Integer> asked = Set.copyOf(wanted.keySet());
        askedLast.forEach(node -> wanted.putIfAbsent(node, Set.of()));
        askedLast = asked;
        wanted.forEach((node, versions) -> ask.accept(node, List.copyOf(versions)));
    }
}
