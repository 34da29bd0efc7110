package dev.tideline.dataflow.layout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProductTest {
    private final MemoryBudget budget = new MemoryBudget(1 << 20);
    private final Map<String, Sink> inputs = new HashMap<>();
    private final List<String> heard = new ArrayList<>();

    @Test
    void nothingIsMultipliedWhileAJoinAboveWouldHaveToKeepIt() {
        product(product(product(input("a"), "b").through(sink -> sink), "c"), "d")
                .into(Sink.of(_ -> heard.add("rows"), () -> heard.add("end")));

        inputs.get("a").accept(Batch.ofRows(List.of(Type.BIGINT), List.of(List.of(1L))));
        List.of("a", "b", "c").forEach(name -> inputs.get(name).finish());
        assertThat(heard).isEmpty();

        inputs.get("d").finish();
        assertThat(heard).containsExactly("rows", "end");
        assertThat(budget.usedBytes()).isZero();
    }

    /** Its join just passes the left rows on. */
    private Feed product(Feed left, String right) {
        return new Product(
                left,
                input(right),
                (lefts, rights) -> sink -> {
                    lefts.into(sink);
                    rights.into(Sink.of(_ -> {}, () -> {}));
                },
                budget,
                List.of());
    }

    private Feed input(String name) {
        return sink -> inputs.put(name, sink);
    }
}
