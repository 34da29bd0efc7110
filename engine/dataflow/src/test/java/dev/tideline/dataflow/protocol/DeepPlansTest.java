package dev.tideline.dataflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.wire.Codec;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeepPlansTest {
    @Test
    void anExpressionTooDeepForAWorkerToReadIsNoInternalError() {
        Expression deep = Stream.iterate(
                        (Expression) Expression.TRUE,
                        inner -> new Expression.Call(Function.NOT, List.of(inner), Type.BOOLEAN))
                .skip(5100)
                .findFirst()
                .orElseThrow();
        Codec<Expression> codec = Codec.of(Expression.class);
        byte[] bytes = DeepStack.call(() -> codec.encode(deep));
        assertThat(Errors.forClient("deep", catchThrowable(() -> codec.decode(bytes)))
                        .state())
                .isEqualTo(SqlState.RESOURCE_LIMIT);
    }
}
