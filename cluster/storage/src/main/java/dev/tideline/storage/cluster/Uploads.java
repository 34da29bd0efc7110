package dev.tideline.storage.cluster;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * The uploads that this node is using. Any other that the catalog lists under its name, from an
 * earlier run or a failed write, is aborted there; only then may its files be deleted.
 *
 * <p>So are the uploads of a node that has died. One that is only silent may be paused, with its clients' blocks still
 * open. Their uploads stay until a disk cannot do without their end. Its other uploads have files of committed rows, so
 * they end in time for erasure.
 */
public final class Uploads {
    /** An upload in use. Its last user to close it gives it up, unless a command has ended it already. */
    public final class Ticket implements AutoCloseable {
        private final long versionBefore = catalog.local().version();
        private volatile long upload;
        private final AtomicInteger ids = new AtomicInteger();
        private final AtomicInteger users = new AtomicInteger(1);

        public long upload() {
            return upload;
        }

        public long nextSegmentId() {
            return Upload.segmentId(upload, ids.getAndIncrement());
        }

        public long nextObjectId() {
            return Upload.objectId(upload + catalog.local().restoration().idBase(), ids.getAndIncrement());
        }

        /** For one more user, who must close it too. False if it has been given up. */
        public boolean share() {
            return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
        }

        @Override
        public void close() {
            if (users.decrementAndGet() == 0) {
                tickets.remove(this);
            }
        }

        /** Until the catalog has answered, any later upload could be this one. */
        private boolean mayBe(long id) {
            long known = upload;
            return known == 0 ? id > versionBefore : id == known;
        }
    }

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final Set<Ticket> tickets = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean roomWanted = new AtomicBoolean();

    public Uploads(Catalog catalog, PeerHealth peers, Pins pins) {
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
    }

    /** For upkeep, a backup or a restore. */
    public Ticket begin() {
        return begin(false, true);
    }

    public Ticket beginForTransaction() {
        return begin(false, false);
    }

    Ticket beginLease() {
        return begin(true, true);
    }

    private Ticket begin(boolean isLease, boolean isExpendable) {
        Ticket ticket = new Ticket();
        tickets.add(ticket);
        try {
            Outcome outcome = catalog.submit(new Command.BeginUpload(catalog.self(), isLease, isExpendable));
            ticket.upload = requireAnswer(outcome).id();
            return ticket;
        } finally {
            if (ticket.upload == 0) {
                ticket.close();
            }
        }
    }

    /** For a command about an upload that commits no rows, and so leaves none in doubt. */
    public static Outcome.Saved requireAnswer(Outcome outcome) {
        if (outcome instanceof Outcome.Unknown) {
            throw new SqlException(
                    SqlState.UNREACHABLE, "The catalog did not answer in time. Nothing was saved; repeat the write.");
        }
        return outcome.orThrow();
    }

    /** Ids for segments that another node makes. Throws unless this run of this node is using the upload. Any thread may call. */
    public long[] allotSegmentIds(long upload, int count) {
        Ticket ticket = tickets.stream()
                .filter(each -> each.upload == upload)
                .findAny()
                .orElseThrow(() -> new IllegalStateException("Upload " + upload + " has ended"));
        return LongStream.generate(ticket::nextSegmentId).limit(count).toArray();
    }

    public boolean isInUse(long upload) {
        return tickets.stream().anyMatch(ticket -> ticket.upload == upload);
    }

    /** Whether a node that has been down for long still has one open. */
    public boolean anyHasLapsed() {
        return catalog.local().uploads().values().stream().anyMatch(upload -> peers.isLongDown(upload.owner()));
    }

    /** This node's disk can keep no more for those. */
    public void wantRoom() {
        roomWanted.set(true);
    }

    /** Always safe: if an upload's owner is alive after all, its commit is refused. */
    public void abortAbandoned() {
        boolean leads = catalog.leader().orElse(-1) == catalog.self();
        boolean needsRoom = roomWanted.getAndSet(false);
        CatalogState state = catalog.local();
        Map<Integer, Boolean> isDead = new HashMap<>();
        for (Upload upload : state.uploads().values()) {
            boolean abandoned;
            if (upload.owner() == catalog.self()) {
                abandoned = tickets.stream().noneMatch(ticket -> ticket.mayBe(upload.id()));
            } else {
                abandoned = (needsRoom && peers.isLongDown(upload.owner()))
                        || (leads
                                && upload.isExpendable()
                                && peers.isDownFor(
                                        upload.owner(), ErasureBound.of(state).ofSilentUploads()))
                        || (leads && isDead.computeIfAbsent(upload.owner(), pins::isTakenForDead));
            }
            if (abandoned) {
                catalog.submit(new Command.AbortUpload(upload.id())).orThrow();
            }
        }
    }
}
