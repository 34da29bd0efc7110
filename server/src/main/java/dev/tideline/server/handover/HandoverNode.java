package dev.tideline.server.handover;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/**
 * What all of a node's moving reads share.
 *
 * @param pin keeps a version's files, and gives what lets them go
 * @param spareBytes what reads may still keep of the rows that they have sent
 * @param folder for the fingerprints of very many rows
 */
record HandoverNode(
        Catalog catalog,
        Post post,
        OwnPace pace,
        Helpers helpers,
        KeptSnapshots kept,
        SnapshotClaims claims,
        LongFunction<Runnable> pin,
        AtomicLong spareBytes,
        Path folder) {
    interface Post {
        /** False if the message was dropped. */
        boolean send(int node, HandoverMessage message);
    }

    int self() {
        return catalog.self();
    }

    /** Throws 58000 if this node is cut from all others. A statement would only wait for its deadline. */
    void requireReach() {
        if (catalog.reachesNobody()) {
            throw new SqlException(
                    SqlState.UNREACHABLE,
                    "Node %d has %s, though they are up. The statement changed nothing. Use another node."
                            .formatted(self(), catalog.health().faults(self())));
        }
    }

    /** Empty if this node no longer knows the snapshot. A read that needed none is signed under the latest. */
    Optional<QueryTicket> sign(QueryTicket ticket, PortableStatement read) {
        ReadBasis basis = ticket.basis().version() == ReadBasis.LATEST
                ? ticket.basis().at(catalog.local().version())
                : ticket.basis();
        return kept.tip(basis.version())
                .map(tip -> new TicketSeal(catalog.local().identity(), tip)
                        .sign(new QueryTicket(basis, ticket.standbys(), ""), read));
    }
}
