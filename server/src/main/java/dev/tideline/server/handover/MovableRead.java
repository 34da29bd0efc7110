package dev.tideline.server.handover;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.server.handover.HandoverMessage.RunOpened;
import dev.tideline.server.handover.SnapshotClaims.SnapshotClaim;
import dev.tideline.server.resume.DeliveredRows;
import dev.tideline.server.resume.MovePolicy;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.server.session.Rows;
import dev.tideline.server.wire.EncodedRows;
import dev.tideline.server.wire.RowPages;
import dev.tideline.sql.Statements;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One read of a gateway's client. On a healthy gateway it is the session's own run, whose rows go straight to the socket.
 * It becomes a {@link RelayedRead} if the gateway is slow, or turns slow before many rows have left.
 */
final class MovableRead {
    /** The batches that have left are merely kept, so that a healthy read need not fingerprint its rows. */
    private static final long MOST_KEPT_BYTES = 128 << 10;

    private static final long BYTES_PER_BATCH = 128;

    private final HandoverNode node;
    private final RemoteRuns runs;
    private final PortableStatement read;
    private final Caller caller;
    private final long startedNanos = System.nanoTime();
    private final List<Batch> given = new ArrayList<>();
    private long givenBytes;
    private QueryTicket ticket;
    private boolean mayLeave = true;
    private @Nullable OwnRun own;
    private @Nullable RelayedRead relayed;
    private @Nullable SnapshotClaim claim;

    MovableRead(HandoverNode node, RemoteRuns runs, PortableStatement read, ReadBasis basis, Caller caller) {
        this.node = node;
        this.runs = runs;
        this.read = read;
        this.caller = caller;
        this.ticket = new QueryTicket(basis, node.helpers().standbys(), "");
    }

    Rows open(OwnRun.ForClient here) {
        try {
            QueryTicket brought = caller.client().takeTicket().orElse(null);
            if (brought != null) {
                ticket = brought;
                return rowsOf(relay().resume(), true);
            }
            if (!shouldLeave()) {
                try {
                    return rowsOf(here.start(this::shouldLeave));
                } catch (OwnRun.LeftException _) {
                    // It was in the queue.
                }
            }
            RunOpened opened = relay().openElsewhere().orElse(null);
            if (opened != null) {
                return rowsOf(opened, false);
            }
            relayed = null;
            mayLeave = false;
            return rowsOf(here.start(() -> false));
        } catch (RuntimeException | Error failure) {
            close();
            throw failure;
        }
    }

    private RelayedRead relay() {
        relayed = new RelayedRead(node, runs, read, ticket, caller);
        return relayed;
    }

    private Rows rowsOf(RunOpened opened, boolean isResumed) {
        ticket = opened.ticket();
        claimSnapshot(isResumed);
        if (caller.client().wantsTickets()) {
            caller.client().ticket(ticket, opened.recurrence());
        }
        return new Rows(opened.columns(), this::next, this::close, null).encodedAs(this::encoding);
    }

    private Rows rowsOf(OwnRun run) {
        own = run;
        ticket = new QueryTicket(ticket.basis().at(run.version()), ticket.standbys(), "");
        mayLeave &= !run.mustStay();
        if (caller.client().wantsTickets()) {
            ticket = node.sign(ticket, read).orElse(ticket);
            caller.client().ticket(ticket, run.recurrence());
        }
        if (mayLeave || ticket.isSigned()) {
            claimSnapshot(false);
        }
        return new Rows(run.columns(), this::next, this::close, run.running()).encodedAs(this::encoding);
    }

    private void claimSnapshot(boolean isOld) {
        if (ticket.basis().version() != ReadBasis.LATEST) {
            claim = node.claims().claim(ticket, isOld);
        }
    }

    private Optional<RowEncoding> encoding() {
        return relayed == null ? Optional.empty() : Optional.of(read.encoding());
    }

    private @Nullable Batch next(long maxRows) {
        OwnRun run = own;
        if (run != null) {
            try {
                return keep(run.next(maxRows));
            } catch (OwnRun.LeftException _) {
                own = null;
                relay().takeOver(run.columns(), fingerprints(run));
            }
        }
        return Optional.ofNullable(relayed).orElseThrow().next();
    }

    private @Nullable Batch keep(@Nullable Batch batch) {
        if (batch != null && mayLeave) {
            long bytes = Batches.bytes(batch) + batch.size() + BYTES_PER_BATCH;
            givenBytes += bytes;
            if (node.spareBytes().addAndGet(-bytes) < 0 || givenBytes > MOST_KEPT_BYTES) {
                stay();
            } else {
                given.add(Batches.trimmed(batch));
            }
        }
        return batch;
    }

    private void stay() {
        mayLeave = false;
        forgetGiven();
        if (claim != null && !ticket.isSigned()) {
            claim.close();
        }
    }

    private DeliveredRows fingerprints(OwnRun run) {
        DeliveredRows delivered = new DeliveredRows(run.recurrence(), node.folder());
        RowPages pages = new RowPages(
                run.columns(),
                read.encoding(),
                Statements.parse(read.text()),
                page -> EncodedRows.admitted(page, delivered));
        given.forEach(pages::write);
        pages.flush();
        forgetGiven();
        return delivered;
    }

    private void forgetGiven() {
        given.clear();
        node.spareBytes().addAndGet(givenBytes);
        givenBytes = 0;
    }

    private boolean shouldLeave() {
        node.requireReach();
        long version = ticket.basis().version();
        return mayLeave
                && MovePolicy.leavesSlowNode(node.helpers().unfitForNanos(), System.nanoTime() - startedNanos)
                && runs.hasRoom()
                && node.helpers().hasAny(Set.of())
                && (own == null || version == ReadBasis.LATEST || node.kept().has(version))
                && (given.isEmpty() || own == null || own.recurrence().isSure());
    }

    private void close() {
        forgetGiven();
        if (own != null) {
            own.close();
        }
        if (relayed != null) {
            relayed.close();
        }
        if (claim != null) {
            claim.close();
        }
    }
}
