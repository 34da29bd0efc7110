package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.reuse.KeptBroadcasts;
import dev.tideline.operators.OperatorFactory.State;
import dev.tideline.operators.Operators;
import dev.tideline.operators.join.JoinTable;
import dev.tideline.operators.scan.RuntimeFilter;
import dev.tideline.operators.scan.Scanner;
import dev.tideline.operators.state.Crew;
import dev.tideline.operators.state.SharedTable;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A job's fragment, with its broadcast sides built once and shared by all splits. */
final class Fragment {
    /** A worker does not tell one recursion's rounds from another's. */
    static final String ROUNDS = "rounds";

    private final Job job;
    private final boolean joins;
    private final boolean hashesRows;
    private final boolean keepsState;

    /** By the id of the join. */
    private final Map<Integer, JoinTable> broadcastTables = new HashMap<>();

    /** By the id of the scan. */
    private final Map<Integer, List<RuntimeFilter>> filters = new HashMap<>();

    private final List<PassInput> passInputs;
    private final Optional<PassFilter> passFilter;

    Fragment(Job job, MemoryBudget budget, Crew crew) {
        this(job, true, budget, crew);
    }

    private Fragment(Job job, boolean forManySplits, MemoryBudget budget, Crew crew) {
        this.job = job;
        this.passInputs = job.fragment().readsKeyRanges() ? PassInput.of(job) : List.of();
        this.passFilter = PassFilter.of(job.fragment(), passInputs);
        this.joins = job.fragment().subtree().stream().anyMatch(node -> node.operation() instanceof Operation.Join);
        this.hashesRows = job.fragment().subtree().stream()
                .anyMatch(node -> stateOf(node) == State.HASHED
                        && !(node.operation() instanceof Operation.Join join
                                && join.method() == Operation.Join.Method.BROADCAST));
        if (job.fragment().subtree().stream().anyMatch(node -> node.operation() instanceof Operation.FoundRows)) {
            budget.diskShare().recursionRuns(ROUNDS);
        }
        List<PlanFragment> broadcast = job.fragment().subtree().stream()
                .filter(node -> node.operation() instanceof Operation.Join && broadcastRows(node) != null)
                .toList();
        Built[] built = new Built[broadcast.size()];
        crew.runAll(built.length, number -> built[number] = build(broadcast.get(number), forManySplits, budget, crew));
        for (int number = 0; number < built.length; number++) {
            broadcastTables.put(broadcast.get(number).id(), built[number].table);
            for (RuntimeFilter filter : built[number].filters) {
                filters.computeIfAbsent(broadcast.get(number).source().id(), _ -> new ArrayList<>())
                        .add(filter);
            }
        }
        this.keepsState = job.fragment().subtree().stream()
                .anyMatch(node -> stateOf(node).grows() && !broadcastTables.containsKey(node.id()));
    }

    private record Built(JoinTable table, List<RuntimeFilter> filters) {}

    private Built build(PlanFragment node, boolean forManySplits, MemoryBudget budget, Crew crew) {
        Plan.Join join = ((Operation.Join) node.operation()).step();
        JoinTable table = forManySplits
                ? new JoinTable(join, broadcastRows(node), budget, crew, KeptBroadcasts.tableOf(broadcastRows(node)))
                : JoinTable.compact(join, broadcastRows(node), budget);
        List<RuntimeFilter> its = RuntimeFilters.onLeft(node, table);
        its.forEach(filter -> budget.reserve((long) Long.BYTES * filter.words().length));
        return new Built(table, its);
    }

    private List<Batch> broadcastRows(PlanFragment join) {
        return job.broadcasts().get(inputId(join.inputs().getLast()));
    }

    /** The same fragment for a split that brings the other side of its join with it. */
    Fragment with(List<Batch> partners, MemoryBudget budget) {
        Job its = new Job(job.fragment(), job.increment(), Map.of(Job.UNPLANNED, partners), job.output(), job.policy());
        return new Fragment(its, false, budget, Crew.ALONE);
    }

    Job job() {
        return job;
    }

    boolean joins() {
        return joins;
    }

    /** Whether a split puts its rows in hash tables of its own. */
    boolean hashesRows() {
        return hashesRows;
    }

    /** Whether a split builds up state of its own, which grows with its rows. */
    boolean keepsState() {
        return keepsState;
    }

    private static State stateOf(PlanFragment node) {
        return node.operation() instanceof Operation.Computed step
                ? Operators.of(step).state()
                : State.NONE;
    }

    /** One for each scan, if its splits are key ranges. */
    List<PassInput> passInputs() {
        return passInputs;
    }

    Optional<PassFilter> passFilter() {
        return passFilter;
    }

    /** The one whose morsels a step of a pass has. */
    PassInput passInputOf(SplitData.Scan step) {
        return passInputs.stream()
                .filter(input -> !morsels(input.node().source(), step).isEmpty())
                .findFirst()
                .orElseThrow();
    }

    /** What one of its scans reads of a split. */
    List<SplitData.Morsel> morsels(PlanFragment scan, SplitData.Scan split) {
        return scan.id() == job.fragment().source().id()
                ? split.morsels()
                : split.neighbours().getOrDefault(scan.id(), List.of());
    }

    Optional<SharedTable> broadcastTable(PlanFragment join) {
        return Optional.ofNullable(broadcastTables.get(join.id())).map(table -> table::probe);
    }

    /** @param more the filters of one split's own joins */
    Scanner newScanner(PlanFragment node, List<RuntimeFilter> more) {
        Operation.Scan read = (Operation.Scan) node.operation();
        Scanner scanner = new Scanner(
                read.scan(),
                read.condition(),
                read.kept(),
                Stream.concat(filters.getOrDefault(node.id(), List.of()).stream(), more.stream())
                        .toList());
        if (job.output().form() instanceof OutputForm.Top(var sort)) {
            RuntimeFilters.fromTop(sort, job.fragment(), scanner);
        }
        return scanner;
    }

    private static int inputId(PlanFragment node) {
        return node.operation() instanceof Operation.Partners ? Job.UNPLANNED : node.id();
    }
}
