package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.operators.join.JoinTable;
import dev.tideline.operators.scan.RuntimeFilter;
import dev.tideline.operators.scan.Scanner;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/** The keys of one side of a join let the scan of the other drop rows, before it decodes their other columns. */
final class RuntimeFilters {
    private interface Maker {
        /** For one of the join's keys, and a column of the scan. Empty if its values are not known. */
        Optional<RuntimeFilter> filter(int key, int column);
    }

    private RuntimeFilters() {}

    /** For the scan that is the source of the join's left side, given the values of each key on its right, if those are known. */
    static List<RuntimeFilter> onLeft(PlanFragment node, IntFunction<Optional<long[]>> rightKeys) {
        return onLeft(node, ofValues(rightKeys));
    }

    /** The same, given the whole of its right side. */
    static List<RuntimeFilter> onLeft(PlanFragment node, JoinTable right) {
        return onLeft(node, (key, column) -> Optional.of(right.filter(key, column)));
    }

    private static List<RuntimeFilter> onLeft(PlanFragment node, Maker maker) {
        Plan.Join join = ((Operation.Join) node.operation()).step();
        return join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI
                ? filters(join, node.input(), Plan.Join.Key::left, maker)
                : List.of();
    }

    private static Maker ofValues(IntFunction<Optional<long[]>> valuesOfKey) {
        return (key, column) -> valuesOfKey.apply(key).map(values -> RuntimeFilter.of(column, values, values.length));
    }

    /** Likewise for its right side. Right rows that match no left row are in the result of no co-located join. */
    static List<RuntimeFilter> onRight(PlanFragment node, List<Batch> left) {
        Plan.Join join = ((Operation.Join) node.operation()).step();
        return filters(join, node.inputs().getLast(), Plan.Join.Key::right, ofValues(index -> {
            // The arbitrary value under a NULL only lets a few more rows through.
            Batch keys = Batches.concatenate(left.stream()
                    .map(rows -> new Batch(
                            rows.size(),
                            List.of(rows.column(join.keys().get(index).left()))))
                    .toList());
            return Optional.of(Arrays.copyOf(((LongVector) keys.column(0)).values(), keys.size()));
        }));
    }

    /** If a top-N takes its rows straight from a scan of several columns or of a text, only the best need be decoded. */
    static void fromTop(Plan.Sort top, PlanFragment rows, Scanner scanner) {
        if (top.keys().isEmpty()
                || (top.keys().size() == 1
                        && top.columns()
                                        .get(top.keys().getFirst().column())
                                        .type()
                                        .layout()
                                != Type.Layout.TEXT)) {
            return;
        }
        SortKey key = top.keys().getFirst();
        int column = key.column();
        PlanFragment node = rows;
        while (node.operation() instanceof Operation.Project(var step)
                && step.expressions().get(column) instanceof Expression.Reference copy) {
            column = copy.column();
            node = node.input();
        }
        if (node.operation() instanceof Operation.Scan scan) {
            scanner.keepOnlyBest(
                    new SortKey(column, key.descending(), key.nullsFirst()),
                    scan.columns().get(column).type(),
                    top.limit());
        }
    }

    private static List<RuntimeFilter> filters(
            Plan.Join join, PlanFragment side, ToIntFunction<Plan.Join.Key> columnOf, Maker maker) {
        List<RuntimeFilter> filters = new ArrayList<>();
        for (int index = 0; index < join.keys().size(); index++) {
            Plan.Join.Key key = join.keys().get(index);
            OptionalInt column = scannedColumn(side, columnOf.applyAsInt(key));
            if (column.isPresent() && !key.nullsMatch()) {
                maker.filter(index, column.getAsInt()).ifPresent(filters::add);
            }
        }
        return filters;
    }

    /** The column of the source's scan that a node passes on as this one, if a filter can test it. */
    static OptionalInt scannedColumn(PlanFragment node, int column) {
        return switch (node.operation()) {
            case Operation.Scan scan
            when scan.columns().get(column).type().layout() == Type.Layout.LONG ->
                OptionalInt.of(scan.kept().get(column));
            case Operation.Filter _, Operation.Union _ -> scannedColumn(node.input(), column);
            case Operation.Project(var step)
            when step.expressions().get(column) instanceof Expression.Reference copy ->
                scannedColumn(node.input(), copy.column());
            case Operation.Join(var step, var _)
            when step.kind() != JoinKind.FULL && column < Plans.width(step.left()) ->
                scannedColumn(node.input(), column);
            case Operation.Aggregate grouping
            when column < grouping.step().keys().size() ->
                scannedColumn(node.input(), grouping.inputKeys().get(column));
            default -> OptionalInt.empty();
        };
    }
}
