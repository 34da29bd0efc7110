package dev.tideline.dataflow.reuse;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.columns.kept.KeptStates;
import dev.tideline.columns.kept.KeptStates.Tier;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.wire.Codec;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.estimate.Pruning;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PlanFragment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One job's use of a node's {@link KeptStates}. Keeping a split's result costs about as much as filtering a cached stripe. So
 * it is kept when the node meets its computation for the second time, or the first if it is tiny and was dear to compute, and
 * a query that is never repeated pays next to nothing. Thread-safe.
 */
public final class Reuse {
    /** A dear state is worth keeping if it is this much smaller than the values that it was made from. */
    private static final int VALUES_PER_STATE_BYTE = 4;

    private static final int ALWAYS_SMALL_BYTES = 4096;

    /** The most rows or groups of a result that is kept at first sight, for each 65,536 rows that it was made from. */
    private static final int TINY_ROWS = 128;

    /** After so many states in a row were too large, a computation's are made only in every so-manieth job. */
    private static final int MOST_TOO_LARGE = 3;

    private static final int JOBS_BETWEEN_TRIES = 32;

    /** A split is dear if it read the disk, or has this many rows. Others are computed again sooner than a file is read. */
    private static final int LEAST_DEAR_ROWS = 4 * Chunk.MAX_ROWS;

    /** After so many splits in a row whose results nobody wanted, only every so-manieth is looked up. */
    private static final int SPLITS_BETWEEN_LOOKS = 13;

    private static final Codec<State> STATES = Codec.of(State.class);

    /** Only the fuzzer replaces it, to show that it notices a key with a part left out. */
    static volatile Fingerprinter fingerprinter = new Fingerprinter(StateKeys.LEFT_OUT);

    public static final Slot NO_SLOT = new Unkept(false);

    /** What a split adds to a piece, in the form in which pieces are merged. */
    public record State(List<Batch> batches) {}

    private record Computation(Fingerprint print, KeptStates.History history, boolean isRepeat, boolean mayHit) {}

    private final SegmentSource segments;
    private final KeptStates states;
    private final @Nullable StateKeys keys;
    private final int columns;
    private final boolean joins;

    /** Whether it makes the states of a materialized view, which will be wanted again. */
    private final boolean isPinned;

    private final Map<BitSet, Computation> computations = new ConcurrentHashMap<>();
    private final AtomicInteger unwantedInARow = new AtomicInteger();
    private volatile boolean expectsHits;
    private volatile boolean hasMetRepeat;
    private volatile boolean readsDisk;

    public Reuse(Job job, SegmentSource segments) {
        this.segments = segments;
        this.states = segments.states();
        this.keys = states.limits().memoryBytes() > 0 && mayReuse(job) && !isOnlyARead(job) ? keysOf(job) : null;
        this.columns = job.fragment().source().operation() instanceof Operation.Scan read
                ? Math.max(1, read.scan().ordinals().size())
                : 1;
        this.isPinned = job.output().form() instanceof OutputForm.Partials(var groups)
                && groups.calls().stream().anyMatch(call -> call.function() instanceof AggregateFunction.Unfinished);
        this.joins = !job.broadcasts().isEmpty();
    }

    /** What there is to know of one split's result before it is computed. */
    public sealed interface Slot {
        /** Whether its result will probably take next to no time. */
        boolean isQuick();

        /** Whether even a large result may be kept. */
        default boolean isRepeat() {
            return false;
        }

        default Optional<State> find() {
            return Optional.empty();
        }

        /**
         * Keeps the result, if that is worthwhile.
         *
         * @param rows how many rows or groups the attempt has in hand
         * @param state makes the split's result of those; empty if that is too large to have in memory
         */
        default void offer(long rows, Supplier<Optional<State>> state) {}
    }

    private record Unkept(boolean isQuick) implements Slot {}

    private final class Keyed implements Slot {
        private final SplitData.Scan split;
        private final StateKeys known;
        private final Computation computation;
        private final KeptStates.History history;
        private @Nullable Fingerprint key;

        Keyed(SplitData.Scan split, StateKeys known, Computation computation) {
            this.split = split;
            this.known = known;
            this.computation = computation;
            this.history = computation.history();
        }

        @Override
        public boolean isQuick() {
            return computation.mayHit() && states.has(segment(), key());
        }

        @Override
        public boolean isRepeat() {
            return (isPinned || computation.isRepeat()) && history.tooLargeInARow.get() < MOST_TOO_LARGE;
        }

        @Override
        public Optional<State> find() {
            return computation.mayHit() ? states.find(segment(), key()).map(STATES::decode) : Optional.empty();
        }

        @Override
        public void offer(long rows, Supplier<Optional<State>> state) {
            long storedRows = split.storedRows();
            boolean isDear = isDear(split);
            boolean isTiny = rows <= TINY_ROWS * Math.ceilDiv(storedRows, Chunk.MAX_ROWS);
            if (!(isPinned || computation.isRepeat() || (isTiny && isDear))
                    || history.tooLargeInARow.get() >= MOST_TOO_LARGE) {
                return;
            }
            long most = Math.max(ALWAYS_SMALL_BYTES, isDear ? columns * storedRows / VALUES_PER_STATE_BYTE : 0);
            // Encoding narrows numbers, by up to eight times.
            Optional<byte[]> encoded = state.get()
                    .filter(made ->
                            made.batches().stream().mapToLong(Batches::rowBytes).sum() <= Long.BYTES * most)
                    .map(STATES::encode)
                    .filter(bytes -> bytes.length <= most);
            if (encoded.isPresent()) {
                states.keep(segment(), key(), encoded.get(), isDear ? tierIfDear() : Tier.BRIEF);
                if (rows > 0) {
                    history.tooLargeInARow.set(0);
                }
                history.hasKeptAny = true;
            } else {
                history.tooLargeInARow.incrementAndGet();
            }
        }

        private Tier tierIfDear() {
            return joins || split.morsels().size() > 1
                    ? Tier.MEMORY
                    : computation.isRepeat() ? Tier.DISK : Tier.DISK_ONCE_USED;
        }

        private long segment() {
            return split.morsels().getFirst().segment();
        }

        private Fingerprint key() {
            key = key == null ? known.key(computation.print(), split) : key;
            return key;
        }
    }

    /** It may open the segments, and then fails unless copies are here. The slot is for one thread. */
    public Slot slot(SplitData work) {
        if (keys == null
                || !(work instanceof SplitData.Scan split)
                || !split.partners().isEmpty()
                || split.storedRows() < KeptStates.LEAST_ROWS) {
            return NO_SLOT;
        }
        boolean keepsAtFirstSight = isDear(split);
        if (!hasMetRepeat && !keepsAtFirstSight) {
            int unwanted = unwantedInARow.getAndIncrement();
            if (unwanted > SPLITS_BETWEEN_LOOKS && unwanted % SPLITS_BETWEEN_LOOKS != 0) {
                return NO_SLOT;
            }
        }
        StateKeys known = keys;
        Optional<BitSet> open = known.openConjuncts(split.morsels(), segments);
        if (open.isEmpty()) {
            return new Unkept(true);
        }
        Computation computation = computations.computeIfAbsent(open.get(), own -> meet(known.computation(own)));
        return computation.isRepeat() || keepsAtFirstSight || !joins ? new Keyed(split, known, computation) : NO_SLOT;
    }

    /** Says that a split has had to read the disk. So will others, probably. */
    public void noteDiskRead() {
        readsDisk = true;
    }

    private boolean isDear(SplitData.Scan split) {
        return isPinned || readsDisk || split.storedRows() >= LEAST_DEAR_ROWS;
    }

    /** Whether earlier jobs have left states for any computation that this one has met so far. */
    public boolean expectsHits() {
        return expectsHits;
    }

    private Computation meet(Fingerprint print) {
        KeptStates.History history = states.history(print);
        int earlierJobs = history.jobs.getAndIncrement();
        if (earlierJobs % JOBS_BETWEEN_TRIES == 0) {
            history.tooLargeInARow.set(0);
        }
        if (history.hasKeptAny) {
            expectsHits = true;
        }
        if (earlierJobs > 0) {
            hasMetRepeat = true;
        }
        return new Computation(print, history, earlierJobs > 0, history.hasKeptAny);
    }

    private static @Nullable StateKeys keysOf(Job job) {
        try {
            return new StateKeys(job, fingerprinter);
        } catch (Fingerprinter.OpaqueException | StackOverflowError _) {
            return null;
        }
    }

    /** Whatever is not known to be safe is left out: a sample, or rows under a LIMIT, may be any of many. */
    private static boolean mayReuse(Job job) {
        boolean keepsWhole = switch (job.output().form()) {
            case OutputForm.Partials _, OutputForm.States _, OutputForm.Top _, OutputForm.TopPerKey _ -> true;
            case OutputForm form -> form.equals(OutputForm.Rows.ALL);
        };
        OutputSpec.Route route = job.output().route();
        return job.policy().reuse()
                && !job.policy().brief()
                && keepsWhole
                && (route instanceof OutputSpec.Route.Send || route instanceof OutputSpec.Route.Hold)
                && readsOneMorsel(job.fragment(), job);
    }

    /** A lookup by key is quicker than the making of a state's key, and rows that are passed on as they are have nothing to save. */
    private static boolean isOnlyARead(Job job) {
        Operation.Scan read = (Operation.Scan) job.fragment().source().operation();
        return job.output().form() instanceof OutputForm.Rows
                && (Expressions.isTrue(read.condition())
                        ? job.fragment().inputs().isEmpty()
                        : Pruning.keyHashes(read.scan(), read.condition()).isPresent());
    }

    private static boolean readsOneMorsel(PlanFragment node, Job job) {
        return switch (node.operation()) {
            case Operation.Scan read ->
                read.cut() instanceof Operation.Scan.RowRanges || read.cut() instanceof Operation.Scan.LowestFirst;
            case Operation.Filter _, Operation.Project _, Operation.Union _, Operation.Aggregate _ ->
                node.inputs().size() == 1 && readsOneMorsel(node.input(), job);
            case Operation.Join _ ->
                node.inputs().getLast().operation() instanceof Operation.Exchange
                        && job.broadcasts().containsKey(node.inputs().getLast().id())
                        && readsOneMorsel(node.input(), job);
            default -> false;
        };
    }
}
