package dev.tideline.server.gateway;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.measure.TimelineLog;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.server.access.Account;
import dev.tideline.server.dashboard.KeptDashboards;
import dev.tideline.server.handover.OwnRun;
import dev.tideline.server.queue.QueryCost;
import dev.tideline.server.queue.QueryQueue;
import dev.tideline.server.queue.Slot;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.StatementTrace;
import dev.tideline.server.system.QueryLog;
import dev.tideline.server.system.QuerySummary;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One query from its planning to its end. The session's thread drives it; the query log reads it from others. */
final class Execution implements Slot.Occupant, OwnRun {
    private static final int MAX_LOGGED_CHARACTERS = 2000;

    private final String text;
    private final Account account;
    private final StatementTrace.Entry trace;
    private Consumer<QuerySummary> onEnd = _ -> {};
    private final StatementSnapshot view;
    private final Interruption interruption;
    private final ProgressReports reports;
    private final QueryLog log;
    private final QueryQueue queue;
    private final long id;
    private final long startedMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final long startedNanos = System.nanoTime();

    private final BooleanSupplier leaves;
    private final boolean isRepeatable;
    private Plan plan;
    private boolean readsSystemTables;
    private List<Column> columns;
    private Certificate certificate;
    private QuerySummary outcome;
    private volatile RunningQuery running;
    private volatile Slot slot;
    private volatile boolean cancelled;

    /** Whether it reads rows that its user may not. Their statistics decide what work is done, so that work is not shown. */
    private volatile boolean hidesWork;

    private volatile long snapshot;
    private volatile Double planningMillis;
    private volatile Double firstRowMillis;
    private volatile long rowCount;
    private boolean isDeclined;
    private boolean endsIfStranded;
    private Consumer<KeptDashboards.Run> whenFinal = _ -> {};

    Execution(
            String text,
            Caller caller,
            StatementSnapshot view,
            QueryLog log,
            QueryQueue queue,
            BooleanSupplier leaves) {
        this.leaves = leaves;
        this.isRepeatable = caller.settings().repeatableRead();
        this.text = shortened(text.strip());
        this.account = caller.account();
        this.trace = caller.trace().current();
        this.view = view;
        this.interruption = caller.interruption();
        this.reports = new ProgressReports(caller);
        this.log = log;
        this.queue = queue;
        this.id = log.nextId();
        log.started(
                id,
                () -> summarize(slot != null && slot.isWaiting() ? "queued" : "running", null),
                () -> cancelled = true);
    }

    void whenFinal(Consumer<KeptDashboards.Run> listener) {
        whenFinal = listener;
    }

    /** Takes a place in the queue, and gives what is done when its turn comes. */
    CompletableFuture<Void> join(QueryCost cost) {
        snapshot = view.taken().version();
        hidesWork = view.visibility().hidesWork() && !account.has(Role.ADMIN);
        planningMillis = elapsedMillis();
        slot = new Slot(id, account.login().id(), cost, this);
        queue.join(slot);
        return slot.turn();
    }

    /** Gives up its place or its seat, if it has one. That may be repeated. */
    void leaveQueue() {
        if (slot != null) {
            queue.leave(slot);
        }
    }

    /** Once it has joined, returns when the queue lets it start. */
    void awaitTurn() {
        for (Duration patience = Duration.ZERO; !slot.await(patience); patience = interruption.beforeWaiting()) {
            reports.queued();
            checkCancelled();
            leaveIfSlow();
        }
    }

    @Override
    public boolean waitsForClient() {
        return running instanceof RunningQuery query && query.isReady();
    }

    @Override
    public boolean isStranded() {
        return running instanceof RunningQuery query && query.isStranded();
    }

    @Override
    public long processorNanos() {
        return running instanceof RunningQuery query ? query.counts().processorNanos() : 0;
    }

    /** Once it has been planned, it may have to wait again. */
    CompletableFuture<Void> roomFor(long bytesPerNode) {
        return queue.roomFor(slot, bytesPerNode);
    }

    /** Waits for a trial run that gives one row. It takes this query's seat, and is cancelled with it. */
    Batch onlyRow(RunningQuery trial) {
        running = trial;
        try (trial) {
            Batch row = null;
            while (true) {
                interruption.check();
                checkCancelled();
                if (trial.awaitReady(interruption.beforeWaiting())) {
                    Optional<Batch> next = trial.next();
                    if (next.isEmpty()) {
                        return row;
                    }
                    row = next.get();
                }
            }
        } catch (SqlException e) {
            throw forUser(e);
        } finally {
            running = null;
        }
    }

    /** @param planned as it was written, before any rewrite */
    void follow(Plan planned, boolean namesSystemTables, Certificate certified, RunningQuery query) {
        running = query;
        plan = planned;
        readsSystemTables = namesSystemTables;
        columns = planned.columns();
        certificate = certified;
    }

    @Override
    public List<Column> columns() {
        return columns;
    }

    @Override
    public long version() {
        return snapshot;
    }

    @Override
    public boolean mustStay() {
        return readsSystemTables
                // A gateway may have to read another node's text back into values. A name does not give its OID,
                // nor a record's text the types of its members.
                || columns.stream()
                        .map(column -> column.type().element())
                        .anyMatch(type -> type.isNamedOid() || type.kind() == Type.Kind.RECORD)
                // Only this node knows which version of a foreign table its transaction has read.
                || (isRepeatable && !view.names().foreignTables().isEmpty());
    }

    @Override
    public Recurrence recurrence() {
        return DeepStack.call(() -> Recurrence.of(plan, readsSystemTables));
    }

    @Override
    public Rows.Running running() {
        return new Rows.Running(certificate, running, () -> cancelled, hidesWork);
    }

    @Override
    public void close() {
        end("cancelled", null);
    }

    @Override
    public void decline() {
        isDeclined = true;
        close();
    }

    long id() {
        return id;
    }

    Execution whenEnded(Consumer<QuerySummary> listener) {
        onEnd = listener;
        return this;
    }

    /** Call it once. */
    Rows rows() {
        return new Rows(columns, this::next, this::close, running());
    }

    /** Likewise, for work that its caller can do without. It fails with 58000 as soon as it waits only for partitions that are away. */
    Rows rowsUnlessStranded() {
        endsIfStranded = true;
        return rows();
    }

    /** For a subscription, whose rows come from other executions. Fails if it has been cancelled. */
    void reached(long commit, long rows) {
        snapshot = commit;
        firstRowMillis = rowCount == 0 && rows > 0 ? elapsedMillis() : firstRowMillis;
        rowCount = rows;
        checkCancelled();
    }

    void finish() {
        end("final", null);
    }

    /** Once it has ended. */
    QuerySummary summary() {
        return outcome;
    }

    void fail(Throwable failure) {
        if (failure instanceof LeftException) {
            end("moved", null);
            return;
        }
        SqlState state = switch (Cancellation.unwrap(failure)) {
            case SqlException error -> error.state();
            case OutOfMemoryError _, StackOverflowError _ -> SqlState.RESOURCE_LIMIT;
            default -> SqlState.INTERNAL;
        };
        end(
                state == SqlState.CANCELLED ? "cancelled" : "failed",
                shortened(state.code() + ": " + failure.getMessage()));
    }

    @Override
    public Batch next(long maxRows) {
        try {
            Cancellation.checkBetweenBatches();
            interruption.check();
            report();
            while (!cancelled && !running.isReady()) {
                leaveIfSlow();
                if (endsIfStranded && running.isStranded()) {
                    throw new SqlException(SqlState.UNREACHABLE, "A partition is away, and was not waited for.");
                }
                running.awaitReady(interruption.beforeWaiting());
                report();
            }
            checkCancelled();
            Batch batch = running.next(maxRows).orElse(null);
            if (batch == null) {
                rowCount += running.written().stream().mapToLong(Segment::rows).sum();
                whenFinal.accept(new KeptDashboards.Run(System.nanoTime() - startedNanos, processorNanos()));
                whenFinal = _ -> {};
                end("final", null);
            } else {
                firstRowMillis = rowCount == 0 ? elapsedMillis() : firstRowMillis;
                rowCount += batch.size();
            }
            return batch;
        } catch (SqlException e) {
            fail(e);
            throw forUser(e);
        }
    }

    private SqlException forUser(SqlException error) {
        return hidesWork && error.state() == SqlState.UNREACHABLE
                ? new SqlException(SqlState.UNREACHABLE, QuerySummary.SOMETHING_UNREACHABLE)
                : error;
    }

    private void report() {
        if (slot.isWaiting()) {
            reports.queued();
        } else if (hidesWork) {
            reports.runningUnseen();
        } else {
            reports.running(running, columns);
        }
    }

    private void leaveIfSlow() {
        if (leaves.getAsBoolean()) {
            throw new LeftException();
        }
    }

    private void checkCancelled() {
        if (cancelled) {
            throw new SqlException(SqlState.CANCELLED, "canceling statement due to CANCEL QUERY");
        }
    }

    private void end(String state, String error) {
        if (outcome == null) {
            if (running != null) {
                running.close();
            }
            leaveQueue();
            view.close();
            outcome = summarize(state, error);
            if (isDeclined) {
                log.forget(id);
            } else {
                log.ended(outcome);
                addToTimeline();
                trace.addProcessorNanos(outcome.counts().processorNanos());
                onEnd.accept(outcome);
            }
        }
    }

    private void addToTimeline() {
        if (TimelineLog.isOn() && planningMillis != null) {
            TimelineLog.query(
                    log.node(),
                    id,
                    text,
                    startedMicros,
                    Math.round(planningMillis * 1000),
                    Math.round(outcome.queuedMillis() * 1000),
                    Math.round(outcome.elapsedMillis() * 1000));
        }
    }

    private QuerySummary summarize(String state, String error) {
        RunningQuery running = this.running;
        Counts counts = running == null ? Counts.NONE : running.counts();
        return new QuerySummary(
                id,
                log.node(),
                account.login().name(),
                account.login().id(),
                text,
                state,
                log.commitNumber(snapshot),
                startedMicros,
                planningMillis,
                slot == null ? 0 : slot.waited().toNanos() / 1000 / 1000.0,
                firstRowMillis,
                elapsedMillis(),
                rowCount,
                counts,
                running == null
                        ? ""
                        : running.tactics().stream().map(Tactic::toString).collect(Collectors.joining(", ")),
                error,
                hidesWork);
    }

    private Double elapsedMillis() {
        return (System.nanoTime() - startedNanos) / 1000 / 1000.0;
    }

    private static String shortened(String text) {
        return text.length() <= MAX_LOGGED_CHARACTERS ? text : text.substring(0, MAX_LOGGED_CHARACTERS) + "...";
    }
}
