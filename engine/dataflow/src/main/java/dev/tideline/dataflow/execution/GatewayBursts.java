package dev.tideline.dataflow.execution;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.gateway.RunAhead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The gateway's part in a {@link RunAhead}. Its step is connected when it is first needed, since that may gather edges. */
final class GatewayBursts implements RunAhead.Hops {
    private final Query query;
    private final Function<Sink, GatewayLoop> connectStep;
    private final List<Batch> latest = new ArrayList<>();
    private final List<Batch> followed = new ArrayList<>();
    private GatewayLoop loop;
    private long rowsLeft;
    private long bytesLeft;

    GatewayBursts(Query query, Function<Sink, GatewayLoop> connectStep) {
        this.query = query;
        this.connectStep = connectStep;
    }

    /** Where the rows go from which the next burst starts. */
    Sink latestRows() {
        return Sink.of(latest::add, () -> {});
    }

    @Override
    public void follow(long mostRows, BiConsumer<List<Batch>, List<Batch>> whenDone) {
        query.start(() -> {
            loop = loop == null ? connectStep.apply(Sink.of(this::followed, () -> {})) : loop;
            rowsLeft = mostRows;
            bytesLeft = query.sizes().memory().mostGatewayBytes();
            take(latest).forEach(loop.fixpoint::follow);
            loop.turnUntilSettled(() -> whenDone.accept(take(followed), loop.fixpoint.handOver()));
        });
    }

    private void followed(Batch rows) {
        followed.add(rows);
        rowsLeft -= rows.size();
        bytesLeft -= Batches.rowBytes(rows);
        if (rowsLeft <= 0 || bytesLeft <= 0) {
            loop.pause();
        }
    }

    /** Empties the list. Each hop of a chain is a batch of one row, so neighbours are put together. */
    private static List<Batch> take(List<Batch> batches) {
        List<Batch> taken = new ArrayList<>();
        int from = 0;
        int rows = 0;
        for (int index = 0; index < batches.size(); index++) {
            rows += batches.get(index).size();
            if (rows >= Batch.USUAL_ROWS || index == batches.size() - 1) {
                taken.add(Batches.concatenate(batches.subList(from, index + 1)));
                from = index + 1;
                rows = 0;
            }
        }
        batches.clear();
        return taken;
    }
}
