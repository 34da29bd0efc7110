package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batches;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.outlook.PendingRows;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.Optional;

/** Carries a stage's pieces to the gateway's operators. */
public record Delivery(Query query, Sink sink, Optional<PendingRows.Merged> followed) implements OutputConsumer {
    Delivery(Query query, Sink sink) {
        this(query, sink, Optional.empty());
    }

    @Override
    public void accept(Pass pass, TaskOutput piece, int[] counted) {
        TaskOutput.Sent sent = (TaskOutput.Sent) piece.content();
        // This node's own output was never encoded, so it still shares the dictionaries of all that its task read.
        query.unmerged().merge(sent.bytes(), () -> {
            sent.batches().forEach(rows -> sink.accept(Batches.trimmed(rows)));
            followed.ifPresent(merged -> merged.add(counted));
        });
    }

    @Override
    public void finish() {
        query.later(sink::finish);
    }
}
