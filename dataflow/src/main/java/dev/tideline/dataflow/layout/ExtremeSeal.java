package dev.tideline.dataflow.layout;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.table.Segment;
import dev.tideline.operators.group.Grouping;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Lets a group go once no unmerged segment could beat any of its minima and maxima. */
final class ExtremeSeal {
    private final int keys;
    private final Grouping grouping;
    private final List<Frontier> frontiers = new ArrayList<>();

    ExtremeSeal(Plan.Grouped step, Release.ByBounds release, List<Segment> segmentOfUnit, Grouping grouping) {
        this.keys = step.keys().size();
        this.grouping = grouping;
        for (int call = 0; call < step.calls().size(); call++) {
            var function = step.calls().get(call).function();
            frontiers.add(new Frontier(
                    release.ordinals().get(call),
                    function == BuiltIn.MAX || function == BuiltIn.BOOL_OR,
                    segmentOfUnit));
        }
    }

    void merged(int[] units) {
        frontiers.forEach(frontier -> frontier.merged(units));
        grouping.release(groups -> IntStream.range(0, frontiers.size())
                .mapToObj(call -> frontiers.get(call).unbeaten((LongVector) groups.column(keys + call), true))
                .reduce(IntPredicate::and)
                .orElseThrow());
    }
}
