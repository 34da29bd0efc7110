package dev.tideline.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Certifier;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RowsTest {
    private record Opened(Rows rows, WeakReference<?> query) {}

    @Test
    void aQueryIsClosedIfItsStatementIsCancelledBeforeAnyoneHasItsRows() {
        Plan plan = new Plan.Filter(
                new Plan.Rows(List.of(), List.of()),
                new Expression.Call(Function.NOT, List.of(Expression.FALSE), Type.BOOLEAN));
        var running =
                new Rows.Running(Certifier.certify(plan, new Snapshot(0, Map.of()), false), null, () -> false, false);
        AtomicBoolean closed = new AtomicBoolean();

        assertThatThrownBy(() -> Cancellation.call(
                        Cancellation.when(() -> true),
                        () -> new Rows(List.of(), _ -> null, () -> closed.set(true), running)))
                .isInstanceOf(SqlException.class);
        assertThat(closed).isTrue();
    }

    @Test
    void aResultThatHasBeenDeliveredLetsGoOfItsQuery() {
        Opened opened = open();
        assertThat(opened.rows().deliver(Long.MAX_VALUE, _ -> {})).isEqualTo(3);
        System.gc();
        assertThat(opened.query().get()).isNull();
        assertThat(opened.rows().deliver(1, _ -> {})).isZero();
    }

    private static Opened open() {
        Queue<Batch> query = new ArrayDeque<>(List.of(new Batch(3, List.of())));
        return new Opened(new Rows(List.of(), _ -> query.poll(), query::clear, null), new WeakReference<>(query));
    }
}
