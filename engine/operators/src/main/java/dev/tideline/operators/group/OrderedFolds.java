package dev.tideline.operators.group;

import dev.tideline.algebra.Aggregate;
import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The aggregates of a grouping whose merge laws were not proved. Each must take a group's rows one by one, in ascending
 * order of its arguments. So those are sorted, on disk if need be, and folded to a single state for each group. Merging
 * that with the empty state, which is all that the grouping itself holds, needs no law.
 */
final class OrderedFolds {
    private final Plan.Grouped rest;
    private final List<Column> blanks = new ArrayList<>();
    private final List<Fold> folds = new ArrayList<>();
    private final Consumer<Batch> partials;

    /** @param partials takes the folded states, as partial states of {@link #rest} */
    OrderedFolds(Plan.Grouped plan, MemoryBudget budget, Consumer<Batch> partials) {
        this.partials = partials;
        List<Column> input = plan.input().columns();
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : plan.calls()) {
            if (call.function() instanceof AggregateFunction.Defined defined && !defined.isMergeable()) {
                folds.add(new Fold(plan, calls.size(), budget));
                List<Integer> nulls =
                        positions(input.size() + blanks.size(), call.arguments().size());
                call.arguments().forEach(argument -> blanks.add(input.get(argument)));
                calls.add(new AggregateCall(defined, nulls, call.result()));
            } else {
                calls.add(call);
            }
        }
        Plan wider = new Plan.RemoteSource(
                0, Stream.concat(input.stream(), blanks.stream()).toList());
        rest = new Plan.Aggregate(wider, plan.keys(), calls);
    }

    /** The same grouping, but with NULL arguments for these aggregates, so that it skips them. */
    Plan.Grouped rest() {
        return rest;
    }

    /** Keeps what it needs of the rows, and returns them as {@link #rest} takes them. */
    Batch add(Batch rows) {
        folds.forEach(fold -> fold.add(rows));
        List<Vector> columns = new ArrayList<>(rows.columns());
        blanks.forEach(blank -> columns.add(Batches.nulls(blank.type(), rows.size())));
        return new Batch(rows.size(), columns);
    }

    void finish() {
        folds.forEach(fold -> fold.sorter.finish());
    }

    private static List<Integer> positions(int from, int count) {
        return IntStream.range(from, from + count).boxed().toList();
    }

    private final class Fold {
        private final int call;
        private final List<Integer> columns;
        private final Supplier<Groups> empty;
        private final Sorter sorter;

        /** The state so far of the last group that the sort has reached. */
        private Batch open;

        Fold(Plan.Grouped plan, int call, MemoryBudget budget) {
            this.call = call;
            AggregateCall original = plan.calls().get(call);
            int keys = plan.keys().size();
            columns = Stream.concat(plan.keys().stream(), original.arguments().stream())
                    .toList();
            Plan input = new Plan.RemoteSource(
                    0, columns.stream().map(plan.input().columns()::get).toList());
            AggregateCall alone =
                    new AggregateCall(original.function(), positions(keys, columns.size() - keys), original.result());
            empty = Groups.folding(new Plan.Aggregate(input, positions(0, keys), List.of(alone)));
            List<SortKey> order = positions(0, columns.size()).stream()
                    .map(column -> new SortKey(column, false, false))
                    .toList();
            sorter = new Sorter(
                    new Plan.Sort(input, order, Plan.Sort.ALL), budget, Sink.of(this::fold, () -> send(open)));
        }

        void add(Batch rows) {
            sorter.accept(Batches.copy(new Batch(rows.size(), rows.columns(columns))));
        }

        private void fold(Batch sorted) {
            Groups groups = empty.get();
            if (open != null) {
                groups.addPartials(open);
            }
            groups.addRows(sorted);
            int last = groups.size() - 1;
            send(groups.partials(Room.sequence(0, last), last));
            open = groups.partials(new int[] {last}, 1);
        }

        /** Sends keys and folded states, with the empty state for every other aggregate. */
        private void send(Batch folded) {
            if (folded == null || folded.size() == 0) {
                return;
            }
            int keys = rest.keys().size();
            List<Vector> states = new ArrayList<>(folded.columns().subList(0, keys));
            for (int other = 0; other < rest.calls().size(); other++) {
                states.addAll(
                        other == call
                                ? folded.columns()
                                        .subList(keys, folded.columns().size())
                                : emptyStates(rest.calls().get(other).bind(rest.input()), folded.size()));
            }
            partials.accept(new Batch(folded.size(), states));
        }

        private static List<Vector> emptyStates(Aggregate aggregate, int count) {
            Accumulator accumulator = aggregate.newAccumulator();
            accumulator.ensureGroups(1);
            return accumulator.export(new int[count], count);
        }
    }
}
