package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.dataflow.measure.Gauges;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.operators.Filter;
import dev.tideline.operators.Projection;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.join.JoinTable;
import dev.tideline.operators.join.StreamingJoin;
import dev.tideline.operators.scan.RuntimeFilter;
import dev.tideline.operators.scan.Scanner;
import dev.tideline.operators.window.Windowing;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A job's chain of operators, with its broadcast sides built once and shared by all splits. */
final class Fragment {
    private final Job job;
    private final Map<Integer, JoinTable> broadcastTables = new HashMap<>();
    private final List<RuntimeFilter> keyFilters = new ArrayList<>();
    private final Map<Integer, Fragment> neighbours = new HashMap<>();
    private boolean hasGrouping;

    Fragment(Job job, MemoryBudget budget) {
        this(job, true, budget);
    }

    private Fragment(Job job, boolean forManySplits, MemoryBudget budget) {
        this.job = job;
        for (Plan step = job.fragment();
                !step.inputs().isEmpty();
                step = step.inputs().getFirst()) {
            if (step instanceof Plan.Grouped || step instanceof Plan.Window) {
                // The lowest decides, as a window keeps the very batches that it is given.
                hasGrouping = step instanceof Plan.Grouped;
            }
            if (step instanceof Plan.Join join && job.broadcasts().containsKey(sideOf(join))) {
                List<Batch> rows = job.broadcasts().get(sideOf(join));
                JoinTable table =
                        forManySplits ? new JoinTable(join, rows, budget) : JoinTable.compact(join, rows, budget);
                broadcastTables.put(sideOf(join), table);
                keyFilters.addAll(keyFilters(join, table));
            } else if (step instanceof Plan.Join join
                    && job.source() instanceof Job.Source.Table source
                    && neighbour(join) != null) {
                Job.Neighbour neighbour = neighbour(join);
                Job its = new Job(
                        neighbour.table().with(source.neighbours()),
                        neighbour.fragment(),
                        job.broadcasts(),
                        job.output(),
                        job.policy());
                neighbours.put(sideOf(join), new Fragment(its, budget));
            }
        }
        keyFilters.forEach(filter -> budget.reserve((long) Long.BYTES * filter.words().length));
    }

    boolean hasNeighbours() {
        return !neighbours.isEmpty();
    }

    Job.Neighbour neighbour(Plan.Join join) {
        return ((Job.Source.Table) job.source()).neighbours().get(sideOf(join));
    }

    /** The chain that makes the right side of a join with a neighbour. */
    Fragment rightOf(Plan.Join join) {
        return neighbours.get(sideOf(join));
    }

    /** The same chain for a split that brings the other side of its join with it. */
    Fragment with(List<Batch> partners, MemoryBudget budget) {
        return new Fragment(
                new Job(job.source(), job.fragment(), Map.of(Job.PARTNERS, partners), job.output(), job.policy()),
                false,
                budget);
    }

    Job job() {
        return job;
    }

    /** If so, the chain is done with each scanned batch as soon as it has accepted it. */
    boolean hasGrouping() {
        return hasGrouping;
    }

    Scanner newScanner() {
        return newScanner(List.of());
    }

    Scanner newScanner(List<RuntimeFilter> more) {
        Job.Source.Table table = (Job.Source.Table) job.source();
        return new Scanner(
                table.scan(),
                table.condition(),
                table.columns(),
                Stream.concat(keyFilters.stream(), more.stream()).toList());
    }

    /** Fresh operators for one split. Returns where its source's rows go in. */
    Sink open(Map<Integer, List<Batch>> shuffled, MemoryBudget budget, Gauges gauges, Sink out) {
        return open(
                shuffled,
                budget,
                gauges,
                out,
                (join, sink) -> JoinTable.compact(join, shuffled.get(sideOf(join)), budget)
                        .probe(sink));
    }

    /** @param joining makes each join whose right side is not broadcast, from where its rows go */
    Sink open(
            Map<Integer, List<Batch>> shuffled,
            MemoryBudget budget,
            Gauges gauges,
            Sink out,
            BiFunction<Plan.Join, Sink, Sink> joining) {
        Sink sink = out;
        for (Plan next = job.fragment();
                next != null;
                next = next.inputs().isEmpty() ? null : next.inputs().getFirst()) {
            Plan step = next;
            sink = gauges.around(step, sink, rows -> operator(step, shuffled, budget, rows, joining));
        }
        return sink;
    }

    private Sink operator(
            Plan step,
            Map<Integer, List<Batch>> shuffled,
            MemoryBudget budget,
            Sink sink,
            BiFunction<Plan.Join, Sink, Sink> joining) {
        return switch (step) {
            case Plan.RemoteSource _ -> sink;
            case Plan.Filter filter -> new Filter(filter.condition(), sink);
            case Plan.Project project -> new Projection(project.expressions(), sink);
            case Plan.Window window -> new Windowing(window, budget, sink);
            case Plan.Join join
            when broadcastTables.containsKey(sideOf(join)) ->
                broadcastTables.get(sideOf(join)).probe(sink);
            case Plan.Join join when join.kind() == JoinKind.FULL -> fullJoin(join, shuffled, budget, sink);
            case Plan.Join join -> joining.apply(join, sink);
            case Plan.Grouped grouped
            when job.source() instanceof Job.Source.StatesSoFar(boolean whole) -> {
                Grouping grouping = new Grouping(grouped, false, budget, sink);
                shuffled.getOrDefault(Job.earlier(Job.SOURCE), List.of()).forEach(grouping::addPartials);
                yield Sink.of(grouping::addPartials, whole ? grouping::finish : grouping::finishSoFar);
            }
            case Plan.Grouped grouped
            when job.source() instanceof Job.Source.Settling settling ->
                newlySettled(
                        grouped, settling, shuffled.getOrDefault(Job.earlier(Job.SOURCE), List.of()), budget, sink);
            case Plan.Grouped grouped
            when shuffled.containsKey(Job.earlier(Job.SOURCE)) ->
                onlyNewKeys(grouped, shuffled.get(Job.earlier(Job.SOURCE)), budget, sink);
            case Plan.Grouped grouped -> inlet(grouped, new Grouping(grouped, false, budget, sink));
            default ->
                throw new IllegalArgumentException(
                        "A worker cannot run " + step.getClass().getSimpleName());
        };
    }

    /** An input's earlier parts are there only if this pass covers its end, to show which rows have no match. */
    private Sink fullJoin(Plan.Join join, Map<Integer, List<Batch>> shuffled, MemoryBudget budget, Sink out) {
        StreamingJoin operator = job.source() instanceof Job.Source.PartOfFullJoin part
                ? new StreamingJoin(join, part.matches(), part.padsLeft(), part.padsRight(), budget, out)
                : new StreamingJoin(join, budget, out);
        shuffled.getOrDefault(Job.earlier(sideOf(join)), shuffled.get(sideOf(join)))
                .forEach(operator.right()::accept);
        operator.right().finish();
        shuffled.getOrDefault(Job.earlier(Job.SOURCE), List.of()).forEach(operator.left()::accept);
        return operator.left();
    }

    /** A later pass of a DISTINCT or a threshold. The keys that the earlier states prove have left already. */
    private static Sink onlyNewKeys(Plan.Grouped step, List<Batch> earlier, MemoryBudget budget, Sink out) {
        Grouping grouping = caughtUp(step, true, replay -> earlier.forEach(replay::addPartials), budget, out);
        return Sink.of(grouping::addPartials, grouping::finish);
    }

    private static Sink newlySettled(
            Plan.Grouped step, Job.Source.Settling settling, List<Batch> earlier, MemoryBudget budget, Sink out) {
        Consumer<Grouping> earlierPasses = replay -> {
            earlier.forEach(replay::addPartials);
            replay.release(settling.before());
        };
        Grouping grouping = caughtUp(step, false, earlierPasses, budget, out);
        return Sink.of(grouping::addPartials, () -> {
            grouping.release(settling.now());
            grouping.end();
        });
    }

    /** A grouping that has done what earlier passes did, without giving their rows again. */
    private static Grouping caughtUp(
            Plan.Grouped step, boolean atOnce, Consumer<Grouping> earlierPasses, MemoryBudget budget, Sink out) {
        AtomicBoolean caughtUp = new AtomicBoolean();
        Consumer<Batch> onceCaughtUp = rows -> {
            if (caughtUp.get()) {
                out.accept(rows);
            }
        };
        Grouping grouping = new Grouping(step, atOnce, budget, Sink.of(onceCaughtUp, out::finish));
        earlierPasses.accept(grouping);
        caughtUp.set(true);
        return grouping;
    }

    private Sink inlet(Plan.Grouped step, Grouping grouping) {
        boolean partials = step.input() instanceof Plan.RemoteSource
                && (job.source().equals(new Job.Source.Shuffle(true))
                        || job.source() instanceof Job.Source.Closing closing && closing.partials());
        return Sink.of(partials ? grouping::addPartials : grouping::addRows, grouping::finish);
    }

    /** Lets the scan drop rows that the join would, before it decodes their other columns. */
    List<RuntimeFilter> keyFilters(Plan.Join join, JoinTable table) {
        List<RuntimeFilter> filters = new ArrayList<>();
        for (int index = 0; index < join.keys().size(); index++) {
            Plan.Join.Key key = join.keys().get(index);
            OptionalInt column = filterable(join.left(), key.left());
            if (column.isPresent()
                    && !key.nullsMatch()
                    && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)) {
                long[] keys = table.keys(index);
                filters.add(RuntimeFilter.of(column.getAsInt(), keys, keys.length));
            }
        }
        return filters;
    }

    /** The scan's column that a step of the chain passes on as this one, if a key filter can test it. */
    OptionalInt filterable(Plan step, int column) {
        return job.source() instanceof Job.Source.Table source
                        && step.types().get(column).layout() == Type.Layout.LONG
                ? sourceColumn(step, column).stream().map(source.columns()::get).findFirst()
                : OptionalInt.empty();
    }

    private static OptionalInt sourceColumn(Plan step, int column) {
        return switch (step) {
            case Plan.RemoteSource _ -> OptionalInt.of(column);
            case Plan.Filter filter -> sourceColumn(filter.input(), column);
            case Plan.Project project
            when project.expressions().get(column) instanceof Expression.Reference reference ->
                sourceColumn(project.input(), reference.column());
            case Plan.Join join when column < join.left().columns().size() -> sourceColumn(join.left(), column);
            case Plan.Grouped grouped
            when column < grouped.keys().size() ->
                sourceColumn(grouped.input(), grouped.keys().get(column));
            default -> OptionalInt.empty();
        };
    }

    static int sideOf(Plan.Join join) {
        return ((Plan.RemoteSource) join.right()).id();
    }
}
