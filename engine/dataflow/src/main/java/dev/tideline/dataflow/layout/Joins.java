package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.dataflow.gateway.Broadcast;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Shuffle;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.operators.join.StreamingJoin;
import dev.tideline.operators.sort.BestSoFar;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Witness;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/** Where a join runs: within each partition if it can, on the gateway if it is small, beside the left rows if only the right is, and else shuffled. */
record Joins(Layout layout) {
    private static final int SEMI_JOIN_DOUBT = 20;

    /** A broadcast may be this many times the usual limit, where a shuffle would cost still more. */
    private static final int BROADCAST_STRETCH = 3;

    /** A shuffled row costs about as much as building this many, while their table stays in the processor's cache. */
    private static final int SHUFFLE_COST = 2;

    /** A text value costs about as much to send as this many numbers. */
    private static final int TEXT_COST = 4;

    Placed place(Certificate step, boolean early) {
        Plan.Join join = (Plan.Join) step.plan();
        boolean bothStream =
                early && (step.release() instanceof Release.AtOnce || step.release() instanceof Release.MatchesFirst);
        Placed left = layout.place(step.inputs().getFirst(), early);
        Placed wholeRight = layout.place(step.inputs().getLast(), bothStream);
        Optional<Plan.Sort> witness = Witness.best(join);
        Placed right =
                witness.map(best -> records(best, wholeRight, bothStream)).orElse(wholeRight);
        Optional<Pipeline> local = new WholePartitions(layout).join(join, left, right, early);
        if (local.isPresent()) {
            layout.query.note(Tactic.CO_PARTITIONED_JOIN);
            return Placed.spread(local.get());
        }
        boolean provedLarge = layout.surprises.isLarge(join.right());
        double rightRows =
                witness.isPresent() ? 1 : provedLarge ? Double.POSITIVE_INFINITY : layout.estimates.rows(join.right());
        long mostRows = layout.query.sizes().mostBroadcastRows();
        boolean smallLeft = !layout.surprises.isLarge(join.left())
                && layout.estimates.rows(join.left()) <= layout.query.sizes().mostGatewayJoinRows();
        boolean mayShuffle =
                !join.keys().isEmpty() && join.kind() != JoinKind.NOT_IN && !layout.recursions.readsFound(join);
        boolean shuffles = mayShuffle && left.isAllSpread() && right.isAllSpread();
        if (left.pipelines().isEmpty()
                || smallLeft && rightRows <= mostRows
                || join.kind() == JoinKind.FULL && !shuffles
                || layout.recursions.readsFound(join)) {
            List<Plan> movable = mayShuffle ? join.inputs() : List.of();
            BiFunction<Feed, Feed, Feed> joined = (one, other) -> onGateway(join, one, other, movable);
            Feed lefts = gather(left, early);
            Feed rights = gather(right, bothStream);
            return Placed.onGateway(
                    early || !join.keys().isEmpty() || layout.recursions.readsFound(join)
                            ? joined.apply(lefts, rights)
                            : new Product(lefts, rights, joined, layout.query.budget(), List.of()));
        }
        // A semi join's right side is often far smaller than estimated, and then filters the left scan.
        boolean hopeful = bothStream && join.kind() == JoinKind.SEMI;
        boolean tooLarge = hopeful
                ? rightRows > SEMI_JOIN_DOUBT * mostRows
                : rightRows > BROADCAST_STRETCH * mostRows || shuffleIsCheaper(join, mostRows);
        if (shuffles && (join.kind() == JoinKind.FULL || tooLarge)) {
            // A full join pads right rows, so it can take its left input in parts only if it puts the padding off.
            return shuffled(join, left, right, join.kind() == JoinKind.FULL ? bothStream : early, bothStream);
        }
        if (shuffles && join.right().types().contains(Type.TEXT)) {
            // No estimate knows how long a text is, and the first pieces alone may be too much.
            layout.surprises.doubt(join.inputs());
        }
        Feed rows = gather(right, bothStream);
        return broadcast(join, left, mayShuffle ? rows.through(sink -> measured(join, sink)) : rows, bothStream);
    }

    /** Each piece brings only its best row, and that goes on only if it is the best so far. */
    private Placed records(Plan.Sort best, Placed rows, boolean early) {
        OutputSpec.Form top = new OutputSpec.Form.Top(new Plan.Sort(Exchanges.source(best.input()), best.keys(), 1));
        return Placed.onGateway(
                layout.exchanges.gather(rows, top, early).through(sink -> new BestSoFar(best.keys(), sink)));
    }

    /** Every node builds the whole of a broadcast, but handles only its share of a shuffle. */
    private boolean shuffleIsCheaper(Plan.Join join, long mostBroadcastRows) {
        double rightRows = layout.estimates.rows(join.right());
        double broadcast = volume(join.right()) * layout.query.nodeCount();
        double shuffle =
                (volume(join.left()) + volume(join.right())) * (rightRows > mostBroadcastRows ? 1 : SHUFFLE_COST);
        return rightRows > mostBroadcastRows / 10.0 && broadcast > shuffle;
    }

    private double volume(Plan input) {
        return layout.estimates.rows(input)
                * input.types().stream()
                        .mapToInt(type -> type.layout() == Type.Layout.TEXT ? TEXT_COST : 1)
                        .sum();
    }

    /** @param movable the inputs, if a shuffle could take the join over */
    private Feed onGateway(Plan.Join join, Feed left, Feed right, List<Plan> movable) {
        return sink -> {
            MemoryBudget kept = layout.query.budget().child();
            StreamingJoin operator = new StreamingJoin(join, kept, sink);
            left.into(layout.surprises.watch(operator.left(), kept, movable));
            right.into(layout.surprises.watch(operator.right(), kept, movable));
        };
    }

    private Sink measured(Plan.Join join, Sink broadcast) {
        AtomicLong bytes = new AtomicLong();
        return Sink.of(
                batch -> {
                    layout.surprises.check(bytes.addAndGet(Batches.bytes(batch)), join.inputs());
                    broadcast.accept(batch);
                },
                broadcast::finish);
    }

    private Placed broadcast(Plan.Join join, Placed left, Feed right, boolean piecemeal) {
        layout.query.note(Tactic.BROADCAST);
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
        return spread.plus(Placed.onGateway(onGateway(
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
                        })),
                List.of())));
    }

    private Placed shuffled(Plan.Join join, Placed left, Placed right, boolean leftPiecemeal, boolean rightPiecemeal) {
        Shuffle leftRows = layout.exchanges.shuffle(
                left.pipelines(),
                OutputSpec.Form.Rows.ALL,
                join.keys().stream().map(Plan.Join.Key::left).toList());
        Shuffle rightRows = layout.exchanges.shuffle(
                right.pipelines(),
                OutputSpec.Form.Rows.ALL,
                join.keys().stream().map(Plan.Join.Key::right).toList());
        Pipeline probe = Exchanges.reduce(leftRows, join.left(), new Job.Source.Shuffle(false), leftPiecemeal);
        return Placed.spread(probe.join(join, rightRows, rightPiecemeal));
    }

    private Feed gather(Placed placed, boolean early) {
        return layout.exchanges.gather(placed, OutputSpec.Form.Rows.ALL, early);
    }
}
