package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Broadcast;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Shuffle;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.operators.join.StreamingJoin;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Certificate;
import dev.tideline.plan.certify.Release;
import java.util.List;

/** Where a join runs: on the gateway if it is small, beside the left rows if only the right is, and else shuffled. */
record Joins(Layout layout) {
    private static final int SEMI_JOIN_DOUBT = 20;

    Placed place(Certificate step, boolean early) {
        Plan.Join join = (Plan.Join) step.plan();
        boolean bothStream = early && step.release() instanceof Release.AtOnce;
        Placed left = layout.place(step.inputs().getFirst(), early);
        Placed right = layout.place(step.inputs().getLast(), bothStream);
        boolean smallRight =
                layout.estimates.rows(join.right()) <= layout.query.sizes().mostBroadcastRows();
        boolean smallLeft =
                layout.estimates.rows(join.left()) <= layout.query.sizes().mostGatewayJoinRows();
        if (left.pipelines().isEmpty()
                || smallLeft && smallRight
                || join.kind() == JoinKind.FULL
                || layout.recursions.readsFound(join)) {
            return onGateway(join, gather(left, early), gather(right, bothStream));
        }
        // A semi join's right side is often far smaller than estimated, and then filters the left scan.
        boolean probablySmall = smallRight
                || bothStream
                        && join.kind() == JoinKind.SEMI
                        && layout.estimates.rows(join.right())
                                <= SEMI_JOIN_DOUBT * layout.query.sizes().mostBroadcastRows();
        boolean mayShuffle = !join.keys().isEmpty() && join.kind() != JoinKind.NOT_IN;
        if (!probablySmall && mayShuffle && left.isAllSpread() && right.isAllSpread()) {
            return shuffled(join, left, right, early, bothStream);
        }
        return broadcast(join, left, gather(right, bothStream), bothStream);
    }

    private Placed onGateway(Plan.Join join, Feed left, Feed right) {
        return Placed.onGateway(sink -> {
            StreamingJoin operator = new StreamingJoin(join, layout.query.budget(), sink);
            left.into(operator.left());
            right.into(operator.right());
        });
    }

    private Placed broadcast(Plan.Join join, Placed left, Feed right, boolean piecemeal) {
        Broadcast side = new Broadcast(layout.query);
        Placed spread = new Placed(
                left.pipelines().stream()
                        .map(pipeline -> pipeline.join(join, side, piecemeal))
                        .toList(),
                List.of());
        if (left.isAllSpread()) {
            right.into(side.inlet());
            return spread;
        }
        // The left rows that are already on the gateway meet the right side there.
        Sink inlet = side.inlet();
        return spread.plus(onGateway(
                join,
                Feed.union(left.feeds()),
                right.through(local -> Sink.of(
                        batch -> {
                            inlet.accept(batch);
                            local.accept(batch);
                        },
                        () -> {
                            inlet.finish();
                            local.finish();
                        }))));
    }

    private Placed shuffled(Plan.Join join, Placed left, Placed right, boolean leftPiecemeal, boolean rightPiecemeal) {
        Shuffle leftRows = layout.exchanges.shuffle(
                left.pipelines(),
                Output.Form.Rows.ALL,
                join.keys().stream().map(Plan.Join.Key::left).toList());
        Shuffle rightRows = layout.exchanges.shuffle(
                right.pipelines(),
                Output.Form.Rows.ALL,
                join.keys().stream().map(Plan.Join.Key::right).toList());
        Pipeline probe = Exchanges.reduce(leftRows, join.left(), false, leftPiecemeal);
        return Placed.spread(probe.join(join, rightRows, rightPiecemeal));
    }

    private Feed gather(Placed placed, boolean early) {
        return layout.exchanges.gather(placed, Output.Form.Rows.ALL, early);
    }
}
