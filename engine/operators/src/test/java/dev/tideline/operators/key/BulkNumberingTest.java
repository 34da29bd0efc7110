package dev.tideline.operators.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Crew;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkNumberingTest {
    private static final int ROWS = 150_000;
    private static final Crew MANY =
            (count, chore) -> IntStream.range(0, count).parallel().forEach(chore);

    @ParameterizedTest
    @ValueSource(longs = {3, 40_000, Long.MAX_VALUE})
    void givesTheGroupsThatInsertingInTurnDoes(long keys) {
        long[] drawn = new Random(keys).longs(ROWS, 0, keys).toArray();
        Vector wide = column(Type.BIGINT, drawn, key -> key == 1 ? null : (Object) (key * 0x9E3779B97F4A7C15L));
        Vector packed = column(Type.BIGINT, drawn, key -> key % 1_000_000 * 1000);
        Vector texts = column(Type.TEXT, drawn, key -> "text " + key);
        Vector textsWithNulls = column(Type.TEXT, drawn, key -> key == 1 ? null : "text " + key % 1000);

        compare(List.of(Type.BIGINT), List.of(wide));
        compare(List.of(Type.BIGINT), List.of(packed));
        compare(List.of(Type.BIGINT), List.of(column(Type.BIGINT, drawn, key -> key % 100_000)));
        compare(List.of(Type.TEXT), List.of(texts));
        compare(List.of(Type.TEXT, Type.TEXT, Type.BIGINT), List.of(textsWithNulls, texts, wide));
    }

    /** All have one of the last slots of the first pile, or of the index. */
    @Test
    void rowsThatRunPastTheirPileAreNumberedInTheirTurn() {
        int[] tags = new Random(1).ints(ROWS).toArray();
        for (int row = 0; row < ROWS; row += 500) {
            tags[row] = (row % 1000 == 0 ? -1 : (1 << 28) - 1) - row / 3000;
        }
        int[] groups = new int[ROWS];

        BulkNumbering numbering = BulkNumbering.of(tags, ROWS, (_, _) -> true, groups, MANY);

        int[] distinct = IntStream.of(tags).distinct().toArray();
        assertThat(numbering.groups()).isEqualTo(distinct.length);
        assertThat(IntStream.of(groups).map(group -> distinct[group]).toArray()).isEqualTo(tags);
        TagIndex index = numbering.index();
        assertThat(IntStream.of(tags).map(tag -> index.group(index.first(tag))).toArray())
                .isEqualTo(groups);
    }

    private static void compare(List<Type> types, List<Vector> keys) {
        int[] expected = new int[ROWS];
        GroupHashTable inTurn = GroupHashTable.of(types);
        inTurn.insert(keys, ROWS, expected);
        int[] groups = new int[ROWS];
        int[] found = new int[ROWS];
        GroupHashTable table = GroupHashTable.forManyLookups(types);

        table.insertAll(keys, ROWS, groups, MANY);
        table.finder().find(keys, ROWS, found);

        assertThat(table.size()).isEqualTo(inTurn.size());
        assertThat(groups).isEqualTo(expected).isEqualTo(found);
        Vector stored = table.key(0, groups, ROWS);
        assertThat(IntStream.range(0, ROWS).mapToObj(stored::get).toList())
                .isEqualTo(
                        IntStream.range(0, ROWS).mapToObj(keys.getFirst()::get).toList());
    }

    private static Vector column(Type type, long[] keys, LongFunction<@Nullable Object> value) {
        return Vector.of(type, LongStream.of(keys).mapToObj(value).toList());
    }
}
