package dev.tideline.server.gateway;

import dev.tideline.catalog.state.LookupListener;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.Engine;
import dev.tideline.dataflow.MemoryAdmission;
import dev.tideline.dataflow.QueryPlans;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.lake.Lake;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.estimate.Samples;
import dev.tideline.plan.explain.Explain;
import dev.tideline.plan.rewrite.Horizons;
import dev.tideline.plan.rewrite.RewriteOptions;
import dev.tideline.server.dashboard.KeptDashboards;
import dev.tideline.server.queue.QueryCost;
import dev.tideline.server.queue.QueryQueue;
import dev.tideline.server.queue.QuerySize;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Settings;
import dev.tideline.server.system.QueryLog;
import dev.tideline.server.system.SystemTables;
import dev.tideline.sql.bind.Repeatable;
import dev.tideline.storage.Storage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Takes plans through the rewriter and the certifier to the engine. */
final class Queries {
    private record Planned(Plan plan, QueryPlans plans, QueryCost cost) {}

    private final Engine engine;
    private final SystemTables system;
    private final QueryLog log;
    private final QueryQueue queue;
    private final IdleQueries idle = new IdleQueries();
    private final Lake lake;
    private final OldQueries old;
    private final FreshViews freshViews;
    private final KeptDashboards dashboards;
    private final TableSamples samples;

    Queries(
            Engine engine,
            Storage storage,
            SystemTables system,
            QueryLog log,
            QueryQueue queue,
            Lake lake,
            FreshViews freshViews,
            KeptDashboards dashboards) {
        this.dashboards = dashboards;
        this.freshViews = freshViews;

        this.lake = lake;
        this.samples = new TableSamples(storage, new TableSampler(engine));
        this.engine = engine;
        this.old = new OldQueries(storage);
        this.system = system;
        this.log = log;
        this.queue = queue;
    }

    Lake lake() {
        return lake;
    }

    /** With the rows of any system tables in it. */
    Plan filledIn(Plan plan, StatementSnapshot view) {
        Set<String> scanned = tablesOf(plan);
        view.stageRowsOf(scanned);
        view.listFiles(lake);
        // Only a plan that reads one is walked here, since filling in takes locks and must not run out of stack midway.
        return hasSystemTable(scanned)
                ? system.fillIn(plan, view.names().viewer().heardBy(LookupListener.NONE))
                : plan;
    }

    private static boolean hasSystemTable(Set<String> names) {
        return names.stream().anyMatch(name -> SystemTables.find(name).isPresent());
    }

    static Set<String> tablesOf(Plan plan) {
        Set<String> names = new HashSet<>();
        Deque<Plan> steps = new ArrayDeque<>(List.of(plan));
        while (steps.poll() instanceof Plan step) {
            if (step instanceof Plan.Scan scan) {
                names.add(scan.table().name());
            }
            step.inputs().forEach(steps::push);
        }
        return names;
    }

    Certificate certify(Plan plan, StatementSnapshot view, Caller caller) {
        return certify(plan, view, caller, /* measured= */ false).certificate();
    }

    /** How a query would run, without running it. Its stages go by the sizes of whole tables, so not everyone sees them. */
    Explain explain(
            Certificate certificate,
            Optional<Table> target,
            List<String> hints,
            StatementSnapshot view,
            Caller caller) {
        if (view.visibility().hidesWork()) {
            return new Explain(certificate, Optional.empty(), hints, _ -> Optional.empty());
        }
        QueryOptions options = options(
                        caller.settings(), view, false, target.map(table -> new QueryOptions.Target(table, 0)))
                .plannedBy(samplesFor(certificate.plan(), view));
        return new Explain(
                certificate,
                engine.plan(certificate, view.taken(), options),
                engine.planInRounds(certificate, view.taken(), options),
                hints);
    }

    /** The execution takes over the view, and closes it however the query ends. */
    Execution start(
            String text, Supplier<Plan> planning, StatementSnapshot view, Caller caller, BooleanSupplier leaves) {
        return start(text, planning, view, caller, /* measured= */ false, Optional.empty(), leaves);
    }

    /** An entry in system.queries, for a statement that runs no plan of its own. */
    Execution listed(String text, StatementSnapshot view, Caller caller) {
        return new Execution(text, caller, view, log, queue, () -> false);
    }

    /** For a part of a write, which never moves. */
    Execution start(String text, Supplier<Plan> planning, StatementSnapshot view, Caller caller) {
        return start(text, planning, view, caller, () -> false);
    }

    /** Like {@link #start}, but workers may store the rows themselves, and then give none. */
    Execution startInto(Table table, String text, Plan plan, StatementSnapshot view, Caller caller) {
        return startInto(() -> new QueryOptions.Target(table, view.changes().openUpload()), text, plan, view, caller);
    }

    Execution startInto(
            Supplier<QueryOptions.Target> target, String text, Plan plan, StatementSnapshot view, Caller caller) {
        boolean values = DeepStack.call(() -> isValues(plan));
        return start(
                text,
                () -> plan,
                view,
                caller,
                /* measured= */ false,
                values ? Optional.empty() : Optional.of(target),
                () -> false);
    }

    /** Like {@link #start}, with figures for each step. */
    Execution measure(String text, Plan plan, StatementSnapshot view, Caller caller) {
        return start(text, () -> plan, view, caller, /* measured= */ true, Optional.empty(), () -> false);
    }

    /** These need no upload until their rows leave memory, which in a block may be long after. */
    private static boolean isValues(Plan plan) {
        return plan instanceof Plan.Rows
                || (Plans.isRowByRow(plan) || plan instanceof Plan.Union)
                        && plan.inputs().stream().allMatch(Queries::isValues);
    }

    /** Bounds come from the statistics of whole segments, and so do the tasks that could be made to fail. Both would tell of rows that a view hides. */
    private static QueryOptions options(
            Settings settings, StatementSnapshot view, boolean measured, Optional<QueryOptions.Target> target) {
        boolean hidesWork = view.visibility().hidesWork();
        return new QueryOptions(
                settings.allBarriers(),
                settings.hedging(),
                hidesWork && !view.isStep() ? 0 : settings.taskFailureRate(),
                settings.partitionDeadline(),
                measured,
                target,
                settings.showsBounds() && !hidesWork,
                settings.reuse());
    }

    private QueryPlans certify(Plan plan, StatementSnapshot view, Caller caller, boolean measured) {
        Plan filled = filledIn(plan, view);
        view.noteReads(tablesOf(plan));
        Snapshot snapshot = view.visible();
        boolean allBarriers = caller.settings().allBarriers();
        RewriteOptions seen = RewriteOptions.of(samplesFor(filled, view), queue.nodeCount());
        return DeepStack.call(() -> QueryPlans.of(filled, snapshot, seen, Repeatable::of, allBarriers, measured));
    }

    /** Whoever asks for barriers or for failing tasks wants to see the query run. */
    private static boolean mayUseKeeper(StatementSnapshot view, Settings settings) {
        return settings.reuse()
                && !settings.allBarriers()
                && settings.taskFailureRate() == 0
                && !view.isStep()
                && view.changes().isEmpty();
    }

    private Samples samplesFor(Plan plan, StatementSnapshot view) {
        return view.isStep() ? Samples.NONE : samples.forPlanning(plan, view.visible());
    }

    private Planned planned(Plan plan, StatementSnapshot view, Caller caller, boolean measured) {
        QueryPlans plans = certify(plan, view, caller, measured);
        Snapshot snapshot = view.taken();
        return new Planned(
                plan,
                plans,
                DeepStack.call(() -> QueryCost.of(plans.certificate().plan(), snapshot, queue.nodeCount())));
    }

    /** Joins the queue with the query as it was asked, or with a keeper's rows in it. Few have those, so none waits to hear first. */
    private Planned queue(
            Execution execution,
            Planned asked,
            Optional<KeptDashboards.Question> toKeeper,
            StatementSnapshot view,
            Caller caller) {
        KeptDashboards.Question question =
                toKeeper.filter(_ -> asked.cost().size() == QuerySize.LARGE).orElse(null);
        if (question == null) {
            var _ = execution.join(asked.cost());
            return asked;
        }
        Optional<Plan> kept = Optional.empty();
        boolean isKept = question.isKept() || question.isKeptBy(execution.join(asked.cost()));
        if (isKept) {
            execution.leaveQueue();
            kept = question.keptPlan();
        }
        if (kept.isEmpty()) {
            execution.whenFinal(run -> question.ran(caller.account().login().id(), run));
        }
        Planned chosen = kept.map(plan -> planned(plan, view, caller, false)).orElse(asked);
        if (isKept) {
            var _ = execution.join(chosen.cost());
        }
        return chosen;
    }

    private Execution start(
            String text,
            Supplier<Plan> planning,
            StatementSnapshot view,
            Caller caller,
            boolean measured,
            Optional<Supplier<QueryOptions.Target>> into,
            BooleanSupplier leaves) {
        Execution execution = new Execution(text, caller, view, log, queue, leaves);
        try {
            Plan written = planning.get();
            Plan asked = freshViews.fillIn(
                    written,
                    view,
                    caller,
                    (what, steps, tables) -> start(
                                    what,
                                    () -> steps,
                                    view.reading(tables, view.visibility().withheld(), caller),
                                    caller,
                                    leaves)
                            .rowsUnlessStranded());
            Optional<KeptDashboards.Question> question =
                    measured || into.isPresent() || !mayUseKeeper(view, caller.settings())
                            ? Optional.empty()
                            : dashboards.ask(
                                    asked, view::committed, view.visibility().withheld());
            Planned queued = queue(execution, planned(asked, view, caller, measured), question, view, caller);
            Plan plan = queued.plan();
            QueryPlans whole = queued.plans();
            Snapshot snapshot = view.taken();

            execution.awaitTurn();
            MemoryAdmission admission =
                    caller.settings().waitsForMemory() ? execution::roomFor : MemoryAdmission.AT_ONCE;
            Plan bounded = Horizons.set(plan, Repeatable::of, steps -> {
                QueryPlans trial = certify(steps, view, caller, /* measured= */ false);
                QueryOptions plain = options(caller.settings(), view, false, Optional.empty());
                return execution.onlyRow(engine.start(
                        execution.id(), trial.certificate(), snapshot, plain, admission, trial.fallback()));
            });
            QueryPlans said = bounded == plan ? whole : certify(bounded, view, caller, measured);
            Snapshot visible = view.visible();
            QueryPlans certified = visible.withheld().isEmpty()
                    ? said
                    : DeepStack.call(() ->
                            said.sizedBy(snapshot, visible, caller.settings().allBarriers()));
            Certificate certificate = certified.certificate();
            QueryOptions options = options(caller.settings(), view, measured, into.map(Supplier::get))
                    .plannedBy(samplesFor(certificate.plan(), view));
            execution.follow(
                    asked,
                    hasSystemTable(tablesOf(plan)),
                    certificate,
                    old.watch(
                            idle.watch(WorkingTime.limit(
                                    engine.start(
                                            execution.id(),
                                            certificate,
                                            view.taken(),
                                            options,
                                            admission,
                                            certified.fallback()),
                                    caller.login().timeoutFor(Duration.ZERO))),
                            snapshot.version()));
            return execution;
        } catch (RuntimeException | Error e) {
            execution.fail(e);
            throw e;
        }
    }
}
