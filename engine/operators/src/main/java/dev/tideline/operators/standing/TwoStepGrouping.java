package dev.tideline.operators.standing;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.group.Grouping;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A grouping in two steps, so that its state can be loaded from one row for each key, and not from all its rows. */
record TwoStepGrouping(Plan.Grouped step, List<AggregateFunction> combiners) {
    /** Empty unless it is a grouping that gives exactly the same in two steps. */
    static Optional<TwoStepGrouping> of(Plan plan) {
        if (!(plan instanceof Plan.Grouped step)) {
            return Optional.empty();
        }
        List<AggregateFunction> combiners =
                step.calls().stream().flatMap(call -> combiner(call).stream()).toList();
        return combiners.size() == step.calls().size()
                ? Optional.of(new TwoStepGrouping(step, combiners))
                : Optional.empty();
    }

    /** A sum that a subscription tests has one sign, so a part of it overflows only if the whole does. */
    private static Optional<AggregateFunction> combiner(AggregateCall call) {
        return switch (call.function()) {
            case BuiltIn.MIN, BuiltIn.MAX, BuiltIn.BOOL_AND, BuiltIn.BOOL_OR -> Optional.of(call.function());
            case BuiltIn.COUNT, BuiltIn.SUM ->
                Casts.isExact(call.result().type()) ? Optional.of(BuiltIn.SUM) : Optional.empty();
            default -> Optional.empty();
        };
    }

    Plan.Aggregate first() {
        return new Plan.Aggregate(step.input(), step.keys(), step.calls());
    }

    Plan second() {
        List<Integer> keys = Plans.positions(0, step.keys().size());
        List<AggregateCall> calls = IntStream.range(0, combiners.size())
                .mapToObj(call -> new AggregateCall(
                        combiners.get(call),
                        List.of(keys.size() + call),
                        step.calls().get(call).result()))
                .toList();
        return step instanceof Plan.Having having
                ? new Plan.Having(first(), keys, calls, having.condition())
                : new Plan.Aggregate(first(), keys, calls);
    }

    /** Takes some rows through the first step. */
    void summarise(Batch rows, MemoryBudget budget, Consumer<Batch> out) {
        if (combiners.isEmpty()) {
            out.accept(new Batch(rows.size(), rows.columns(step.keys())));
            return;
        }
        try (MemoryBudget own = budget.child()) {
            Grouping grouping = new Grouping(first(), false, own, Sink.of(out, () -> {}));
            grouping.addRows(rows);
            grouping.finish();
        }
    }
}
