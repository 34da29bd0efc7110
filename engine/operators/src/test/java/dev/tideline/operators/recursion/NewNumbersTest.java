package dev.tideline.operators.recursion;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewNumbersTest {

    /** The range widens as it goes, so that some numbers fall outside any bits. */
    @ParameterizedTest
    @CsvSource({"0, 1, true", "-300000, 7, true", "9223372036854375707, 1, true", "0, 46116860184273, false"})
    void givesEachNumberOnce(long start, long step, boolean dense) {
        SplittableRandom random = new SplittableRandom(1);
        NewNumbers worklist = new NewNumbers(Type.BIGINT);
        Worklist plain = new Worklist.NewRows(List.of(Type.BIGINT));
        Set<Object> offered = new HashSet<>();
        List<Object> given = new ArrayList<>();
        for (int turn = 0; turn < 300; turn++) {
            List<Long> numbers = new ArrayList<>();
            for (int row = 0; row < 4000; row++) {
                numbers.add(row == turn ? null : (Long) (start + step * random.nextLong(-turn, 400_000 + turn)));
            }
            offered.addAll(numbers);
            Batch batch = new Batch(numbers.size(), List.of(Vector.of(Type.BIGINT, numbers)));
            worklist.add(batch);
            plain.add(batch);
            if (turn % 3 == 0) {
                take(worklist, given);
            }
        }
        while (take(worklist, given)) {
            // Until none is left.
        }

        assertThat(given.size()).isEqualTo(offered.size());
        assertThat(new HashSet<>(given).equals(offered)).isTrue();
        assertThat(worklist.retainedBytes() < plain.retainedBytes()).isEqualTo(dense);
    }

    private static boolean take(Worklist worklist, List<Object> given) {
        Batch batch = worklist.poll();
        for (int row = 0; batch != null && row < batch.size(); row++) {
            given.add(batch.column(0).get(row));
        }
        return batch != null;
    }
}
