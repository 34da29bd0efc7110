package dev.tideline.dataflow.execution;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.gateway.RollCall;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.List;

/** The rows of a LIMIT. They end with its input, or before that if the input is abandoned. Lives on the strand. */
final class LimitOutput implements Sink {
    private final Query query;
    private final TableSplits tables;
    private final PhysicalNode limit;
    private final Sink out;
    private boolean abandoned;
    private boolean finished;

    LimitOutput(Query query, TableSplits tables, PhysicalNode limit, Sink out) {
        this.query = query;
        this.tables = tables;
        this.limit = limit;
        this.out = out;
    }

    /** The LIMIT is full, and its input will never end. Final still means that every partition beneath it has answered. */
    void abandonInput() {
        if (!abandoned && !finished) {
            abandoned = true;
            query.later(() -> RollCall.of(query, tables.storedBeneath(List.of(limit)), this::finish));
        }
    }

    @Override
    public void accept(Batch batch) {
        out.accept(batch);
    }

    @Override
    public void finish() {
        if (!finished) {
            finished = true;
            out.finish();
        }
    }
}
