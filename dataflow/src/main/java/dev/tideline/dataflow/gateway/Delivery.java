package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.protocol.Piece;
import dev.tideline.plan.Expression;
import java.util.function.Consumer;

/** Carries a stage's pieces to the gateway's operators, and then tells them which units those covered. */
public record Delivery(Query query, Sink sink, Consumer<int[]> whenMerged, Consumer<Expression> whenSettled)
        implements Outlet {

    @Override
    public void settled(Expression condition) {
        query.later(() -> whenSettled.accept(condition));
    }

    @Override
    public void accept(Pass pass, Piece piece, int[] counted) {
        Piece.Sent sent = (Piece.Sent) piece.content();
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
