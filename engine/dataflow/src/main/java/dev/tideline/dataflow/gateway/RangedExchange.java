package dev.tideline.dataflow.gateway;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Split;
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
import java.util.stream.IntStream;

/**
 * A shuffle by ranges, in three steps. Some of the splits are run for a sample, from which the gateway fixes the bounds.
 * All are then run with the bounds, mark each row with its range, and hold it as for any shuffle. If the reader must know
 * what lies outside its own ranges, a survey then tells the gateway of each. Every step is an ordinary stage.
 */
public final class RangedExchange {
    private static final int SAMPLED_ROWS_PER_RANGE = 16;
    private static final int LEAST_SAMPLED_ROWS_PER_RANGE = 2;
    private static final int SAMPLES_PER_DRAFT = 8;
    private static final int TEXT_BYTES = 64;

    /** A window's outlines bring a few whole rows of each range to the gateway, and those should take little of its memory. */
    private static final int ROWS_OF_ROOM_PER_RANGE = 64;

    private static final int RANGES_PER_SPLIT = 8;
    private static final int LEAST_RANGES = 256;
    private static final int MOST_RANGES = 8192;
    private static final int SPLITS_PER_SAMPLED = 8;
    private static final int LEAST_SAMPLED_PER_CORE = 4;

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
                pipelines.size(),
                new OutputSpec(OutputForm.Rows.ALL, new OutputSpec.Route.Hold(Buckets.MARKED)),
                Optional.empty());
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

    /** Bounds only decide who does how much, so a part of a large input will do. It is picked at random, lest the data have a period. */
    static List<Split> toSample(List<Split> all, Query query) {
        int count = Math.max(LEAST_SAMPLED_PER_CORE * query.cores(), all.size() / SPLITS_PER_SAMPLED);
        if (count >= all.size()) {
            return all;
        }
        return IntStream.range(0, count)
                .mapToObj(part -> {
                    int from = (int) ((long) part * all.size() / count);
                    int to = (int) ((part + 1L) * all.size() / count);
                    return all.get(from + Math.floorMod(RowHash.mix(part), to - from));
                })
                .toList();
    }

    private void sample(List<Pipeline> pipelines) {
        int size = Math.min(SAMPLED_ROWS_PER_RANGE * wantedRanges(), mostSampledRows());
        int mostRanges = Math.min(wantedRanges(), size / LEAST_SAMPLED_ROWS_PER_RANGE);
        MemoryBudget budget = query.budget().child();
        RowSample sample = new RowSample(size, budget);
        List<Stage> stages = new ArrayList<>();
        Runnable whenSampled = () -> {
            fixBounds(sample.drain(), mostRanges);
            budget.close();
        };
        Sink sink = Sink.of(
                rows -> {
                    boolean wasFull = sample.rows() == size;
                    sample.merge(rows);
                    if (enough != Plan.Sort.ALL && !wasFull && sample.rows() == size) {
                        query.decide(() -> stages.forEach(Stage::rollCall));
                    }
                },
                new Countdown(pipelines.size(), whenSampled));
        OutputSpec output =
                new OutputSpec(new OutputForm.Sample(size), new OutputSpec.Route.Send(enough != Plan.Sort.ALL));
        pipelines.forEach(
                pipeline -> stages.add(new Stage(query, pipeline, output, new Delivery(query, sink, _ -> {}))));
        Turns.ifWide(query, stages);
    }

    /** A sample is kept in memory, on every core. */
    private int mostSampledRows() {
        long bytes = query.sizes().memory().mostDraftBytes() / SAMPLES_PER_DRAFT;
        return Math.clamp(bytes / rowBytes(), LEAST_RANGES, Integer.MAX_VALUE);
    }

    /** A guess. */
    private long rowBytes() {
        return markedColumns().stream()
                .mapToLong(column -> column.type().layout() == Type.Layout.TEXT ? TEXT_BYTES : Long.BYTES)
                .sum();
    }

    private int wantedRanges() {
        double rows = Math.min(exchange.origin().rows(), enough);
        double splits = Math.max(
                Math.min(query.cores(), rows / query.sizes().leastReducerRows()),
                rows * rowBytes() / query.sizes().memory().mostReducerBytes());
        return Integer.highestOneBit(Math.clamp((long) (2 * RANGES_PER_SPLIT * splits), LEAST_RANGES, MOST_RANGES));
    }

    /** @param sample at most one batch, with columns of its own after those of the rows */
    private void fixBounds(List<Batch> sample, int mostRanges) {
        ranges = 1;
        for (Batch rows : sample) {
            long affordable = query.budget().limitBytes() / ROWS_OF_ROOM_PER_RANGE / (1 + RowSample.rowBytes(rows));
            ranges = Integer.highestOneBit(Math.clamp(affordable, 1, Math.min(rows.size(), mostRanges)));
        }
        Sink inlet = bounds.inlet();
        if (ranges > 1) {
            Batch rows = new Batch(
                    sample.getFirst().size(),
                    sample.getFirst().columns().subList(0, exchange.columns().size()));
            inlet.accept(RangeBounds.choose(keys, rows, ranges));
        }
        inlet.finish();
    }

    private void mark(List<Pipeline> pipelines) {
        List<Stage> stages = new ArrayList<>();
        shuffle.stopAt(enough, () -> stages.forEach(Stage::rollCall));
        for (Pipeline pipeline : pipelines) {
            PlanFragment marking = new PlanFragment(
                    Job.UNPLANNED, new Operation.MarkRanges(keys, markedColumns()), List.of(pipeline.fragment()));
            List<Pipeline.Input> inputs = new ArrayList<>(pipeline.inputs());
            inputs.add(new Pipeline.Input(Job.UNPLANNED, bounds, false));
            stages.add(
                    new Stage(query, new Pipeline(marking, pipeline.scanSplits(), inputs), shuffle.output(), shuffle));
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
                new Delivery(query, sink, _ -> {}));
        return side;
    }

    private List<Column> markedColumns() {
        List<Column> columns = new ArrayList<>(exchange.columns());
        columns.add(new Column("mark", Type.BIGINT, false));
        return columns;
    }
}
