package dev.tideline.dataflow.seal;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.table.Segment;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Settles a group once no unmerged segment could beat any of its minima and maxima. */
final class ExtremeSeal implements Seal {
    private final List<Expression> extremes;
    private final List<UnmergedBound> frontiers = new ArrayList<>();

    ExtremeSeal(Plan.Grouped step, Release.ByBounds release, List<Segment> segmentOfSplit) {
        List<Expression> columns = Expressions.references(step.groupColumns());
        this.extremes = columns.subList(step.keys().size(), columns.size());
        for (int call = 0; call < step.calls().size(); call++) {
            var function = step.calls().get(call).function();
            frontiers.add(new UnmergedBound(
                    release.ordinals().get(call),
                    function == BuiltIn.MAX || function == BuiltIn.BOOL_OR,
                    segmentOfSplit));
        }
    }

    @Override
    public Optional<Expression> after(int[] splits) {
        List<Expression> unbeaten = new ArrayList<>();
        for (int call = 0; call < frontiers.size(); call++) {
            frontiers.get(call).merged(splits);
            unbeaten.add(frontiers.get(call).unbeaten(extremes.get(call), true));
        }
        return Optional.of(Expressions.and(unbeaten));
    }
}
