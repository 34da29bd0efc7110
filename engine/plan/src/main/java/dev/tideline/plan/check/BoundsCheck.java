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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks that segments' bounds on the named columns really bound what can still reach a step. Follows Bounds.v. */
final class BoundsCheck {
    private BoundsCheck() {}

    static boolean holds(Certificate step, Snapshot snapshot) {
        if (step.plan() instanceof Plan.Sort sort) {
            return step.release() instanceof Release.ByBounds(List<Integer> ordinals)
                    && !sort.keys().isEmpty()
                    && leads(step.inputs().getFirst(), sort.keys().getFirst().column(), ordinals)
                    && (!sort.keys().getFirst().nullsFirst() || hasNoNulls(sort, ordinals.iterator(), snapshot));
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
    private static boolean leads(Certificate step, int column, List<Integer> ordinals) {
        if (step.plan() instanceof Plan.Grouped grouping) {
            // The seal itself is checked when its own step's turn comes.
            List<Release.ByRange> scans = switch (step.release()) {
                case Release.ByRange seal when isRowByRow(grouping.input()) -> List.of(seal);
                case Release.ByRanges seal -> seal.scans();
                default -> List.of();
            };
            return !scans.isEmpty()
                    && scans.stream().allMatch(scan -> scan.key() == column)
                    && scans.stream().map(Release.ByRange::ordinal).toList().equals(ordinals);
        }
        return step.release() instanceof Release.AtOnce
                && switch (step.plan()) {
                    case Plan.Scan scan ->
                        ordinals.equals(List.of(scan.ordinals().get(column)));
                    case Plan.Filter _ -> leads(step.inputs().getFirst(), column, ordinals);
                    case Plan.Project project ->
                        project.expressions().get(column) instanceof Expression.Reference copied
                                && leads(step.inputs().getFirst(), copied.column(), ordinals);
                    default -> false;
                };
    }

    /** Each scan that gives keys uses up the next of the columns. */
    private static boolean hasNoNulls(Plan plan, Iterator<Integer> ordinals, Snapshot snapshot) {
        return switch (plan) {
            case Plan.Scan scan ->
                ordinals.hasNext()
                        && snapshot.tables().get(scan.table().name()) instanceof TableSnapshot table
                        && table.statistics(ordinals.next()).nulls() == 0;
            case Plan.Leaf _ -> false;
            case Plan.Union union -> union.inputs().stream().allMatch(input -> hasNoNulls(input, ordinals, snapshot));
            default -> hasNoNulls(plan.inputs().getFirst(), ordinals, snapshot);
        };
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
