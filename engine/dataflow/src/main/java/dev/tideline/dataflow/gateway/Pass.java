package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.dataflow.measure.JobMeter;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.reuse.KeptBroadcasts;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.dataflow.roster.SplitSource;
import dev.tideline.dataflow.schedule.JobRegistry;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PlanFragment;
import dev.tideline.plan.physical.RowCost;
import dev.tideline.plan.source.FileSplit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A pipeline over fixed ranges of its inputs. Nothing about it can change, so any of its splits can be done again. */
public final class Pass {
    /** Takes the pieces that the ledger accepts, with the splits that each counts for the first time. */
    interface Pieces {
        void accept(Pass pass, TaskOutput piece, int[] counted);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Pass.class);

    /** Enough for two nodes to be lost, and one to be slow. Making a piece more often than this is going round in circles. */
    private static final int MOST_USEFUL_REDOS = 3;

    /** About what the gateway's heap holds of a pass that has ended, by measurement. */
    private static final long BYTES_PER_PASS = 4096;

    private static final long BYTES_PER_SPLIT = 384;
    private static final long BYTES_PER_OUTPUT_PIECE = 384;
    private static final long BYTES_PER_INPUT_PIECE = 8;

    /** Broadcasts of up to this part of what a node may send unasked take the control thread no longer than a change of thread. */
    private static final int QUICK_PART = 64;

    private final Query query;
    /** Fixed once it is defined, which may put the same rows in another order. */
    private Job job;

    private JobMeter meter;
    private final PassInputs inputs;
    private final boolean isSlowToEncode;

    private final ArrayDeque<Runnable> waitingRedos = new ArrayDeque<>();
    private final Map<Integer, Integer> redosBySplit = new HashMap<>();
    private final Supplier<List<Split>> chooseSplits;
    private final Optional<Sharding.Cut> sharded;
    private Runnable spillSplits = () -> {};
    private Runnable whenStranded = () -> {};

    /** Null once they have been spilled. */
    private List<Split> splits;

    /** Gives some of the splits to a redo, with what that must run when it is done. */
    private BiConsumer<int[], BiConsumer<List<Split>, Runnable>> recall = (numbers, redo) ->
            redo.accept(Arrays.stream(numbers).mapToObj(splits::get).toList(), () -> {});

    private long freeRedos;
    private int outputPieces;
    /** Into how many stripes its inputs have been combined on the grid, if any were. */
    private int stripes;

    private boolean isOnGrid;
    private int beingCombined;
    private long shuffledBytes;
    private long gatheredBytes;
    private boolean rollCall;
    private boolean fillsStandstill;

    /** It is part of a recursion's round, so its inputs may be at the end of a long chain of redos. */
    private boolean isOfRound;

    private Downloads downloads;
    private PassJob main;

    /** The job, encoded once for all attempts. It holds the broadcasts, and a long pass may have hundreds of redos. */
    private byte[] definition;

    /** @param atHomes it reads or makes a shuffle that is {@linkplain Shuffle#keptInPlace kept in place} */
    Pass(Query query, Pipeline pipeline, OutputSpec output, int[] from, int[] to, boolean atHomes, Sharding sharding) {
        this.inputs = new PassInputs(index -> index);
        Map<Integer, List<Batch>> broadcasts = new HashMap<>();
        Map<Integer, Fingerprint> origins = new TreeMap<>();
        PlanFragment fragment = pipeline.fragment();
        int source = fragment.source().id();
        for (int i = 0; i < from.length; i++) {
            Pipeline.Input input = pipeline.inputs().get(i);
            List<Integer> stops = input.side() instanceof Shuffle shuffle && shuffle.isSealed()
                    ? shuffle.stops(from[i], to[i])
                    : List.of();
            for (int stop = 0; stop < stops.size(); stop++) {
                int id = Job.stretch(input.id(), stop, stops.size());
                take(id, input.side(), stop == 0 ? 0 : stops.get(stop - 1), stops.get(stop), broadcasts);
            }
            if (!stops.isEmpty()) {
                continue;
            }
            if (input.id() != source || !(input.side() instanceof GatewayRows)) {
                take(input.id(), input.side(), input.firstEntry(from[i]), input.entriesBy(to[i]), broadcasts);
            }
            if (input.side() instanceof GatewayRows rows && broadcasts.containsKey(input.id())) {
                rows.originOf(broadcasts.get(input.id())).ifPresent(origin -> origins.put(input.id(), origin));
            }
            fragment = pipeline.forParts(fragment, input, from[i], to[i]);
            if (pipeline.needsEarlier(input, from[i], to[i])) {
                take(Job.earlier(input.id()), input.side(), 0, input.entriesBy(from[i]), broadcasts);
            }
        }
        this.query = query;
        this.job = new Job(
                fragment,
                pipeline.increment(from, to),
                broadcasts,
                output,
                query.policy(),
                ScanSplits.freshFiles(pipeline.scanSplits()),
                Map.of(),
                origins);
        this.meter = query.analysis().meter(pipeline.fragment(), output.form());
        // Each redo is a job, with a copy of the broadcasts on every node that it uses.
        long broadcastBytes = broadcasts.values().stream()
                .flatMap(List::stream)
                .mapToLong(Batches::bytes)
                .sum();
        this.freeRedos = 1 + query.sizes().mostBytesUnasked() / (1 + broadcastBytes);
        this.isSlowToEncode =
                query.host().isLarge() && broadcastBytes > query.sizes().mostBytesUnasked() / QUICK_PART;

        this.sharded = sharding.cut(from, to, inputs.listed());
        if (!pipeline.scansTable() && pipeline.inputs().getFirst().side() instanceof GatewayRows rows) {
            this.spillSplits =
                    () -> rows.spillSpace().ifPresent(disk -> spill(disk, () -> rows.forget(from[0], to[0])));
        }
        this.chooseSplits = () -> pipeline.scansTable()
                ? placed(query, pipeline.scanSplits())
                : switch (pipeline.inputs().getFirst().side()) {
                    case GatewayRows rows -> rows.scattered(from[0], to[0]);
                    case CutShuffle ranges -> ranges.splits(to[0]);
                    case Shuffle _
                    when sharded.isPresent() ->
                        query.homes().atHomes(sharded.get().work());
                    case Shuffle _ -> {
                        Reducers reducers = new Reducers(
                                query, inputs.listed(), pipeline.divisibleInputs(), RowCost.of(pipeline.fragment()));
                        boolean ofStates = inputs.madeAs().values().stream()
                                .allMatch(made -> made.form() instanceof OutputForm.Partials);
                        Optional<List<Split>> seated =
                                atHomes ? Optional.empty() : reducers.onGrid(output, stripes, ofStates);
                        isOnGrid = seated.isPresent();
                        yield seated.or(() -> ofStates && stripes == 0 && !atHomes
                                        ? reducers.onRelays(output)
                                        : Optional.empty())
                                .orElseGet(() -> reducers.splits(output, Math.max(1, stripes), atHomes));
                    }
                };
    }

    /** A pass that only combines another's input. */
    private Pass(Query query, List<MapOutput> holdings, OutputSpec madeAs, Combiners combiners, JobMeter meter) {
        this.query = query;
        this.job = Combiners.job(madeAs, query.policy().unmeasured());
        this.meter = meter;
        this.freeRedos = Integer.MAX_VALUE;
        this.isSlowToEncode = false;
        this.inputs = new PassInputs(index ->
                combiners.lotOfHolder().applyAsInt(holdings.get(index).held().node()));
        inputs.put(Job.UNPLANNED, holdings, madeAs);
        this.chooseSplits = combiners::splits;
        this.sharded = Optional.empty();
    }

    void start(Pieces pieces, boolean asRollCall, Runnable whenDone) {
        rollCall |= asRollCall;
        meter.started();
        Runnable oneLess = () -> {
            if (--beingCombined == 0) {
                defineThen(() -> run(pieces, whenDone));
            }
        };
        beingCombined = inputs.madeAs().size() + 1;
        // All inputs are cut alike, so that a reducer finds them in one column.
        int wanted = inputs.madeAs().keySet().stream()
                .mapToInt(this::stripesFor)
                .max()
                .orElse(0);
        inputs.madeAs().keySet().forEach(input -> combineIfWide(input, stripesFor(input) > 0 ? wanted : 0, oneLess));
        oneLess.run();
    }

    /** Call before it starts. The watcher is told once, when the only splits left are some that no replica can do. */
    void whenStranded(Runnable watcher) {
        whenStranded = watcher;
    }

    List<Set<Integer>> awaitedHolders() {
        return main.awaitedHolders();
    }

    /** Stops its job, and returns what starts another for the splits that are not yet counted. */
    Runnable suspend() {
        Supplier<PassJob> rest = main.suspend();
        return () -> {
            main = rest.get();
            if (rollCall) {
                main.coordinator.rollCall();
            }
            main.start();
        };
    }

    void rollCall() {
        rollCall = true;
        if (main != null) {
            main.coordinator.rollCall();
        }
    }

    /** Whether a piece that is made again has just the same rows, and nothing depends on their order. */
    boolean givesPlainRows() {
        return job.output().form().equals(OutputForm.Rows.ALL)
                && job.output().route() instanceof OutputSpec.Route.Send
                && !(job.fragment().operation() instanceof Operation.OfRanges);
    }

    /** Call before it starts, if another pass makes the same rows, and EXPLAIN ANALYZE counts them there. */
    void leaveUnmetered() {
        meter = JobMeter.OFF;
    }

    /** Call before it starts, if it is made only because the query stands still. */
    void fillStandstill() {
        fillsStandstill = true;
    }

    boolean fillsStandstill() {
        return fillsStandstill;
    }

    void note(Runnable progress) {
        if (fillsStandstill) {
            query.withinStandstill(progress);
        } else {
            progress.run();
        }
    }

    boolean isRollCall() {
        return rollCall;
    }

    /** If its splits are shards, at least as many buckets as one node is home to. Otherwise zero. */
    int homeBuckets() {
        return sharded.isEmpty()
                ? 0
                : Math.ceilDiv(5 * SplitData.Buckets.COUNT, 4 * query.homes().size());
    }

    Query query() {
        return query;
    }

    Job job() {
        return job;
    }

    byte[] definition() {
        definition = definition == null ? Outbox.JOBS.encode(job) : definition;
        return definition;
    }

    JobMeter meter() {
        return meter;
    }

    PassInputs inputs() {
        return inputs;
    }

    ShuffleInputs locateInputs() {
        return inputs.locate(sharded);
    }

    boolean isOnGrid() {
        return isOnGrid;
    }

    boolean isOfRound() {
        return isOfRound;
    }

    /** Otherwise it is a redo. */
    boolean isMain(PassJob run) {
        return run == main;
    }

    boolean isBehindWithDownloads() {
        return downloads.isBehind();
    }

    void completed() {
        if (isOfRound) {
            query.decide(this::keepForRedos);
        }
        query.decide(spillSplits);
    }

    void stranded() {
        Runnable watcher = whenStranded;
        whenStranded = () -> {};
        watcher.run();
    }

    /** Does some splits again, away from the node that holds their first result. */
    void redo(int[] numbers, int holder, boolean lost, Consumer<TaskOutput> onPiece, Runnable whenDone) {
        LOG.debug("{} splits that node {} holds are made again; lost: {}", numbers.length, holder, lost);
        count(new Counts(0, lost ? numbers.length : 0, lost ? 0 : numbers.length, 0));
        boolean isUseful = IntStream.of(numbers)
                        .map(split -> redosBySplit.merge(split, 1, Integer::sum))
                        .min()
                        .orElse(0)
                <= MOST_USEFUL_REDOS;
        Runnable thenNext = () -> {
            freeRedos++;
            whenDone.run();
            startRedos();
        };
        if (splits instanceof ScanSplits scan && numbers.length > query.sizes().mostSplitsAtOnce()) {
            // They too are made only as they are dealt.
            SplitSource again = SplitSource.of(scan).only(numbers);
            waitingRedos.add(() -> new PassJob(
                            this, scan, again, Set.of(holder), isUseful, (piece, _) -> onPiece.accept(piece), thenNext)
                    .start());
        } else {
            BiConsumer<TaskOutput, int[]> renumbered = (piece, _) -> onPiece.accept(piece.renumbered(numbers));
            waitingRedos.add(() -> recall.accept(numbers, (again, letGo) -> {
                Runnable done = () -> {
                    letGo.run();
                    thenNext.run();
                };
                new PassJob(this, again, Set.of(holder), isUseful, renumbered, done).start();
            }));
        }
        startRedos();
    }

    private void spill(SpilledSplits disk, Runnable whenSpilled) {
        disk.write(splits, spilled -> {
            main = null;
            splits = null;
            recall = (numbers, redo) -> disk.read(spilled, numbers, redo);
            whenSpilled.run();
        });
    }

    private static List<Split> placed(Query query, List<Split> splits) {
        if (splits instanceof ScanSplits
                || splits.isEmpty()
                || !(splits.getFirst().work() instanceof SplitData.Sourced first)) {
            return splits;
        }
        List<SplitData> work = splits.stream().map(Split::work).toList();
        if (first.splits().getFirst() instanceof FileSplit) {
            return FilePlacement.of(query, work);
        }
        return ReducerPlacement.anywhere(
                query, work.stream().mapToLong(SplitData::weight).sum(), work);
    }

    private int stripesFor(int input) {
        return inputs.isInPlace(input)
                ? 0
                : Combiners.stripesFor(
                        query,
                        inputs.listed().get(input),
                        inputs.madeAs().get(input).form());
    }

    private void combineIfWide(int input, int wanted, Runnable whenDone) {
        List<MapOutput> holdings = inputs.listed().get(input);
        Optional<Combiners> combiners = inputs.isInPlace(input)
                ? Optional.empty()
                : (wanted > 0 ? Combiners.of(query, holdings, wanted) : Optional.<Combiners>empty())
                        .or(() -> sharded.flatMap(cut -> Combiners.atHomes(query, holdings, cut.work())));
        if (combiners.isEmpty()) {
            whenDone.run();
            return;
        }
        stripes = Math.max(stripes, combiners.get().stripes());
        Shuffle combined = new Shuffle(1, inputs.madeAs().get(input));
        Pass combining = new Pass(query, holdings, inputs.madeAs().get(input), combiners.get(), meter);
        combining.isOfRound = isOfRound;
        combining.run(combined::accept, () -> {
            inputs.put(input, combined.holdings(0, combined.entries()), combined.output());
            whenDone.run();
        });
    }

    /** A large node's control thread has many cores' decisions to make, and should not spend milliseconds on encoding. */
    private void defineThen(Runnable next) {
        if (!isSlowToEncode) {
            KeptBroadcasts.Named named = query.jobs().nameBroadcasts(query.id(), job);
            job = named.job();
            definition = Outbox.JOBS.encode(named.toSend());
            next.run();
        } else if (query.nodeCount() == 1) {
            definition = JobRegistry.NOT_ENCODED;
            next.run();
        } else {
            query.later(() -> {
                KeptBroadcasts.Named named = query.jobs().nameBroadcasts(query.id(), job);
                byte[] encoded = Outbox.JOBS.encode(named.toSend());
                query.decide(() -> {
                    job = named.job();
                    definition = encoded;
                    next.run();
                });
            });
        }
    }

    private void run(Pieces pieces, Runnable whenDone) {
        splits = job.output().form() instanceof OutputForm.Sample
                ? Sampling.splitsAmong(chooseSplits.get(), query)
                : chooseSplits.get();
        shuffledBytes =
                inputs.holdings().mapToLong(holding -> holding.held().bytes()).sum();
        BiConsumer<TaskOutput, int[]> given = (piece, counted) -> pieces.accept(this, piece, counted);
        OrderedGather inTurn = job.output().route() instanceof OutputSpec.Route.InTurn
                ? new OrderedGather(query, this, splits.size(), given)
                : null;
        downloads = new Downloads(query, this, given, (_, _) -> {});
        BiConsumer<TaskOutput, int[]> onPiece = (piece, counted) -> {
            meter.accepted(piece.readings());
            outputPieces += piece.content().bytes() > 0 ? 1 : 0;
            if (job.output().route() instanceof OutputSpec.Route.Send) {
                gatheredBytes += piece.content().bytes();
                downloads.accept(piece, counted);
            } else if (inTurn != null) {
                inTurn.accept(piece);
            } else {
                pieces.accept(this, piece, counted);
            }
        };
        main = new PassJob(this, splits, Set.of(), true, onPiece, () -> {
            if (inTurn == null) {
                downloads.thenRun(whenDone);
            } else {
                inTurn.thenRun(whenDone);
            }
        });
        query.results().follow(main.tally);
        if (rollCall) {
            main.coordinator.rollCall();
        }
        main.start();
    }

    /** A recursion may have any number of rounds, and any may have to be done again. So each keeps little, and is charged for it. */
    private void keepForRedos() {
        main = null;
        downloads = null;
        definition = null;
        long bytes = BYTES_PER_PASS
                + BYTES_PER_OUTPUT_PIECE * outputPieces
                + BYTES_PER_INPUT_PIECE * inputs.forgetThoseInPlace();
        if (sharded.isPresent() && splits != null) {
            splits = null;
            recall = (numbers, redo) -> redo.accept(
                    Arrays.stream(numbers).mapToObj(chooseSplits.get()::get).toList(), () -> {});
        }
        query.budget().reserve(bytes + (splits == null ? 0 : BYTES_PER_SPLIT * splits.size()));
    }

    /** A node's share of a shuffle is sent once and received once. Results this large double that for the gateway. */
    boolean isGatewayBusy() {
        return shuffledBytes > query.sizes().mostBytesUnasked()
                && gatheredBytes > 2 * shuffledBytes / query.nodeCount();
    }

    void count(Counts counts) {
        query.attempted(counts);
        meter.attempted(counts);
    }

    boolean feedsShards() {
        return job.feedsShards();
    }

    private void startRedos() {
        while (freeRedos > 0 && !waitingRedos.isEmpty()) {
            freeRedos--;
            Runnable redo = waitingRedos.poll();
            // A round's redo starts that of the round before, and so on further than a stack would reach.
            if (!isOfRound) {
                redo.run();
            } else {
                query.decide(redo);
            }
        }
    }

    private void take(int input, Side side, int from, int to, Map<Integer, List<Batch>> broadcasts) {
        switch (side) {
            case GatewayRows rows -> broadcasts.put(input, rows.batches(from, to));
            case CutShuffle ranges ->
                take(input, ranges.part(to).shuffle(), 0, ranges.part(to).entries(), broadcasts);
            case Shuffle shuffle -> {
                inputs.add(input, shuffle, from, to);
                isOfRound |= shuffle.isInPlace();
            }
        }
    }
}
