package dev.tideline.dataflow.gateway;

import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.roster.SplitSource;
import dev.tideline.dataflow.schedule.Branching;
import dev.tideline.dataflow.schedule.StageScheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One job over some of the splits of a {@link Pass}. Lives on the control thread. */
final class PassJob implements StageScheduler.Client {
    /** A redo is often a few splits behind other jobs' long tasks. By its own short age, every node would look late. */
    private static final int AGE_PER_REDO_PATIENCE = 32;

    private final Pass pass;
    private final Query query;
    final StageScheduler coordinator;
    private final List<Split> splits;
    private final Set<Integer> shunned;
    private final boolean isProgress;
    private final BiConsumer<TaskOutput, int[]> onPiece;
    private final Runnable whenDone;
    private final Recomputation recomputation;
    final PassProgress tally;

    /** Null until it is asked for, which is at every assignment and complaint. */
    private @Nullable ShuffleInputs located;

    private long locatedAsOf;

    PassJob(
            Pass pass,
            List<Split> splits,
            Set<Integer> shunned,
            boolean isProgress,
            BiConsumer<TaskOutput, int[]> onPiece,
            Runnable whenDone) {
        this(pass, splits, SplitSource.of(splits), shunned, isProgress, onPiece, whenDone);
    }

    /** A job for only some of the splits, which keep their numbers. */
    PassJob(
            Pass pass,
            List<Split> splits,
            SplitSource wanted,
            Set<Integer> shunned,
            boolean isProgress,
            BiConsumer<TaskOutput, int[]> onPiece,
            Runnable whenDone) {
        this.pass = pass;
        this.query = pass.query();
        this.coordinator = query.schedulers().coordinate(pass.job(), pass.definition(), wanted, this);
        this.tally = new PassProgress(pass.job(), splits);
        this.splits = splits;
        this.shunned = shunned;
        this.isProgress = isProgress;
        this.onPiece = onPiece;
        this.whenDone = whenDone;
        this.recomputation = new Recomputation(query, pass.inputs()::holdings, coordinator::rerouted);
    }

    void start() {
        if (pass.isOfRound()) {
            Set<Integer> unfit = Set.copyOf(unfit());
            // While it waits, more of its inputs may turn out to be on nodes that are cut off.
            recomputation.remakeDoomedThen(needed(), () -> {
                if (unfit.equals(unfit())) {
                    coordinator.start();
                } else {
                    start();
                }
            });
            return;
        }
        if (!pass.inputs().listed().isEmpty()) {
            recomputation.remakeDoomed(needed());
        }
        coordinator.start();
    }

    /** The replicas of each split that is not yet counted. */
    List<Set<Integer>> awaitedHolders() {
        return IntStream.of(tally.uncounted())
                .mapToObj(split -> Set.copyOf(splits.get(split).replicas()))
                .toList();
    }

    /** Stops it, and returns what makes another for the splits that are not yet counted. */
    Supplier<PassJob> suspend() {
        coordinator.stop();
        query.schedulers().forget(coordinator);
        int[] numbers = tally.uncounted();
        BiConsumer<TaskOutput, int[]> renumbered = (piece, counted) -> {
            int[] inPass = IntStream.of(counted).map(split -> numbers[split]).toArray();
            tally.count(inPass);
            onPiece.accept(piece.renumbered(numbers), inPass);
        };
        return () -> new PassJob(
                pass, IntStream.of(numbers).mapToObj(splits::get).toList(), Set.of(), true, renumbered, whenDone);
    }

    private ShuffleInputs needed() {
        return shuffled().neededBy(splits.stream().map(Split::work));
    }

    @Override
    public void accepted(TaskOutput piece, int[] counted) {
        pass.note(isProgress ? query::progressed : query::stirred);
        tally.count(counted);
        onPiece.accept(piece, counted);
    }

    @Override
    public void delayed(List<Delay> delays) {
        tally.delayed(delays);
        pass.meter().isLate(!delays.isEmpty());
    }

    @Override
    public void completed() {
        query.schedulers().forget(coordinator);
        if (pass.isMain(this)) {
            pass.completed();
        }
        pass.meter().isLate(false);
        whenDone.run();
    }

    @Override
    public void failed(SqlException error) {
        query.recovery().jobFailed(error);
        query.recovery().fail(error);
    }

    @Override
    public void attempted(Counts counts) {
        pass.count(counts);
    }

    @Override
    public boolean isShortOfMemory() {
        return query.budget().isTight();
    }

    @Override
    public boolean congested() {
        return pass.job().output().route() instanceof OutputSpec.Route.Send
                && (query.isCongested() || (pass.isMain(this) && pass.isBehindWithDownloads()));
    }

    @Override
    public void progressed() {
        pass.note(query::stirred);
    }

    @Override
    public void stranded() {
        query.stranded();
        if (pass.isMain(this)) {
            pass.stranded();
        }
    }

    @Override
    public boolean hasRoomFor(TaskOutput piece) {
        return query.hasRoomFor(piece);
    }

    @Override
    public void setBack(Setback setback) {
        query.setBack(setback);
        if (setback instanceof Setback.Unreached cut && cut.stillWaits()) {
            recomputation.remakeDoomed(needed());
        }
    }

    @Override
    public Set<Integer> unfit() {
        return query.unfit().all();
    }

    @Override
    public void failing(int node) {
        boolean isNews = !query.failedHolders().nodes().contains(node);
        isNews &= query.failedHolders().addIfAffordable(node);
        // Nearly all that a shard needs is at its home, so no stand-in can do it sooner until that is made again.
        if (isNews && pass.isOfRound()) {
            recomputation.remakeDoomed(needed());
        }
    }

    @Override
    public void writtenOff(int node) {
        if (pass.isMain(this)) {
            query.decide(() -> query.failedHolders().remakeAhead(node));
        }
    }

    @Override
    public long leastPatienceNanos() {
        return pass.isMain(this) ? 0 : query.ageNanos() / AGE_PER_REDO_PATIENCE;
    }

    @Override
    public Branching branching() {
        return pass.isOnGrid() ? Branching.BY_COLUMN : Branching.BY_CELL;
    }

    @Override
    public Set<Integer> shunned() {
        Set<Integer> failed = query.failedHolders().nodes();
        if (failed.isEmpty() && !pass.isGatewayBusy()) {
            return shunned;
        }
        Set<Integer> all = new HashSet<>(shunned);
        all.addAll(failed);
        if (pass.isGatewayBusy()) {
            all.add(query.host().self());
        }
        return all;
    }

    @Override
    public ShuffleInputs shuffled() {
        if (located == null || locatedAsOf != query.relocations()) {
            located = pass.locateInputs();
            locatedAsOf = query.relocations();
        }
        return located;
    }

    @Override
    public void unserved(List<Long> pieces, boolean lost) {
        if (!pass.isOfRound() || pieces.isEmpty()) {
            recomputation.remake(pieces, lost);
        } else {
            recomputation.remakeIfConfirmed(pieces, lost);
        }
    }

    @Override
    public void outdated() {
        recomputation.resendList();
    }

    @Override
    public long queryAgeNanos() {
        return query.ageNanos();
    }
}
