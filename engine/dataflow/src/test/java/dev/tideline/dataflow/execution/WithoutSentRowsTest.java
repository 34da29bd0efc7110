package dev.tideline.dataflow.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WithoutSentRowsTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.DOUBLE, Type.TEXT);
    private static final Object[][] VALUES = {
        {null, 0L, 1L, Long.MIN_VALUE}, {null, 0.0, -0.0, Double.NaN}, {null, "", "é", "a text of some length"}
    };

    private final MemoryBudget budget = new MemoryBudget(64 << 20);

    @Test
    void itHoldsLittleMoreThanTheRowsAndOnlyUntilTheyHaveComeAgain() {
        Batch rows = batch(IntStream.range(0, 10_000)
                .mapToObj(n -> List.<Object>of((long) n, 0.0, "%128d".formatted(n)))
                .toList());
        SentRows sent = new SentRows();
        Sink client = Sink.of(_ -> {}, () -> {});
        sent.send(rows, ResumePoint.Kind.BENEATH_LIMIT, client);

        Sink again = sent.subtract(budget, client);
        again.accept(Batches.slice(rows, 1, rows.size() - 1));
        assertThat(budget.usedBytes()).isBetween(sent.bytes(), sent.bytes() * 9 / 8);
        again.accept(Batches.slice(rows, 0, 1));
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void eachSentRowCancelsOneCopy() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            List<List<Object>> all = new ArrayList<>(Stream.generate(() -> Arrays.stream(VALUES)
                            .map(values -> values[random.nextInt(values.length)])
                            .toList())
                    .limit(random.nextInt(1, 200))
                    .toList());
            int sent = random.nextInt(all.size() + 1);
            List<List<Object>> unsent = List.copyOf(all.subList(sent, all.size()));
            List<List<Object>> passed = new ArrayList<>();
            Sink again = new WithoutSentRows(
                    batches(all.subList(0, sent), random),
                    budget,
                    Sink.of(rest -> passed.addAll(rows(rest)), () -> {}));
            Collections.shuffle(all, random);
            batches(all, random).forEach(again::accept);

            assertThat(passed).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(unsent);
        }
    }

    private static List<Batch> batches(List<List<Object>> rows, Random random) {
        List<Batch> batches = new ArrayList<>();
        for (int from = 0; from < rows.size(); from += batches.getLast().size()) {
            batches.add(batch(rows.subList(from, Math.min(rows.size(), from + random.nextInt(20)))));
        }
        return batches;
    }

    private static Batch batch(List<List<Object>> rows) {
        List<Vector> columns = new ArrayList<>();
        for (Type type : TYPES) {
            VectorBuilder column = new VectorBuilder(type);
            rows.forEach(row -> column.add(row.get(columns.size())));
            columns.add(column.build());
        }
        return new Batch(rows.size(), columns);
    }

    private static List<List<Object>> rows(Batch batch) {
        return IntStream.range(0, batch.size())
                .mapToObj(row ->
                        batch.columns().stream().map(column -> column.get(row)).toList())
                .toList();
    }
}
