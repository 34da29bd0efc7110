package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Sink;
import java.util.ArrayList;
import java.util.List;

/** Rows gathered on the gateway, to be sent to every worker as one side of a join. */
public final class Broadcast extends Side {
    /** The rows, the job that holds them encoded, the message that holds that, and a buffer on the way. */
    private static final int COPIES = 4;

    private final Query query;
    private final List<Batch> batches = new ArrayList<>();

    public Broadcast(Query query) {
        this.query = query;
    }

    public Sink inlet() {
        return Sink.of(
                batch -> {
                    query.budget().reserve(COPIES * Batches.bytes(batch));
                    query.decide(() -> batches.add(batch));
                },
                () -> query.decide(this::markComplete));
    }

    @Override
    int entries() {
        return batches.size();
    }

    List<Batch> batches(int from, int to) {
        return List.copyOf(batches.subList(from, to));
    }
}
