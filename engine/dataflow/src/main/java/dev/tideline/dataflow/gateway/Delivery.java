package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.plan.Expression;
import java.util.function.Consumer;

/** Carries a stage's pieces to the gateway's operators, and then tells them which splits those covered. */
public record Delivery(Query query, Sink sink, Consumer<int[]> whenMerged, Consumer<Expression> whenSettled)
        implements OutputConsumer {

    @Override
    public void settled(Expression condition) {
        query.later(() -> whenSettled.accept(condition));
    }

    @Override
    public void accept(Pass pass, TaskOutput piece, int[] counted) {
        TaskOutput.Sent sent = (TaskOutput.Sent) piece.content();
        query.merge(sent.bytes(), () -> {
            sent.batches().forEach(sink::accept);
            whenMerged.accept(counted);
        });
    }

    @Override
    public void finish() {
        query.later(sink::finish);
    }
}
