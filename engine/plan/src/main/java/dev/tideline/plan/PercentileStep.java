package dev.tideline.plan;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.AggregateFunction.Percentile;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A grouping whose calls are all percentiles of one value in one direction, which is the only way in which a plan has
 * them. Its partial states are <em>counted values</em>: rows of the keys, a value, and how often that occurs.
 */
public record PercentileStep(Plan.Grouped grouping) {
    private static final Column COUNT = new Column("count", Type.BIGINT, false);

    public static Optional<PercentileStep> of(Plan.Grouped grouping) {
        return !grouping.calls().isEmpty() && grouping.calls().getFirst().function() instanceof Percentile
                ? Optional.of(new PercentileStep(grouping))
                : Optional.empty();
    }

    /** The grouping that makes any grouping's partial states, and has one for each of its own groups. */
    public static Plan.Grouped statesOf(Plan.Grouped grouping) {
        return of(grouping).<Plan.Grouped>map(PercentileStep::counting).orElse(grouping);
    }

    public int keyCount() {
        return grouping.keys().size();
    }

    public List<Percentile> percentiles() {
        return grouping.calls().stream()
                .map(call -> (Percentile) call.function())
                .toList();
    }

    /** Where the keys, and then the value, are in its input. */
    public List<Integer> operands() {
        List<Integer> operands = new ArrayList<>(grouping.keys());
        operands.addAll(grouping.calls().getFirst().arguments());
        return operands;
    }

    /** The order of its operands. A group's NULLs come last. */
    public List<SortKey> order() {
        List<SortKey> order = new ArrayList<>();
        Plans.positions(0, keyCount()).forEach(key -> order.add(new SortKey(key, false, false)));
        order.add(new SortKey(keyCount(), percentiles().getFirst().descending(), false));
        return order;
    }

    /** Its groups are the counted values. */
    public Plan.Aggregate counting() {
        return new Plan.Aggregate(
                grouping.input(), operands(), List.of(new AggregateCall(BuiltIn.COUNT, List.of(), COUNT)));
    }
}
