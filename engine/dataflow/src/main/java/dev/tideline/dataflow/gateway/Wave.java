package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.measure.JobMeter;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.schedule.StageScheduler;
import dev.tideline.plan.physical.OutputForm;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One of a recursion's many short jobs. It is started from the strand and reports there, and leaves nothing behind. */
final class Wave implements StageScheduler.Client {

    private final Query query;
    private final Job job;
    private final JobMeter meter;
    private final List<Split> splits;
    private final BiConsumer<List<Batch>, int[]> onPiece;
    private final Consumer<SqlException> onFailure;
    private StageScheduler coordinator;

    /** @param onPiece gets each accepted piece's rows, and the splits that it counts */
    Wave(
            Query query,
            Job job,
            List<Split> splits,
            BiConsumer<List<Batch>, int[]> onPiece,
            Consumer<SqlException> onFailure) {
        this.query = query;
        this.job = job;
        this.meter = query.analysis().meter(job.fragment(), job.output().form());
        this.splits = splits;
        this.onPiece = onPiece;
        this.onFailure = onFailure;
    }

    /** A wave that reads the pipeline's rows as they are. */
    static Wave over(
            Query query, Pipeline pipeline, BiConsumer<List<Batch>, int[]> onPiece, Consumer<SqlException> onFailure) {
        OutputSpec output = new OutputSpec(OutputForm.Rows.ALL, new OutputSpec.Route.Send(false));
        Job job = new Job(
                pipeline.fragment(),
                Job.Increment.PLAIN,
                Map.of(),
                output,
                query.policy().forBriefJob());
        return new Wave(query, job, pipeline.scanSplits(), onPiece, onFailure);
    }

    void start() {
        start(false);
    }

    /** Only has each split's data confirmed to be there. */
    void startAsRollCall() {
        start(true);
    }

    private void start(boolean rollCall) {
        query.decide(() -> {
            coordinator = query.schedulers().coordinate(job, splits, this);
            if (rollCall) {
                coordinator.rollCall();
            } else {
                meter.started();
            }
            coordinator.start();
        });
    }

    /** Pieces that have already been accepted are still reported. */
    void abandon() {
        query.decide(() -> {
            coordinator.stop();
            query.schedulers().forget(coordinator);
        });
    }

    @Override
    public void accepted(TaskOutput piece, int[] counted) {
        TaskOutput.Sent sent = (TaskOutput.Sent) piece.content();
        query.progressed();
        meter.accepted(piece.readings());
        query.unmerged().merge(sent.bytes(), () -> onPiece.accept(sent.batches(), counted));
    }

    @Override
    public void completed() {
        query.schedulers().forget(coordinator);
    }

    @Override
    public void failed(SqlException error) {
        query.recovery().jobFailed(error);
        query.later(() -> onFailure.accept(error));
    }

    @Override
    public void attempted(Counts counts) {
        query.attempted(counts);
        meter.attempted(counts);
    }

    @Override
    public boolean isShortOfMemory() {
        return query.budget().isTight();
    }

    @Override
    public boolean congested() {
        return query.isCongested();
    }

    @Override
    public void progressed() {
        query.stirred();
    }

    @Override
    public void stranded() {
        query.stranded();
    }

    @Override
    public boolean hasRoomFor(TaskOutput piece) {
        return query.hasRoomFor(piece);
    }

    @Override
    public void setBack(Setback setback) {
        query.setBack(setback);
    }

    @Override
    public Set<Integer> unfit() {
        return query.unfit().all();
    }

    /** Every derived row passes through the gateway, so a wide wave leaves it out. */
    @Override
    public Set<Integer> shunned() {
        return splits.size() > query.host().nodeCount() ? Set.of(query.host().self()) : Set.of();
    }
}
