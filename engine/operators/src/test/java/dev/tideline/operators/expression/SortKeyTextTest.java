package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Example;

class SortKeyTextTest {
    /** A key is twice as long as its text. */
    @Example
    void longKeysAskForFewerRows() {
        Evaluator keys = Evaluator.of(new Expression.Call(
                Function.SORT_KEY,
                List.of(new Expression.Reference(0, Type.TEXT), Expression.FALSE, Expression.FALSE),
                Type.TEXT));
        Batch rows = Batch.ofRows(
                List.of(Type.TEXT),
                IntStream.range(0, 600)
                        .mapToObj(row -> List.of("%08d".formatted(row).repeat(2000)))
                        .toList());

        assertThatThrownBy(() -> keys.evaluate(rows)).isInstanceOf(BatchTooLargeException.class);
    }
}
