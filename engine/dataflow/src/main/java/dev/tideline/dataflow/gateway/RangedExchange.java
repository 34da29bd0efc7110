package dev.tideline.dataflow.gateway;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.operators.sort.RangeBounds;
import dev.tideline.operators.sort.RowSample;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A shuffle by ranges, in three steps. Some of the splits are run for a sample, from which the gateway fixes the bounds.
 * All are then run with the bounds, mark each row with its range, and hold it as for any shuffle. If the reader must know
 * what lies outside its own ranges, a survey then tells the gateway of each. Every step is an ordinary stage.
 */
public final class RangedExchange {
    private static final int SAMPLED_ROWS_PER_RANGE = 16;
    private static final int LEAST_SAMPLED_ROWS_PER_RANGE = 2;

    /** A window's outlines bring a few whole rows of each range to the gateway, and those should take little of its memory. */
    private static final int ROWS_OF_ROOM_PER_RANGE = 64;

    private static final int RANGES_PER_SPLIT = 8;
    private static final int LEAST_RANGES = 256;
    private static final int MOST_RANGES = 8192;

    private final Query query;
    private final PhysicalNode exchange;
    private final List<SortKey> keys;
    private final long enough;
    private final GatewayRows bounds;
    private final Shuffle shuffle;

    /** A power of two. Set on the strand before the bounds are complete, and read only after that. */
    private volatile int ranges;

    /** Null until the shuffle is complete. */
    private volatile RangeCuts cuts;

    /** Call while wiring. */
    public RangedExchange(Query query, PhysicalNode exchange, List<Pipeline> pipelines) {
        Operation.Exchange how = (Operation.Exchange) exchange.operation();
        this.query = query;
        this.exchange = exchange;
        this.keys = ((Distribution.Ranged) how.to()).keys();
        this.enough = ((OutputForm.Rows) how.form()).limit();
        this.bounds = new GatewayRows(query, true);
        this.shuffle = new Shuffle(
                pipelines.size(), new OutputSpec(OutputForm.Rows.ALL, new OutputSpec.Route.Hold(Buckets.MARKED)));
        sample(pipelines);
        mark(pipelines);
        shuffle.whenComplete(() -> cuts = new RangeCuts(query, ranges, shuffle.rows(), shuffle.bytes()));
    }

    /** For a step that needs only its own ranges. */
    public Side forSort() {
        CutShuffle side = new CutShuffle(query, shuffle);
        shuffle.whenComplete(() -> side.cutInto(cuts.evenly()));
        return side;
    }

    public Side forLimit(Plan.Limit limit) {
        Plan marked = new Plan.RemoteSource(0, markedColumns());
        AggregateCall count =
                new AggregateCall(AggregateFunction.BuiltIn.COUNT, List.of(), new Column("rows", Type.BIGINT, false));
        Operation counting = new Operation.Aggregate(
                new Plan.Aggregate(marked, List.of(exchange.columns().size()), List.of(count)),
                false,
                Operation.Aggregate.OnSight.NONE,
                Optional.empty());
        return surveyed(counting, counts -> cuts.forLimit(limit, counts));
    }

    public Side forWindow(Plan.Window window) {
        return surveyed(new Operation.OutlineRanges(window), outlines -> cuts.forWindow(window, outlines));
    }

    private void sample(List<Pipeline> pipelines) {
        int size = Math.min(SAMPLED_ROWS_PER_RANGE * wantedRanges(), Sampling.mostRows(query, markedColumns()));
        int mostRanges = Math.min(wantedRanges(), size / LEAST_SAMPLED_ROWS_PER_RANGE);
        Sampling.start(query, pipelines, size, enough != Plan.Sort.ALL, sample -> fixBounds(sample, mostRanges));
    }

    private int wantedRanges() {
        double rows = Math.min(exchange.origin().rows(), enough);
        double splits = Math.max(
                Math.min(query.cores(), rows / query.sizes().leastReducerRows()),
                rows
                        * Sampling.rowBytes(markedColumns())
                        / query.sizes().memory().mostReducerBytes());
        return Integer.highestOneBit(Math.clamp((long) (2 * RANGES_PER_SPLIT * splits), LEAST_RANGES, MOST_RANGES));
    }

    private void fixBounds(Optional<Batch> sample, int mostRanges) {
        ranges = 1;
        Sink inlet = bounds.inlet();
        sample.ifPresent(found -> {
            long affordable = query.budget().limitBytes() / ROWS_OF_ROOM_PER_RANGE / (1 + RowSample.rowBytes(found));
            ranges = Integer.highestOneBit(Math.clamp(affordable, 1, Math.min(found.size(), mostRanges)));
            if (ranges > 1) {
                Batch rows = new Batch(
                        found.size(),
                        found.columns().subList(0, exchange.columns().size()));
                inlet.accept(RangeBounds.choose(keys, rows, ranges));
            }
        });
        inlet.finish();
    }

    private void mark(List<Pipeline> pipelines) {
        List<Stage> stages = new ArrayList<>();
        shuffle.stopAt(enough, () -> stages.forEach(Stage::rollCall));
        for (Pipeline pipeline : pipelines) {
            Pipeline marking = pipeline.beneath(Job.UNPLANNED, new Operation.MarkRanges(keys, markedColumns()), bounds);
            stages.add(new Stage(query, marking, shuffle.output(), shuffle));
        }
        Turns.ifWide(query, stages);
    }

    private Side surveyed(Operation survey, Function<List<Batch>, List<SplitData.Ranges>> cut) {
        CutShuffle toSurvey = new CutShuffle(query, shuffle);
        CutShuffle side = new CutShuffle(query, shuffle);
        // A lone split has nothing outside it.
        shuffle.whenComplete(() -> toSurvey.cutInto(cuts.isOneSplit() ? List.of() : cuts.evenly()));
        List<Batch> findings = new ArrayList<>();
        Sink sink = Sink.of(
                rows -> {
                    query.budget().reserve(Batches.bytes(rows));
                    findings.add(rows);
                },
                () -> {
                    List<SplitData.Ranges> work = cut.apply(findings);
                    query.decide(() -> side.cutInto(work));
                });
        Operation withMarks =
                new Operation.Exchange(Distribution.ARBITRARY, OutputForm.Rows.ALL, false, markedColumns());
        PlanFragment fragment =
                new PlanFragment(Job.UNPLANNED, survey, List.of(new PlanFragment(exchange.id(), withMarks, List.of())));
        new Stage(
                query,
                new Pipeline(fragment, List.of(), List.of(new Pipeline.Input(exchange.id(), toSurvey, false))),
                new OutputSpec(OutputForm.Rows.ALL, new OutputSpec.Route.Send(false)),
                new Delivery(query, sink));
        return side;
    }

    private List<Column> markedColumns() {
        List<Column> columns = new ArrayList<>(exchange.columns());
        columns.add(new Column("mark", Type.BIGINT, false));
        return columns;
    }
}
