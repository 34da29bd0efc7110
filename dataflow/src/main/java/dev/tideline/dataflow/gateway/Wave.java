package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.measure.JobMeter;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.dataflow.protocol.Piece;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.schedule.Coordinator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One of a recursion's many short jobs. It is started from the strand and reports there, and leaves nothing behind. */
final class Wave implements Coordinator.Client {

    private final Query query;
    private final Job job;
    private final JobMeter meter;
    private final List<Unit> units;
    private final BiConsumer<List<Batch>, int[]> onPiece;
    private final Consumer<SqlException> onFailure;
    private Coordinator coordinator;

    /** @param onPiece gets each accepted piece's rows, and the units that it counts */
    Wave(
            Query query,
            Job job,
            List<Unit> units,
            BiConsumer<List<Batch>, int[]> onPiece,
            Consumer<SqlException> onFailure) {
        this.query = query;
        this.job = job;
        this.meter = query.analysis()
                .meter(job.source(), job.fragment(), job.output().form());
        this.units = units;
        this.onPiece = onPiece;
        this.onFailure = onFailure;
    }

    /** A wave that reads the pipeline's rows as they are. */
    static Wave over(
            Query query, Pipeline pipeline, BiConsumer<List<Batch>, int[]> onPiece, Consumer<SqlException> onFailure) {
        Output output = new Output(Output.Form.Rows.ALL, new Output.Route.Send(false));
        Job job = new Job(
                pipeline.source(),
                pipeline.fragment(),
                Map.of(),
                output,
                query.policy().forBriefJob());
        return new Wave(query, job, pipeline.scanUnits(), onPiece, onFailure);
    }

    void start() {
        start(false);
    }

    /** Only has each unit's data confirmed to be there. */
    void startAsRollCall() {
        start(true);
    }

    private void start(boolean rollCall) {
        query.decide(() -> {
            coordinator = query.coordinate(job, units, this);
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
            query.forget(coordinator);
        });
    }

    @Override
    public void accepted(Piece piece, int[] counted) {
        Piece.Sent sent = (Piece.Sent) piece.content();
        query.progressed();
        meter.accepted(piece.readings());
        query.merge(sent.bytes(), () -> onPiece.accept(sent.batches(), counted));
    }

    @Override
    public void completed() {
        query.forget(coordinator);
    }

    @Override
    public void failed(SqlException error) {
        query.later(() -> onFailure.accept(error));
    }

    @Override
    public void attempted(Counts counts) {
        query.results().count(counts);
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
        query.progressed();
    }

    /** Every derived row passes through the gateway, so a wide wave leaves it out. */
    @Override
    public Set<Integer> shunned() {
        return units.size() > query.host().nodeCount() ? Set.of(query.host().self()) : Set.of();
    }
}
