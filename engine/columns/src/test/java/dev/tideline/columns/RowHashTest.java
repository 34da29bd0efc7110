package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowHashTest {
    @Property(tries = 100)
    void dependsOnTheValuesAndNotOnHowTheyAreHeld(@ForAll Random random) {
        Batch batch = RandomRows.batch(random, 5);
        int[] repeats = random.ints(50, 0, 5).toArray();
        long[] hashes = RowHash.of(batch.gather(repeats, 50).columns(), 50);
        for (int i = 0; i < repeats.length; i++) {
            assertThat(hashes[i]).isEqualTo(hash(RandomRows.TYPES, batch.row(repeats[i])));
        }
    }

    @Test
    void equalDoublesHashAlike() {
        List<Type> types = List.of(Type.DOUBLE);
        assertThat(hash(types, List.of(-0.0))).isEqualTo(hash(types, List.of(0.0)));
        assertThat(hash(types, List.of(Double.longBitsToDouble(-1)))).isEqualTo(hash(types, List.of(Double.NaN)));
    }

    @Test
    void regularKeysSpreadEvenly() {
        long[] keys = LongStream.range(0, 800_000).map(key -> key * 800).toArray();
        int[] counts = new int[800];
        for (long hash : RowHash.of(List.of(new LongVector(keys, null, keys.length)), keys.length)) {
            counts[RowHash.partition(hash, 800)]++;
        }
        assertThat(Arrays.stream(counts)).allMatch(count -> count > 850 && count < 1150);
    }

    /** Stored rows were placed by these numbers. If this fails, undo the change rather than update them. */
    @Test
    void isFrozen() {
        long values = hash(RandomRows.TYPES, List.of(42L, 2.5, "more than eight bytes", BigInteger.TEN.pow(30)));
        long nulls = hash(RandomRows.TYPES, Arrays.asList(null, null, null, null));
        assertThat(List.of(values, nulls, (long) RowHash.partition(values, 800)))
                .containsExactly(7888378147679731726L, 6943223740573828990L, 435L);
    }

    private static long hash(List<Type> types, List<?> row) {
        return RowHash.of(Batch.ofRows(types, List.of(row)).columns(), 1)[0];
    }
}
