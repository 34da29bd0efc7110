package dev.tideline.server.handover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.handover.HandoverMessage.RunBounds;
import dev.tideline.server.handover.HandoverMessage.RunDeclined;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunFailed;
import dev.tideline.server.handover.HandoverMessage.RunFinal;
import dev.tideline.server.handover.HandoverMessage.RunLost;
import dev.tideline.server.handover.HandoverMessage.RunNotice;
import dev.tideline.server.handover.HandoverMessage.RunOpened;
import dev.tideline.server.handover.HandoverMessage.RunProgress;
import dev.tideline.server.handover.HandoverMessage.RunRows;
import dev.tideline.server.handover.HandoverMessage.StartRun;
import dev.tideline.server.handover.RemoteRuns.RemoteRun;
import dev.tideline.server.resume.DeliveredRows;
import dev.tideline.server.resume.MovePolicy;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.wire.EncodedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A read whose rows this gateway only passes on. It runs on one coordinator at a time, and starts over on the next when
 * that one slows, falls silent or dies. The gateway itself is a coordinator like any other. The session's thread drives it.
 */
final class RelayedRead implements AutoCloseable {
    /** Each refusal costs a slow gateway a pause. */
    private static final int MOST_HELPERS_ASKED = 2;

    /** A read that could not be started over is left on a silent node for this long, since the node may wake. */
    private static final long LONGEST_SILENCE_NANOS = MILLISECONDS.toNanos(20_000);

    static final Duration CLIENT_TRUSTED = Duration.ofSeconds(2);

    private static final long MOST_FIRST_BYTES = 8 << 20;

    private final HandoverNode node;
    private final RemoteRuns runs;
    private final PortableStatement read;
    private final Caller caller;

    /** Those that have failed it or turned it down, since it was last opened. */
    private final Set<Integer> tried = new HashSet<>();

    private QueryTicket ticket;
    private @Nullable RemoteRun run;
    private @Nullable DeliveredRows delivered;
    private List<Column> columns = List.of();
    private final List<byte[]> firstPages = new ArrayList<>();
    private long firstBytes;
    private boolean keepsPages;
    private int helpersAsked;
    private int losses;
    private int movesByChoice;
    private boolean mayLeaveThisNode = true;

    RelayedRead(HandoverNode node, RemoteRuns runs, PortableStatement read, QueryTicket ticket, Caller caller) {
        this.node = node;
        this.runs = runs;
        this.read = read;
        this.ticket = ticket;
        this.caller = caller;
        caller.interruption().trustClientFor(CLIENT_TRUSTED);
    }

    /** Empty if no other node takes it. It is then for the gateway's own session, which has no rows to leave out. */
    Optional<RunOpened> openElsewhere() {
        tried.add(node.self());
        return open(true).map(this::begin);
    }

    /** For the ticket of a client whose gateway was another. */
    RunOpened resume() {
        return begin(open(false).orElseThrow(RelayedRead::snapshotGone));
    }

    /** For a read that began on this node, and has delivered these rows. */
    void takeOver(List<Column> described, DeliveredRows earlier) {
        columns = described;
        delivered = earlier;
        moveByChoice(earlier);
    }

    /** Waits for {@link EncodedRows}. Null means final. */
    @Nullable
    Batch next() {
        DeliveredRows rows = Optional.ofNullable(delivered).orElseThrow();
        while (true) {
            caller.interruption().check();
            Batch batch = EncodedRows.released(rows);
            if (batch.size() == 0) {
                switch (nextEvent()) {
                    case RunRows(byte[] messages) -> batch = admit(messages, rows);
                    case RunFinal _ -> {
                        rows.finish();
                        return null;
                    }
                    case RunFailed failed -> throw failed.error();
                    case RunLost _ -> move(rows);
                    case RunDeclined _ -> moveByChoice(rows);
                    default -> {}
                }
            }
            if (batch.size() > 0) {
                return batch;
            }
        }
    }

    @Override
    public void close() {
        endRun();
        forgetFirstPages();
        if (delivered != null) {
            delivered.close();
        }
    }

    /** Few reads ever move, so the first pages are merely kept, and a slow node need not fingerprint their rows. */
    private Batch admit(byte[] page, DeliveredRows rows) {
        if (keepsPages) {
            firstBytes += page.length;
            if (node.spareBytes().addAndGet(-page.length) >= 0 && firstBytes <= MOST_FIRST_BYTES) {
                firstPages.add(page);
                return EncodedRows.all(page);
            }
            fingerprintFirstPages(rows);
        }
        return EncodedRows.admitted(page, rows);
    }

    private void fingerprintFirstPages(DeliveredRows rows) {
        firstPages.forEach(page -> EncodedRows.admitted(page, rows));
        forgetFirstPages();
    }

    private void forgetFirstPages() {
        keepsPages = false;
        firstPages.clear();
        node.spareBytes().addAndGet(firstBytes);
        firstBytes = 0;
    }

    private RunOpened begin(RunOpened opened) {
        keepsPages = true;
        ticket = opened.ticket();
        columns = opened.columns();
        delivered = new DeliveredRows(opened.recurrence(), node.folder());
        return opened;
    }

    private void moveByChoice(DeliveredRows rows) {
        move(rows);
        movesByChoice++;
    }

    private void move(DeliveredRows rows) {
        RunOpened opened = open(false).orElseThrow(RelayedRead::snapshotGone);
        if (!opened.columns().equals(columns)) {
            throw new SqlException(
                    SqlState.UNREACHABLE,
                    "The query lost its node, and another build gives it other columns. Run it again.");
        }
        fingerprintFirstPages(rows);
        rows.startOver();
    }

    /** @param isOptional whether the gateway can do without */
    private Optional<RunOpened> open(boolean isOptional) {
        helpersAsked = 0;
        for (OptionalInt next = choose(); next.isPresent(); next = choose()) {
            int coordinator = next.getAsInt();
            endRun();
            tried.add(coordinator);
            run = runs.start(
                    coordinator,
                    (id, window) ->
                            new StartRun(id, read, ticket, caller.client().wantsTickets(), window));
            RunEvent first = nextEvent();
            if (first instanceof RunOpened opened) {
                mayLeaveThisNode = coordinator != node.self() || helpersAsked == 0;
                tried.retainAll(coordinator == node.self() ? Set.of() : Set.of(coordinator));
                return Optional.of(opened);
            }
            // Another node's shortage, or its lack of voters, need not be this one's.
            if (first instanceof RunFailed failed
                    && (coordinator == node.self()
                            || !SqlState.isTrouble(failed.state().code()))) {
                throw failed.error();
            }
            if (isOptional && !(first instanceof RunLost) && !first.equals(new RunDeclined(false))) {
                break;
            }
        }
        endRun();
        return Optional.empty();
    }

    /** This node if it is well, then helpers, then those that keep old snapshots, and last this node however it is. */
    private OptionalInt choose() {
        int self = node.self();
        if (!tried.contains(self) && node.helpers().unfitForNanos() == 0) {
            return OptionalInt.of(self);
        }
        OptionalInt helper = helpersAsked < MOST_HELPERS_ASKED ? node.helpers().next(tried) : OptionalInt.empty();
        if (helper.isPresent()) {
            helpersAsked++;
            return helper;
        }
        if (ticket.basis().version() != ReadBasis.LATEST) {
            for (int standby : ticket.standbys()) {
                if (standby != self
                        && !tried.contains(standby)
                        && node.catalog().isUp(standby)) {
                    helpersAsked++;
                    return OptionalInt.of(standby);
                }
            }
        }
        return tried.contains(self) ? OptionalInt.empty() : OptionalInt.of(self);
    }

    /** The run's next event but for reports, or {@link RunDeclined} if it has been given up. */
    private RunEvent nextEvent() {
        RemoteRun current = Optional.ofNullable(run).orElseThrow();
        for (Duration patience = Duration.ZERO; ; ) {
            if (!current.hasEvents() && shouldLeave(current)) {
                return new RunDeclined(false);
            }
            RunEvent event = current.poll(patience);
            patience = Duration.ZERO;
            switch (event) {
                case null -> patience = caller.interruption().beforeWaiting();
                case RunNotice(String message) -> caller.client().notice(message);
                case RunProgress(String sentence) -> caller.client().progress(sentence);
                case RunBounds(String json) -> caller.client().bounds(BoundsReport.parse(json));
                case RunLost _ -> {
                    countLoss();
                    return event;
                }
                default -> {
                    return event;
                }
            }
        }
    }

    private boolean shouldLeave(RemoteRun current) {
        node.requireReach();
        long silent = node.helpers().silentForNanos(current.coordinator);
        long slow = node.helpers().slowForNanos(current.coordinator);
        if (current.hasEnded() || (silent == 0 && slow == 0)) {
            return false;
        }
        if (movesByChoice >= MovePolicy.MOST_MOVES_BY_CHOICE && !MovePolicy.isAsGoodAsLost(silent)) {
            return false;
        }
        boolean isSafe = delivered == null || delivered.isSureToResume();
        if (MovePolicy.leavesSilentNode(silent, current.ageNanos()) && (isSafe || silent > LONGEST_SILENCE_NANOS)) {
            return true;
        }
        // Until it has opened here, this node is its last resort.
        boolean isSettled = current.coordinator == node.self() && (!mayLeaveThisNode || tried.contains(node.self()));
        return isSafe
                && !isSettled
                && MovePolicy.leavesSlowNode(slow, current.ageNanos())
                && (ticket.basis().version() == ReadBasis.LATEST
                        || node.kept().has(ticket.basis().version()))
                && ((node.helpers().unfitForNanos() == 0 && !tried.contains(node.self()))
                        || node.helpers().hasAny(tried));
    }

    private void countLoss() {
        if (++losses > MovePolicy.MOST_LOSSES) {
            throw new SqlException(
                    SqlState.UNREACHABLE,
                    "%d nodes in turn were lost while they ran this query, so it is given to no other."
                            .formatted(losses));
        }
    }

    private void endRun() {
        if (run != null) {
            run.close();
            run = null;
        }
    }

    private static SqlException snapshotGone() {
        return new SqlException(
                SqlState.UNREACHABLE,
                "The query lost its node, and no other that is up still has its snapshot. Run it again.");
    }
}
