package dev.tideline.plan.check;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks that segments' bounds on the named columns really bound what can still reach a step. Follows Bounds.v. */
final class BoundsCheck {
    private BoundsCheck() {}

    static boolean holds(Certificate step, Snapshot snapshot) {
        if (step.plan() instanceof Plan.Sort sort) {
            return step.release() instanceof Release.ByBounds(List<Integer> ordinals)
                    && ordinals.size() == 1
                    && !sort.keys().isEmpty()
                    && leads(step.inputs().getFirst(), sort.keys().getFirst().column(), ordinals.getFirst())
                    && (!sort.keys().getFirst().nullsFirst() || hasNoNulls(sort, ordinals.getFirst(), snapshot));
        }
        Plan input = step.plan().inputs().getFirst();
        if (!isRowByRow(input) && !(step.release() instanceof Release.ByBounds bounds && bounds.areTruths())) {
            return false;
        }
        if (step.release() instanceof Release.ByMargin margin) {
            return step.plan() instanceof Plan.Having having
                    && hasMargin(having, margin, step.type().motions(), snapshot);
        }
        List<Integer> ordinals = ((Release.ByBounds) step.release()).ordinals();
        return step.plan() instanceof Plan.Grouped grouping
                && !ordinals.isEmpty()
                && ordinals.size() == grouping.calls().size()
                && IntStream.range(0, ordinals.size())
                        .allMatch(call -> isBounded(grouping.calls().get(call), input, ordinals.get(call)));
    }

    /** Whether all rows whose column is beyond the unmerged segments' bounds have left this step. */
    private static boolean leads(Certificate step, int column, int ordinal) {
        if (step.plan() instanceof Plan.Grouped grouping) {
            // The seal itself is checked when its own step's turn comes.
            return step.release() instanceof Release.ByRange seal
                    && seal.key() == column
                    && seal.ordinal() == ordinal
                    && isRowByRow(grouping.input());
        }
        return step.release() instanceof Release.AtOnce
                && switch (step.plan()) {
                    case Plan.Scan scan -> scan.ordinals().get(column) == ordinal;
                    case Plan.Filter _ -> leads(step.inputs().getFirst(), column, ordinal);
                    case Plan.Project project ->
                        project.expressions().get(column) instanceof Expression.Reference copied
                                && leads(step.inputs().getFirst(), copied.column(), ordinal);
                    default -> false;
                };
    }

    private static boolean hasNoNulls(Plan plan, int ordinal, Snapshot snapshot) {
        if (!(plan instanceof Plan.Scan scan)) {
            return hasNoNulls(plan.inputs().getFirst(), ordinal, snapshot);
        }
        TableSnapshot table = snapshot.tables().get(scan.table().name());
        return table != null && table.statistics(ordinal).nulls() == 0;
    }

    private static boolean isRowByRow(Plan plan) {
        return plan instanceof Plan.Filter || plan instanceof Plan.Project
                ? isRowByRow(plan.inputs().getFirst())
                : plan instanceof Plan.Scan;
    }

    /** The least that a sum could still become only rises as rows are merged, and the greatest only falls. */
    private static boolean hasMargin(
            Plan.Having having, Release.ByMargin margin, List<Motion> claimed, Snapshot snapshot) {
        Map<Integer, Motion> worstCases = new HashMap<>();
        for (Release.ByMargin.Sum sum : margin.sums()) {
            AggregateCall call = having.calls().get(sum.call());
            if (call.function() != BuiltIn.SUM
                    || !isCopy(having.input(), call.arguments().getFirst(), sum.ordinal())
                    || worstCases.put(sum.call(), sum.least() ? Motion.RISING : Motion.FALLING) != null) {
                return false;
            }
        }
        return ThresholdCheck.holds(having, claimed, worstCases, snapshot);
    }

    private static boolean isBounded(AggregateCall call, Plan input, int ordinal) {
        if (call.function() == BuiltIn.BOOL_OR || call.function() == BuiltIn.BOOL_AND) {
            return ordinal == Release.ByBounds.TRUTH;
        }
        return (call.function() == BuiltIn.MIN || call.function() == BuiltIn.MAX)
                && ordinal != Release.ByBounds.TRUTH
                && isCopy(input, call.arguments().getFirst(), ordinal);
    }

    private static boolean isCopy(Plan plan, int column, int ordinal) {
        return switch (plan) {
            case Plan.Scan scan -> scan.ordinals().get(column) == ordinal;
            case Plan.Project project ->
                project.expressions().get(column) instanceof Expression.Reference copied
                        && isCopy(project.input(), copied.column(), ordinal);
            default -> isCopy(plan.inputs().getFirst(), column, ordinal);
        };
    }
}
