package dev.tideline.algebra.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TextExtremeTest {
    @Property(tries = 200)
    void codesOfSortedDictionariesChooseAsTheirTextsDo(@ForAll long seed, @ForAll boolean greatest) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Dictionary> dictionaries =
                Stream.generate(() -> dictionary(random)).limit(3).toList();
        TextExtreme extreme = new TextExtreme(greatest, List.of(Type.TEXT));
        String[] expected = new String[40];
        for (int groupCount = 1; groupCount <= expected.length; groupCount += 3) {
            Dictionary texts = dictionaries.get(random.nextInt(dictionaries.size()));
            int count = random.nextInt(1, 30);
            int[] groups = random.ints(count, 0, groupCount).toArray();
            boolean[] nulls = new boolean[count];
            IntStream.range(0, count).forEach(row -> nulls[row] = random.nextInt(4) == 0);
            TextVector rows = new TextVector(random.ints(count, 0, texts.size()).toArray(), texts, nulls, count);
            extreme.ensureGroups(groupCount);
            extreme.add(groups, count, List.of(rows));
            for (int row = 0; row < count; row++) {
                String held = expected[groups[row]];
                if (!nulls[row] && (held == null || (rows.get(row).compareTo(held) > 0) == greatest)) {
                    expected[groups[row]] = rows.get(row);
                }
            }
        }

        Vector results = extreme.finish(IntStream.range(0, expected.length).toArray(), expected.length);
        assertThat(IntStream.range(0, expected.length).mapToObj(results::get)).containsExactly((Object[]) expected);
    }

    private static Dictionary dictionary(SplittableRandom random) {
        boolean isSorted = random.nextInt(4) > 0;
        Stream<String> texts =
                random.ints(random.nextInt(1, 50), 0, 1000).distinct().mapToObj(number -> "https://" + number);
        Dictionary dictionary =
                ((TextVector) Vector.of(Type.TEXT, (isSorted ? texts.sorted() : texts).toList())).dictionary();
        return isSorted ? dictionary.markedSorted() : dictionary;
    }
}
