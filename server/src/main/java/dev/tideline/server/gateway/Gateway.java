package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.AuditEvent;
import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.catalog.state.Rights;
import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.Engine;
import dev.tideline.lake.Lake;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.witness.WitnessReport;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.explain.Explain;
import dev.tideline.plan.explain.Hints;
import dev.tideline.server.access.Backends;
import dev.tideline.server.dashboard.KeptDashboards;
import dev.tideline.server.handover.Handover;
import dev.tideline.server.handover.OwnRun;
import dev.tideline.server.keys.InsertGroups;
import dev.tideline.server.keys.KeyedWrites;
import dev.tideline.server.locks.NodeLocks;
import dev.tideline.server.queue.QueryQueue;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Signature;
import dev.tideline.server.session.StandIn;
import dev.tideline.server.session.Transaction;
import dev.tideline.server.subscribe.Subscription;
import dev.tideline.server.subscribe.SubscriptionNode;
import dev.tideline.server.system.QueryLog;
import dev.tideline.server.system.QuerySummary;
import dev.tideline.server.system.SystemTables;
import dev.tideline.server.system.Tallies;
import dev.tideline.sql.OperatorTask;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.storage.Storage;
import dev.tideline.storage.WriteSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** The path of a statement on the node that its client chose: snapshot, plan, certificate, engine. */
public final class Gateway implements Database {
    private static final List<Column> PLAN_COLUMNS = List.of(new Column("QUERY PLAN", Type.TEXT, false));

    private static final Duration LONGEST_WITNESS_SEARCH = Duration.ofSeconds(10);

    private final Planner planner = new Planner(Evaluator::fold);
    private final HeldCatalogs held = new HeldCatalogs(Runtime.getRuntime().maxMemory() / 4);
    private final Catalog catalog;
    private final Storage storage;
    private final Backends backends;
    private final MemoryBudget memory;
    private final Queries queries;
    private final Writes writes;
    private final Subscriptions subscriptions;
    private final OperatorTasks tasks;
    private final Handover handover;
    private final AuditTrail audit;
    private final Tallies tallies;
    private final NodeLocks locks;
    private final InsertGroups insertGroups = new InsertGroups();
    private final IdentityCache identityCache;

    public Gateway(
            Catalog catalog,
            Storage storage,
            Engine engine,
            SystemTables system,
            QueryLog log,
            QueryQueue queue,
            MemoryBudget memory,
            SpillSpace disk,
            Handover handover,
            KeptDashboards dashboards,
            Lake lake) {
        this.handover = handover;
        this.tallies = log.tallies();
        this.audit = new AuditTrail(catalog, storage, tallies);
        this.locks = new NodeLocks(catalog);
        this.identityCache = new IdentityCache(catalog);
        this.catalog = catalog;
        this.storage = storage;
        this.backends = log.backends();
        this.memory = memory;
        this.queries = new Queries(
                engine,
                storage,
                system,
                log,
                queue,
                lake,
                new FreshViews(catalog, storage, planner, memory),
                dashboards);

        this.subscriptions = new Subscriptions(SubscriptionNode.of(catalog, storage, engine, memory), planner, queries);
        this.writes = new Writes(
                catalog, new TemporarySchemas(catalog, storage::isTakenForDead), planner, queries, log, memory, disk);
        this.tasks = new OperatorTasks(catalog, storage, system::clocks, audit);
    }

    public AuditTrail audit() {
        return audit;
    }

    @Override
    public NodeLocks locks() {
        return locks;
    }

    @Override
    public Backends backends() {
        return backends;
    }

    @Override
    public Transaction begin(Instant now) {
        return new RecordedTransaction(new AccessControl(new OpenTransaction(now)), audit, tallies);
    }

    @Override
    public Standing standing() {
        return handover.standing();
    }

    @Override
    public Optional<StandIn> standIn(Caller caller) {
        return handover.standIn(caller);
    }

    /** As {@link OwnRun.OnBasis}. */
    public OwnRun startOn(Request request, Caller caller, ReadBasis basis, Optional<CatalogState> snapshot) {
        snapshot.ifPresent(old -> storage.requireRecent(old.version()));
        Rights rights = AccessControl.toRead(caller);
        StatementSnapshot view = new StatementSnapshot(
                catalog,
                storage,
                storage.begin(),
                snapshot.orElse(null),
                basis,
                caller,
                rights,
                false,
                state -> held.hold(caller.login().id(), state));
        return start(request, view, caller, () -> false)
                .whenEnded(query -> audit.originOf(caller)
                        .ifPresent(origin -> audit.add(
                                origin,
                                AuditEvent.Kind.QUERY,
                                request.text(),
                                caller.trace().current(),
                                query.sqlState(),
                                query.rows(),
                                Duration.ofNanos(Math.round(query.elapsedMillis() * 1e6)))));
    }

    private Execution start(Request request, StatementSnapshot view, Caller caller, BooleanSupplier leaves) {
        Statement.Query query = (Statement.Query) request.statement();
        return queries.start(request.text(), () -> plan(query, view.context(request)), view, caller, leaves);
    }

    private Plan plan(Statement.Query query, Planner.Context context) {
        Plan plan = planner.plan(query, context);
        ConstantErrors.raise(query, context);
        return plan;
    }

    private final class OpenTransaction implements Transaction {
        private final WriteSet changes = storage.begin();
        private final Snapshots snapshots;

        /** Null until it writes. */
        private KeyedWrites keys;

        private final Identities identities = new Identities(identityCache);

        OpenTransaction(Instant now) {
            snapshots = new Snapshots(catalog, storage, held, changes, now);
        }

        @Override
        public Signature describe(Request request, Caller caller) {
            if (request.statement() instanceof Statement.Subscribe subscribe) {
                Signature query = describe(request.part(subscribe.query()), caller);
                return query.returning(query.columns().map(columns -> Subscription.columns(subscribe, columns)));
            }
            if (request.statement() instanceof Statement.Explain explain) {
                Statement subject = explain.subject() instanceof Statement.CreateTableAs create
                        ? create.query()
                        : explain.subject();
                return new Signature(
                        describe(request.part(subject), caller).parameterTypes(), Optional.of(PLAN_COLUMNS));
            }
            try (StatementSnapshot view = snapshots.next(caller, AccessControl.toRead(caller))) {
                if (request.statement() instanceof Statement.MayReturn write) {
                    Planner.Description described = switch (write) {
                        case Statement.Insert insert -> planner.describe(insert, view.context(request));
                        case Statement.Correct correct -> planner.describe(correct, view.context(request));
                    };
                    return new Signature(
                            described.parameterTypes(),
                            Optional.of(described.columns()).filter(columns -> !columns.isEmpty()));
                }
                Planner.Description query =
                        planner.describe((Statement.Query) request.statement(), view.context(request));
                return new Signature(query.parameterTypes(), Optional.of(query.columns()));
            }
        }

        @Override
        public Rows read(Request request, Caller caller) {
            flushRows();
            if (request.statement() instanceof Statement.Subscribe subscribe) {
                return subscriptions.start(
                        subscribe, request, snapshots.next(caller, AccessControl.toRead(caller)), caller);
            }
            if (request.statement() instanceof Statement.Explain explain) {
                try (StatementSnapshot view = snapshots.next(caller, AccessControl.toRead(caller))) {
                    return explain(explain, request, view, caller);
                }
            }
            if (request.statement() instanceof Statement.Operate(OperatorTask task)) {
                try (StatementSnapshot view = snapshots.next(caller, AccessControl.toRead(caller))) {
                    return tasks.run(task, view, caller);
                }
            }
            ReadBasis basis = snapshots.nextBasis(caller, AccessControl.toRead(caller));
            Function<BooleanSupplier, Execution> here =
                    leaves -> start(request, snapshots.on(basis, caller, AccessControl.toRead(caller)), caller, leaves);
            // Only this node knows what the transaction has changed.
            return (changes.isEmpty() ? handover.read(request, caller, basis, here::apply) : Optional.<Rows>empty())
                    .orElseGet(() -> here.apply(() -> false).rows());
        }

        @Override
        public String write(Request request, BooleanSupplier alone, Caller caller) throws IOException {
            handover.requireReach();
            changes.require(AccessControl.toWrite(request.statement(), caller));
            if (keys == null) {
                KeyedSnapshots searched = new KeyedSnapshots(snapshots, storage.keyFinder(), writes.probes());
                keys = new KeyedWrites(catalog, changes, searched, storage.keyLocks(), insertGroups, caller);
                snapshots.beforeReading(
                        (tables, view) -> keys.checkBeforeReading(tables, () -> searched.sameAs(view, caller)));
            }
            return writes.run(request, snapshots, keys, identities, alone, caller);
        }

        @Override
        public long tableToLock(String name, CatalogLock.Mode mode, Caller caller) {
            Rights rights = AccessControl.toRead(caller);
            // A look at a later state would move a REPEATABLE READ block's deletes out of its own snapshot.
            try (StatementSnapshot view = changes.tablesWritten().isEmpty()
                    ? snapshots.latest(caller, rights)
                    : snapshots.next(caller, rights)) {
                CatalogObject table = view.names().existing(name);
                Permissions permissions = view.names().viewer().permissions();
                if (table.kind() != CatalogObject.Kind.TABLE) {
                    throw SqlException.notSupported("Locking a view");
                }
                Stream<Privilege> enough = Stream.of(
                        Privilege.DELETE,
                        Privilege.TRUNCATE,
                        mode == CatalogLock.Mode.WRITE ? Privilege.INSERT : Privilege.UPDATE);
                if (enough.noneMatch(privilege -> permissions.has(privilege, table))) {
                    permissions.require(Privilege.UPDATE, table);
                }
                return table.id();
            }
        }

        @Override
        public long heldBytes() {
            return changes.definitionBytes() + (keys == null ? 0 : keys.heldBytes());
        }

        @Override
        public void checkRows(BooleanSupplier isDue) {
            if (keys != null && keys.hasUncheckedRows() && isDue.getAsBoolean()) {
                keys.check();
            }
        }

        private void flushRows() {
            if (keys != null) {
                keys.flush();
            }
        }

        @Override
        public boolean hasUnsavedChanges() {
            return !changes.isEmpty();
        }

        @Override
        public Runnable savepoint() {
            flushRows();
            WriteSet.Mark mark = changes.mark();
            return () -> {
                changes.rollBackTo(mark);
                if (keys != null) {
                    keys.noteRollback();
                }
            };
        }

        @Override
        public void commit(Caller caller) {
            if (changes.isEmpty() && !caller.needsWrite()) {
                return;
            }
            // From here on it stops only while it waits, and only until the commit may be in the log.
            caller.interruption().check();
            if (identities.hasOwn()) {
                try (StatementSnapshot view = snapshots.next(caller, AccessControl.toRead(caller))) {
                    identities.save(view);
                }
            }
            Outcome outcome = keys == null ? caller.commit(changes) : keys.commit();
            // Each step was allowed when it was taken, so what a rule now objects to is another transaction's doing.
            if (outcome instanceof Outcome.Refused(SqlState state, String why)
                    && !SqlState.isTrouble(state.code())
                    && state != SqlState.NO_PRIVILEGE
                    && state != SqlState.WRONG_STATE
                    && state != SqlState.UNIQUE_VIOLATION) {
                throw WriteSet.conflict(why);
            }
            outcome.orThrow();
        }

        @Override
        public void close() {
            snapshots.close();
            changes.close();
            if (keys != null) {
                keys.close();
            }
        }
    }

    private Rows explain(Statement.Explain explain, Request request, StatementSnapshot view, Caller caller) {
        Plan planned = switch (explain.subject()) {
            case Statement.Insert insert -> planner.plan(insert, view.context(request));
            case Statement.Correct correct -> planner.plan(correct, view.context(request));
            case Statement.CreateTableAs create -> planner.plan(create.query(), view.context(request));
            case Statement.Subscribe subscribe -> planner.plan(subscribe.query(), view.context(request));
            default -> planner.plan((Statement.Query) explain.subject(), view.context(request));
        };
        Visibility visibility = view.visibility();
        if (visibility.hidesViews()) {
            throw new SqlException(
                    SqlState.NO_PRIVILEGE,
                    "permission denied: EXPLAIN shows the text of the views beneath a view, so it needs SELECT on those");
        }
        if (explain.analyze() && visibility.hidesWork()) {
            throw new SqlException(
                    SqlState.NO_PRIVILEGE,
                    "permission denied: EXPLAIN ANALYZE counts all the rows beneath a view, so it needs SELECT on what the view reads");
        }
        if (explain.subject() instanceof Statement.Subscribe subscribe) {
            Explain steps = new Explain(
                    subscriptions.certify(subscribe, request, view).certificate(),
                    Optional.empty(),
                    List.of(),
                    _ -> Optional.empty());
            return Rows.of(
                    PLAN_COLUMNS,
                    DeepStack.call(() -> lines(steps, Optional.empty(), explain.json())).stream()
                            .map(List::of)
                            .toList());
        }
        Optional<Table> target = writes.tables().targetOf(explain.subject(), planned, view);
        Plan plan = queries.filledIn(planned, view);
        Function<Plan, Certificate> certifier = each -> {
            caller.interruption().check();
            return queries.certify(each, view, caller);
        };
        List<String> hints = Stream.concat(
                        view.names().materializedViews().stream().map(MaterializedViewChanges::describe),
                        DeepStack.call(() -> Hints.of(plan, certifier)).stream())
                .toList();
        List<String> witnesses = explain.witness() ? witnesses(certifier.apply(plan)) : List.of();
        List<String> lines = explain.analyze()
                ? analyze(queries.measure(request.text(), plan, view, caller), hints, explain.json())
                : DeepStack.call(() -> lines(
                        queries.explain(certifier.apply(plan), target, hints, view, caller),
                        Optional.empty(),
                        explain.json()));
        return Rows.of(
                PLAN_COLUMNS,
                Stream.concat(lines.stream(), witnesses.stream()).map(List::of).toList());
    }

    private List<String> witnesses(Certificate certificate) {
        long deadline = System.nanoTime() + LONGEST_WITNESS_SEARCH.toNanos();
        try (MemoryBudget budget = memory.forQuery(new Object())) {
            return WitnessReport.lines(certificate, budget, () -> System.nanoTime() - deadline > 0);
        }
    }

    private static List<String> analyze(Execution execution, List<String> hints, boolean json) {
        try (Rows rows = execution.rows()) {
            while (rows.next(Long.MAX_VALUE) != null) {
                // Only the figures are wanted.
            }
            Rows.Running run = rows.running().orElseThrow();
            Explain explain = new Explain(
                    run.query().certificate(),
                    run.query().plan(),
                    hints,
                    run.query().analysis()::figures);
            return DeepStack.call(() -> lines(explain, Optional.of(execution.summary()), json));
        }
    }

    private static List<String> lines(Explain explain, Optional<QuerySummary> run, boolean json) {
        return json
                ? List.of(explain.json(run.map(QuerySummary::json)))
                : Stream.concat(explain.text().stream(), run.map(QuerySummary::sentence).stream())
                        .toList();
    }
}
