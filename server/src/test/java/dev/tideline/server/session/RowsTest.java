package dev.tideline.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RowsTest {
    private record Opened(Rows rows, WeakReference<?> query) {}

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
