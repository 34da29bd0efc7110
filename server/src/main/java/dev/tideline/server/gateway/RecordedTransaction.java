package dev.tideline.server.gateway;

import dev.tideline.catalog.state.AuditEvent;
import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Signature;
import dev.tideline.server.session.StatementTrace;
import dev.tideline.server.session.Transaction;
import dev.tideline.server.system.Tallies;
import dev.tideline.sql.Statement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands before a transaction, and tells the audit trail and the metrics of each statement. */
final class RecordedTransaction implements Transaction {
    /** PostgreSQL's "transaction_rollback". */
    private static final String UNDONE = "40000";

    private static final Pattern WRITE_TAG = Pattern.compile("(?:INSERT 0|COPY|UPDATE|DELETE|MERGE|SELECT) (\\d+)");

    /** One statement, from its start. */
    private final class Recording {
        private final AuditEvent.Kind kind;
        private final String text;
        private final Caller caller;
        private final Optional<AuditTrail.Origin> origin;
        private final StatementTrace.Entry trace;
        private final long startNanos = System.nanoTime();

        Recording(AuditEvent.Kind kind, String text, Caller caller) {
            this.kind = kind;
            this.text = text;
            this.caller = caller;
            this.origin = audit.originOf(caller);
            this.trace = caller.trace().next();
        }

        <T, E extends Exception> T run(Work<T, E> work) throws E {
            try {
                return work.run();
            } catch (Exception | Error failure) {
                end(0, Optional.of(failure));
                throw failure;
            } finally {
                caller.trace().next();
            }
        }

        void end(long rows, Optional<Throwable> failure) {
            String state = failure.map(RecordedTransaction::stateOf).orElse("");
            if (kind == AuditEvent.Kind.WRITE
                    && failure.isPresent()
                    && !caller.login().isUnattended()) {
                tallies.failedWrite(state);
            }
            add(kind, state, rows);
        }

        void add(AuditEvent.Kind as, String state, long rows) {
            origin.ifPresent(from ->
                    audit.add(from, as, text, trace, state, rows, Duration.ofNanos(System.nanoTime() - startNanos)));
        }
    }

    private interface Work<T, E extends Exception> {
        T run() throws E;
    }

    private final Transaction transaction;
    private final AuditTrail audit;
    private final Tallies tallies;

    private long unsavedRows;

    /** The definitions whose entries will go if they are undone. */
    private final List<Recording> unsavedNotes = new ArrayList<>();

    private Optional<Recording> lastWrite = Optional.empty();

    /** Whoever has changes that are not saved. */
    private Optional<Caller> writer = Optional.empty();

    RecordedTransaction(Transaction transaction, AuditTrail audit, Tallies tallies) {
        this.transaction = transaction;
        this.audit = audit;
        this.tallies = tallies;
    }

    /** It is recorded only if it fails, since the statement then never runs. */
    @Override
    public Signature describe(Request request, Caller caller) {
        return recording(request, caller).run(() -> transaction.describe(request, caller));
    }

    @Override
    public Rows read(Request request, Caller caller) {
        Recording recording = recording(request, caller);
        return recording.run(() -> transaction.read(request, caller)).whenOver(recording::end);
    }

    @Override
    public String write(Request request, BooleanSupplier alone, Caller caller) throws IOException {
        Recording recording = recording(request, caller);
        String tag = recording.run(() -> {
            if (recording.kind == AuditEvent.Kind.DEFINITION) {
                audit.prepareNote(request, caller, recording.trace);
            }
            return transaction.write(request, alone, caller);
        });
        Matcher counted = WRITE_TAG.matcher(tag);
        long rows = counted.matches() ? Long.parseLong(counted.group(1)) : 0;
        if (!recording.trace.isNoted()) {
            recording.end(rows, Optional.empty());
            for (int repeat = caller.client().repeats().taken(); repeat > 0; repeat--) {
                recording.end(1, Optional.empty());
                unsavedRows++;
            }
            lastWrite = Optional.of(recording);
        } else {
            if (counted.matches() || request.statement() instanceof Statement.RefreshMaterializedView) {
                // Its user may read the rows long before any commit.
                recording.add(AuditEvent.Kind.WRITE, "", rows);
            }
            if (transaction.hasUnsavedChanges()) {
                unsavedNotes.add(recording);
            }
        }
        if (!(request.statement() instanceof Statement.CopyToLocation
                || request.statement() instanceof Statement.AboutUsers.CancelQuery)) {
            unsavedRows += rows;
            writer = Optional.of(caller).filter(_ -> transaction.hasUnsavedChanges());
            if (writer.isEmpty()) {
                countCommit(caller);
            }
        }
        return tag;
    }

    @Override
    public void checkRole(String role, Caller caller) {
        new Recording(AuditEvent.Kind.LOGIN, "SET ROLE " + QuotingFunctions.name(role), caller).run(() -> {
            transaction.checkRole(role, caller);
            return role;
        });
    }

    @Override
    public void commit(Caller caller) {
        if (!transaction.hasUnsavedChanges()) {
            transaction.commit(caller);
            return;
        }
        writer = Optional.empty();
        Recording recording = new Recording(AuditEvent.Kind.WRITE, "COMMIT", caller);
        try {
            recording.run(() -> {
                transaction.commit(caller);
                return caller;
            });
        } catch (RuntimeException | Error failure) {
            recordUnsaved(0, stateOf(failure));
            throw failure;
        }
        recording.end(unsavedRows, Optional.empty());
        unsavedNotes.clear();
        countCommit(caller);
    }

    /** The client gets such an error for its last write, which is therefore recorded again. */
    @Override
    public void checkRows(BooleanSupplier isDue) {
        try {
            transaction.checkRows(isDue);
        } catch (RuntimeException | Error failure) {
            lastWrite.ifPresent(recording -> recording.end(0, Optional.of(failure)));
            throw failure;
        }
    }

    @Override
    public long tableToLock(String name, CatalogLock.Mode mode, Caller caller) {
        return transaction.tableToLock(name, mode, caller);
    }

    @Override
    public void run(Request request, Caller caller, Runnable statement) {
        Recording recording = recording(request, caller);
        recording.run(() -> {
            transaction.run(request, caller, statement);
            return request;
        });
        recording.end(0, Optional.empty());
    }

    @Override
    public long heldBytes() {
        return transaction.heldBytes();
    }

    @Override
    public boolean hasUnsavedChanges() {
        return transaction.hasUnsavedChanges();
    }

    @Override
    public Runnable savepoint() {
        Runnable undo = transaction.savepoint();
        long rowsBefore = unsavedRows;
        int notesBefore = unsavedNotes.size();
        return () -> {
            undo.run();
            recordUnsaved(notesBefore, UNDONE);
            if (unsavedRows > rowsBefore) {
                recordUndoing("ROLLBACK TO SAVEPOINT", unsavedRows - rowsBefore);
            }
            unsavedRows = rowsBefore;
        };
    }

    @Override
    public void close() {
        transaction.close();
        recordUnsaved(0, UNDONE);
        recordUndoing("ROLLBACK", unsavedRows);
        writer = Optional.empty();
        unsavedRows = 0;
    }

    private void recordUnsaved(int first, String state) {
        List<Recording> undone = unsavedNotes.subList(Math.min(first, unsavedNotes.size()), unsavedNotes.size());
        undone.forEach(recording -> recording.add(AuditEvent.Kind.DEFINITION, state, 0));
        undone.clear();
    }

    private void recordUndoing(String text, long rows) {
        writer.ifPresent(caller -> new Recording(AuditEvent.Kind.WRITE, text, caller).end(rows, Optional.empty()));
    }

    private void countCommit(Caller caller) {
        if (!caller.login().isUnattended()) {
            tallies.committed(unsavedRows);
        }
        unsavedRows = 0;
    }

    private Recording recording(Request request, Caller caller) {
        AuditEvent.Kind kind = switch (request.statement()) {
            case Statement.Defines _, Statement.Administers _, Statement.CreateTableAs _, Statement.Operate _ ->
                AuditEvent.Kind.DEFINITION;
            case Statement.WritesRows _ -> AuditEvent.Kind.WRITE;
            case Statement.ReturnsRows _, Statement.CopyToLocation _, Statement.SessionCommand _ ->
                AuditEvent.Kind.QUERY;
        };
        return new Recording(kind, request.text(), caller);
    }

    private static String stateOf(Throwable failure) {
        SqlState state = switch (Cancellation.unwrap(failure)) {
            case SqlException error -> error.state();
            case OutOfMemoryError _, StackOverflowError _ -> SqlState.RESOURCE_LIMIT;
            // Its client has gone.
            case IOException _, UncheckedIOException _ -> SqlState.CANCELLED;
            default -> SqlState.INTERNAL;
        };
        return state.code();
    }
}
