package dev.tideline.operators.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextKeysTest {
    private static final int ENTRIES = 1500;
    private static final int ROWS = 1000;

    /** Each dictionary has a few new strings, a NULL, and entries that no row uses. */
    @Test
    void dictionariesThatAreTranslatedAheadMakeGroupsOnlyForTheirRows() {
        Random random = new Random(1);
        GroupHashTable table = GroupHashTable.of(List.of(Type.TEXT));
        Map<Object, Integer> expected = new HashMap<>();
        int[] groups = new int[ROWS];
        for (int dictionary = 0; dictionary < 8; dictionary++) {
            Vector entries = entries(20 * dictionary);
            for (int batch = 0; batch < 4; batch++) {
                Vector keys = entries.gather(random.ints(ROWS, 0, ENTRIES - 300).toArray(), ROWS);

                table.insert(List.of(keys), ROWS, groups);

                for (int row = 0; row < ROWS; row++) {
                    assertThat(groups[row]).isEqualTo(expected.computeIfAbsent(keys.get(row), _ -> expected.size()));
                }
            }
        }
        GroupHashTable.Finder finder = table.finder();
        for (int batch = 0; batch < 12; batch++) {
            Vector entries = entries(100 * batch);
            for (int repeat = 0; repeat < 2; repeat++) {
                Vector keys = entries.gather(random.ints(ROWS, 0, ENTRIES).toArray(), ROWS);

                finder.find(List.of(keys), ROWS, groups);

                for (int row = 0; row < ROWS; row++) {
                    assertThat(groups[row]).isEqualTo(expected.getOrDefault(keys.get(row), GroupHashTable.ABSENT));
                }
            }
        }
        assertThat(table.size()).isEqualTo(expected.size());
    }

    private static Vector entries(int first) {
        return Vector.of(
                Type.TEXT,
                IntStream.range(0, ENTRIES)
                        .mapToObj(entry -> entry == 7 ? null : "key " + (first + entry))
                        .toList());
    }
}
