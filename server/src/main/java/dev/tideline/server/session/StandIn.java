package dev.tideline.server.session;

import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Other nodes, for one statement of a session whose own node is slow. That node's copy of the catalog may be far behind, and
 * would have to catch up first. Use it only for a transaction that has changed nothing, and has no snapshot to keep.
 */
public interface StandIn {
    /** A COPY with this much data stays on its node. */
    int MAX_COPY_BYTES = 1 << 20;

    /** Runs a write on the session's own node. */
    interface Here {
        String write(Request request) throws IOException;
    }

    /** Of a whole statement. Empty if the session's own node must say. */
    Optional<Signature> describe(Request request);

    /** Whether a write that has run for so long on the session's own node had better begin again. */
    boolean takesOver(Request request, long ageNanos);

    /** As {@link Transaction#write}, for the first write of a transaction that began at that time. */
    String write(Request request, BooleanSupplier alone, Instant now, Here here) throws IOException;
}
