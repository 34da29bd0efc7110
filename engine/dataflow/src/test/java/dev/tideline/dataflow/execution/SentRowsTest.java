package dev.tideline.dataflow.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SentRowsTest {
    @Test
    void aRunThatStartsOverKeepsTheSignsOfZeros() {
        SentRows sent = new SentRows();
        sent.send(rows(0.0, Double.NaN, null), ResumePoint.Kind.IN_ANY_ORDER, Sink.of(_ -> {}, () -> {}));
        List<Object> passed = new ArrayList<>();
        Sink client = Sink.of(
                batch -> IntStream.range(0, batch.size())
                        .forEach(row -> passed.add(batch.column(0).get(row))),
                () -> {});

        Sink again = sent.subtract(new MemoryBudget(1 << 20), client);
        again.accept(rows(-0.0, null, -0.0, 0.0, Double.NaN, 1.5, null));
        again.finish();

        assertThat(passed).containsExactly(-0.0, -0.0, 1.5, null);
    }

    private static Batch rows(Double... values) {
        return Batch.ofRows(
                List.of(Type.DOUBLE),
                Arrays.stream(values).map(value -> Arrays.asList(value)).toList());
    }
}
