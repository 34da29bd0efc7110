package dev.tideline.plan.certify;

import dev.tideline.algebra.Aggregate;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.EdgeType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Infers each step's {@link EdgeType}. How an aggregate moves is the algebra's word, which Z3 has proved. */
final class EdgeTypes {
    private EdgeTypes() {}

    static EdgeType of(Plan plan, Snapshot snapshot) {
        return switch (plan) {
            case Plan.Aggregate distinct when distinct.calls().isEmpty() -> EdgeType.SET;
            case Plan.Grouped grouped -> keyed(grouped, snapshot);
            case Plan.Recursion recursion when recursion.distinct() -> EdgeType.SET;
            case Plan.Sort _, Plan.Window _ -> EdgeType.OPAQUE;

            default -> EdgeType.BAG;
        };
    }

    private static EdgeType keyed(Plan.Grouped grouped, Snapshot snapshot) {
        List<Motion> motions =
                new ArrayList<>(Collections.nCopies(grouped.keys().size(), Motion.FIXED));
        boolean exactlyOnce = false;
        for (AggregateCall call : grouped.calls()) {
            Aggregate aggregate = call.bind(grouped.input());
            exactlyOnce |= !aggregate.idempotent();
            Motion motion = aggregate.motion();
            if (motion == Motion.UNKNOWN && call.arguments().size() == 1) {
                motion = switch (new Signs(snapshot)
                        .of(grouped.input(), call.arguments().getFirst())) {
                    case ZERO, NON_NEGATIVE -> aggregate.motionGivenSign(true);
                    case NON_POSITIVE -> aggregate.motionGivenSign(false);
                    case UNKNOWN -> Motion.UNKNOWN;
                };
            }
            motions.add(aggregate.mergeable() ? motion : Motion.UNKNOWN);
        }
        return new EdgeType(EdgeType.Shape.KEYED, motions, exactlyOnce);
    }
}
