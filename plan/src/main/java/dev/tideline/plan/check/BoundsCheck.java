package dev.tideline.plan.check;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import java.util.List;
import java.util.stream.IntStream;

/** Checks that segments' bounds on the named columns really bound what can still reach a step. Follows Bounds.v. */
final class BoundsCheck {
    private BoundsCheck() {}

    static boolean holds(Certificate step, Snapshot snapshot) {
        List<Integer> ordinals = ((Release.ByBounds) step.release()).ordinals();
        Plan input = step.plan().inputs().getFirst();
        Plan source = input;
        while (source instanceof Plan.Filter || source instanceof Plan.Project) {
            source = source.inputs().getFirst();
        }
        if (!(source instanceof Plan.Scan scan)) {
            return false;
        }
        if (step.plan() instanceof Plan.Sort sort) {
            TableSnapshot table = snapshot.tables().get(scan.table().name());
            return ordinals.size() == 1
                    && !sort.keys().isEmpty()
                    && table != null
                    && isCopy(input, sort.keys().getFirst().column(), ordinals.getFirst())
                    && (!sort.keys().getFirst().nullsFirst()
                            || table.statistics(ordinals.getFirst()).nulls() == 0);
        }
        return step.plan() instanceof Plan.Aggregate grouping
                && ordinals.size() == grouping.calls().size()
                && IntStream.range(0, ordinals.size())
                        .allMatch(call -> isBounded(grouping.calls().get(call), input, ordinals.get(call)));
    }

    private static boolean isBounded(AggregateCall call, Plan input, int ordinal) {
        if (call.function() == BuiltIn.BOOL_OR || call.function() == BuiltIn.BOOL_AND) {
            return ordinal == Release.ByBounds.TRUTH;
        }
        return (call.function() == BuiltIn.MIN || call.function() == BuiltIn.MAX)
                && isCopy(input, call.arguments().getFirst(), ordinal);
    }

    private static boolean isCopy(Plan plan, int column, int ordinal) {
        return switch (plan) {
            case Plan.Scan scan ->
                scan.ordinals().get(column) == ordinal
                        && scan.types().get(column).layout() == Type.Layout.LONG;
            case Plan.Project project ->
                project.expressions().get(column) instanceof Expression.Reference copied
                        && isCopy(project.input(), copied.column(), ordinal);
            default -> isCopy(plan.inputs().getFirst(), column, ordinal);
        };
    }
}
