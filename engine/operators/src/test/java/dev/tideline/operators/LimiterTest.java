package dev.tideline.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Type;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LimiterTest {
    @Property(tries = 300)
    void skipsThenPassesAndSaysOnceWhenItHasEnough(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(random.below(3));
        List<List<Object>> rows = random.varied(types, 1 + random.below(20));
        long offset = random.below(8);
        long count = random.oneOf(List.of(0L, 1L, 9L, Long.MAX_VALUE));
        Recording out = new Recording();
        List<Integer> rowsWhenSatisfied = new ArrayList<>();

        Limiter limiter = new Limiter(
                new Plan.Limit(RandomRows.input(types), offset, count),
                () -> rowsWhenSatisfied.add(out.rows().size()),
                out);
        random.batches(types, rows).forEach(limiter::accept);
        limiter.finish();

        List<List<Object>> expected = rows.stream().skip(offset).limit(count).toList();
        assertThat(out.rows()).isEqualTo(expected);
        assertThat(out.finished()).isTrue();
        assertThat(rowsWhenSatisfied).isEqualTo(expected.size() == count ? List.of(expected.size()) : List.of());
    }
}
