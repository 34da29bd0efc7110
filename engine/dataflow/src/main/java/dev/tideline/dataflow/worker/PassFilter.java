package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.operators.scan.RuntimeFilter;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * How one side of a join filters the other within a {@link PartitionPass}. The side that is thought smaller is piled first.
 * If it does prove small, its keys filter the steps of the other that start from then on. No step waits for that.
 *
 * @param first the id of the scan that is piled first
 * @param piledColumn where its piles have the key
 * @param filtered the id of the other scan
 * @param scannedColumn where that scan has the key
 */
record PassFilter(int first, int piledColumn, int filtered, int scannedColumn) {
    /** For the first join of the fragment that allows one. */
    static Optional<PassFilter> of(PlanFragment fragment, List<PassInput> inputs) {
        return fragment.subtree().stream()
                .filter(node -> node.operation() instanceof Operation.Join join
                        && join.method().isCoLocated())
                .flatMap(node -> ofJoin(node, inputs).stream())
                .findFirst();
    }

    /** @param piled all of the first scan's rows, which are so many */
    RuntimeFilter from(Iterable<Batch> piled, int count) {
        long[] keys = new long[count];
        int filled = 0;
        for (Batch rows : piled) {
            // The arbitrary value under a NULL only lets a few more rows through.
            System.arraycopy(((LongVector) rows.column(piledColumn)).values(), 0, keys, filled, rows.size());
            filled += rows.size();
        }
        return RuntimeFilter.of(scannedColumn, keys, count);
    }

    private static Optional<PassFilter> ofJoin(PlanFragment node, List<PassInput> inputs) {
        Operation.Join join = (Operation.Join) node.operation();
        boolean leftFirst = join.method() == Operation.Join.Method.CO_LOCATED_LEFT_FIRST;
        PlanFragment small = leftFirst ? node.input() : node.inputs().getLast();
        PlanFragment large = leftFirst ? node.inputs().getLast() : node.input();
        JoinKind kind = join.step().kind();
        boolean dropsUnmatched = leftFirst || kind == JoinKind.INNER || kind == JoinKind.SEMI;
        PassInput piled = inputs.stream()
                .filter(input -> input.node().id() == small.source().id())
                .findFirst()
                .orElse(null);
        if (!dropsUnmatched || piled == null || isGrouped(large)) {
            return Optional.empty();
        }
        List<Integer> kept = ((Operation.Scan) piled.node().operation()).kept();
        for (Plan.Join.Key key : join.step().keys()) {
            OptionalInt from = RuntimeFilters.scannedColumn(small, leftFirst ? key.left() : key.right());
            OptionalInt to = RuntimeFilters.scannedColumn(large, leftFirst ? key.right() : key.left());
            int column = kept.indexOf(from.orElse(-1));
            if (!key.nullsMatch() && to.isPresent() && piled.key().contains(column)) {
                return Optional.of(
                        new PassFilter(piled.node().id(), column, large.source().id(), to.getAsInt()));
            }
        }
        return Optional.empty();
    }

    /** Only some steps are filtered. A group with a part of its rows would match nothing, but might raise an error first. */
    private static boolean isGrouped(PlanFragment side) {
        return side.operation() instanceof Operation.Aggregate || !side.inputs().isEmpty() && isGrouped(side.input());
    }
}
