package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.subscribe.CommitRange;
import dev.tideline.plan.subscribe.Rollup;
import dev.tideline.plan.subscribe.SubscriptionPlan;
import dev.tideline.server.dashboard.MergedGroups;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.storage.Storage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Puts rows in place of the groupings of fresh materialized views. Such a view is bound as any other, so a query is right
 * without this. It is left as it is if its transaction has changed the view's tables, if the view has many groups or one that fails,
 * or if a partition is away, which the query itself may not need.
 */
final class FreshViews {
    private static final int MAX_GROUPS = 50_000;
    private static final long BYTES_OF_A_VALUE = 32;

    /** Starts a plan over some tables, as one of a user's queries. It does not wait for a partition that is away. */
    interface Runner {
        Rows start(String text, Plan plan, Snapshot tables);
    }

    private final Catalog catalog;
    private final Planner planner;
    private final MemoryBudget memory;
    private final KeptRollups kept;

    FreshViews(Catalog catalog, Storage storage, Planner planner, MemoryBudget memory) {
        this.catalog = catalog;
        this.planner = planner;
        this.memory = memory;
        this.kept = new KeptRollups(catalog, storage);
    }

    Plan fillIn(Plan plan, StatementSnapshot snapshot, Caller caller, Runner runner) {
        Plan filled = plan;
        for (StoredView view : snapshot.names().materializedViews()) {
            if (view.materialization().orElseThrow().isFresh()
                    && caller.settings().reuse()) {
                Plan whole = planner.plan(
                        snapshot.names().queryOf(view),
                        snapshot.context(new Request("", new Statement.Empty(), List.of())));
                Plan within = filled;
                Rollup rollup = DeepStack.call(() -> Rollup.in(whole).filter(found -> has(within, found.groups())))
                        .orElse(null);
                String text = "/* the materialized view " + view.name() + " */";
                if (rollup == null
                        || !snapshot.isCommitted(SubscriptionPlan.scans(rollup.groups())
                                .map(Plan.Scan::table)
                                .toList())) {
                    continue;
                }
                BiFunction<Plan, Snapshot, Rows> run = (steps, tables) -> runner.start(text, steps, tables);
                KeptRollups.Groups groups =
                        groupsWithinReach(rollup, snapshot.committed(), run).orElse(null);
                if (groups != null) {
                    filled = DeepStack.call(() ->
                            Plans.transformUp(within, step -> step.equals(rollup.groups()) ? groups.rows() : step));
                }
            }
        }
        return filled;
    }

    private static boolean has(Plan plan, Plan step) {
        return plan.equals(step) || plan.inputs().stream().anyMatch(input -> has(input, step));
    }

    private Optional<KeptRollups.Groups> groupsWithinReach(
            Rollup rollup, CatalogState state, BiFunction<Plan, Snapshot, Rows> run) {
        try {
            return groupsOf(rollup, state, run);
        } catch (SqlException failure) {
            if (failure.state() != SqlState.UNREACHABLE) {
                Tentative.requireCausedByValues(failure);
            }
            return Optional.empty();
        }
    }

    private Optional<KeptRollups.Groups> groupsOf(
            Rollup rollup, CatalogState state, BiFunction<Plan, Snapshot, Rows> run) {
        KeptRollups.Known known = kept.find(rollup, state);
        Supplier<Optional<KeptRollups.Groups>> anew =
                () -> merged(rollup, List.of(), run.apply(rollup.states(), state.snapshot()));
        Optional<KeptRollups.Groups> groups = switch (known) {
            case KeptRollups.Known.Current(KeptRollups.Groups current) -> Optional.of(current);
            case KeptRollups.Known.TooLarge _ -> Optional.empty();
            case KeptRollups.Known.Nothing _ -> anew.get();
            case KeptRollups.Known.Earlier earlier -> {
                try (earlier) {
                    CommitRange range = between(earlier.state(), state, rollup);
                    Plan added = DeepStack.call(() ->
                                    rollup.onlyGrewIn(range) ? rollup.statesAddedIn(range) : Optional.<Plan>empty())
                            .orElse(null);
                    yield added != null
                            ? merged(rollup, earlier.groups().states(), run.apply(added, range.snapshot()))
                            : anew.get();
                }
            }
        };
        if (!(known instanceof KeptRollups.Known.TooLarge)) {
            kept.keep(rollup, state, groups);
        }
        return groups;
    }

    private CommitRange between(CatalogState earlier, CatalogState later, Rollup rollup) {
        Map<Long, CommitRange.Change> changes = new HashMap<>();
        SubscriptionPlan.scans(rollup.groups()).map(scan -> scan.table().id()).forEach(id -> {
            TableSnapshot before = earlier.table(id).orElseThrow();
            TableSnapshot after = later.table(id).orElseThrow();
            changes.put(
                    id,
                    new CommitRange.Change(
                            before,
                            after,
                            catalog.recentInsertions().between(id, before.arrivals(), after.arrivals())));
        });
        return new CommitRange(earlier.version(), changes);
    }

    /** Empty if they are too many to keep. */
    private Optional<KeptRollups.Groups> merged(Rollup rollup, List<Batch> earlier, Rows more) {
        try (more) {
            return MergedGroups.of(
                            rollup,
                            earlier,
                            () -> more.next(Long.MAX_VALUE),
                            memory,
                            MAX_GROUPS,
                            KeptRollups.MAX_BYTES_OF_ONE)
                    .map(merged -> {
                        Plan.Rows rows = MergedGroups.asPlan(rollup.groups(), merged.rows());
                        long bytes = merged.stateBytes()
                                + Batches.writtenOutBytes(merged.rows())
                                + BYTES_OF_A_VALUE
                                        * rows.rows().size()
                                        * (rows.columns().size() + 1);
                        return new KeptRollups.Groups(merged.states(), rows, bytes);
                    })
                    .filter(groups -> groups.bytes() <= KeptRollups.MAX_BYTES_OF_ONE);
        } catch (SqlException failure) {
            // Each state is a copy, so they may not fit where the query as written does.
            if (failure.state() != SqlState.RESOURCE_LIMIT) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}
