package dev.tideline.server.handover;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Plan;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Verifier;
import dev.tideline.server.handover.HandoverMessage.AllowBytes;
import dev.tideline.server.handover.HandoverMessage.AllowCommit;
import dev.tideline.server.handover.HandoverMessage.CopyData;
import dev.tideline.server.handover.HandoverMessage.RunDescribed;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunFinal;
import dev.tideline.server.handover.HandoverMessage.RunLost;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.RunOpened;
import dev.tideline.server.handover.HandoverMessage.RunPrepared;
import dev.tideline.server.handover.HandoverMessage.RunRows;
import dev.tideline.server.handover.HandoverMessage.RunWantsData;
import dev.tideline.server.handover.HandoverMessage.RunWritten;
import dev.tideline.server.handover.HandoverMessage.StartRun;
import dev.tideline.server.handover.HandoverMessage.StartSession;
import dev.tideline.server.handover.HandoverMessage.StopRun;
import dev.tideline.server.handover.HandoverMessage.TellPace;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.LoadIdStage;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Signature;
import dev.tideline.server.wire.RowPages;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.transport.ShortTurns;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway first passes statements on when it is slow, and can then least afford to load classes and compile loops. So it rehearses,
 * with a made-up verdict and a made-up coordinator.
 */
final class HandoverWarmUp implements Client {
    /** Enough for the first compiler to take up a method that each read calls once. */
    private static final int READS = 300;

    private static final int ROWS = 60;
    private static final List<Column> COLUMNS = List.of(new Column("k", Type.BIGINT, false));
    private static final Batch RESULT = Batch.ofRows(
            List.of(Type.BIGINT),
            LongStream.range(0, ROWS).mapToObj(k -> List.of(1L << k)).toList());
    private static final String COPY_TEXT = "COPY t FROM STDIN (FORMAT csv)";
    private static final Request COPY = new Request(COPY_TEXT, Statements.parse(COPY_TEXT), List.of());
    private static final TellPace FIT = new TellPace(0, false, true);
    private static final RowEncoding TEXT = new RowEncoding(List.of(), "UTC");

    /** Gives its rows, and then finds a helper and leaves. */
    private final class LeavingRun implements OwnRun {
        private final BooleanSupplier leaves;
        private boolean hasGiven;

        LeavingRun(BooleanSupplier leaves) {
            this.leaves = leaves;
        }

        @Override
        public List<Column> columns() {
            return COLUMNS;
        }

        @Override
        public long version() {
            return ReadBasis.LATEST;
        }

        @Override
        public boolean mustStay() {
            return false;
        }

        @Override
        public Recurrence recurrence() {
            return Recurrence.of(new Plan.Rows(COLUMNS, List.of()), false);
        }

        @Override
        public Rows.@Nullable Running running() {
            return null;
        }

        @Override
        public Batch next(long maxRows) {
            if (leaves.getAsBoolean() || hasGiven) {
                throw new LeftException();
            }
            hasGiven = true;
            node.helpers().heard(node.self() + 1, FIT);
            return RESULT;
        }

        @Override
        public void close() {}
    }

    private final RemoteRuns runs = new RemoteRuns(this::coordinate, 1 << 24);
    private final List<RunEvent> rows = new ArrayList<>();
    private final HandoverNode node;

    HandoverWarmUp(HandoverNode real) {
        OwnPace pace = new OwnPace(1);
        while (!pace.isSlow()) {
            pace.woke(TimeUnit.SECONDS.toNanos(1), 0);
        }
        Helpers helpers = new Helpers(real.self(), pace);
        helpers.chooseFrom(List.of(real.self() + 1));
        helpers.beginRound(runs.coordinators(0), peer -> helpers.heard(peer, FIT));
        LongFunction<Runnable> noPin = _ -> () -> {};
        node = new HandoverNode(
                real.catalog(),
                this::coordinate,
                pace,
                helpers,
                real.kept(),
                new SnapshotClaims(real.self(), noPin),
                noPin,
                new AtomicLong(1 << 24),
                real.folder());
    }

    void run() {
        ShortTurns.includeCollector();
        Verifier.warmUp();
        RowPages pages = new RowPages(COLUMNS, TEXT, new Statement.Empty(), page -> rows.add(new RunRows(page)));
        pages.write(RESULT);
        pages.flush();
        Caller caller = Caller.standingIn(Account.BUILT_IN, List.of(), "", this);
        PortableStatement read =
                new PortableStatement("", 0, List.of(), "SELECT 1", List.of(), TEXT, "", Optional.empty());
        ReadBasis basis = ReadBasis.fresh(Instant.EPOCH, Instant.EPOCH);
        for (int i = 0; i < READS; i++) {
            if (i % 2 == 0) {
                // With no helper it begins here.
                node.helpers().lost(node.self() + 1);
            }
            try (Rows relayed = new MovableRead(node, runs, read, basis, caller).open(LeavingRun::new)) {
                relayed.deliver(Long.MAX_VALUE, _ -> {});
            }
            passWrite(caller);
            List.of(new AllowBytes(i, i), new StopRun(i), new RunNews(i, i, new RunLost()))
                    .forEach(HandoverWarmUp::asReceived);
            ShortTurns.scheduleAll();
        }
    }

    private void passWrite(Caller caller) {
        try {
            new PassedStatement(node, runs, caller).describe(COPY);
            new PassedStatement(node, runs, caller).write(COPY, () -> true, Instant.EPOCH, _ -> "");
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private boolean coordinate(int coordinator, HandoverMessage message) {
        HandoverMessage received = asReceived(message);
        if (received instanceof StartRun start) {
            List<RunEvent> events = new ArrayList<>(rows);
            QueryTicket ticket =
                    new QueryTicket(start.ticket().basis().at(1), start.ticket().standbys(), "");
            events.addFirst(new RunOpened(COLUMNS, ticket, Recurrence.SAME_ROWS));
            events.addLast(new RunFinal());
            for (int number = 0; number < events.size(); number++) {
                tell(coordinator, start.run(), number, events.get(number));
            }
        } else if (received instanceof StartSession start) {
            RunEvent first = start.onlyDescribes()
                    ? new RunDescribed(new Signature(List.of(Type.BIGINT), Optional.of(COLUMNS)))
                    : new RunWantsData(1, false);
            tell(coordinator, start.run(), 0, first);
        } else if (received instanceof CopyData data) {
            tell(coordinator, data.run(), 1, new RunPrepared());
        } else if (received instanceof AllowCommit(long run)) {
            tell(coordinator, run, 2, new RunWritten("", LoadIdStage.UNTRIED));
        }
        return true;
    }

    private void tell(int coordinator, long run, int number, RunEvent event) {
        runs.receive(coordinator, (RunNews) asReceived(new RunNews(run, number, event)));
    }

    private static HandoverMessage asReceived(HandoverMessage message) {
        return HandoverMessage.CODEC.decode(HandoverMessage.CODEC.encode(message));
    }

    @Override
    public void flushRows() {}

    @Override
    public void notice(String message) {}

    @Override
    public boolean hasGone() {
        return false;
    }

    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
        return new ByteArrayInputStream(new byte[ROWS]);
    }

    @Override
    public long copyOut(Rows result, Statement.CopyFormat format) {
        throw new IllegalStateException("A rehearsal has no socket");
    }
}
