package dev.tideline.columns;

import static dev.tideline.columns.RandomRows.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BatchesTest {
    @Property(tries = 200)
    void concatenatingKeepsEveryRowInOrder(@ForAll Random random) {
        List<Batch> batches = Stream.generate(() -> RandomRows.batch(random, random.nextInt(60)))
                .limit(1 + random.nextInt(5))
                .toList();
        assertThat(rows(List.of(Batches.concatenate(batches)))).isEqualTo(rows(batches));
    }

    @Property(tries = 200)
    void aFewRowsOnceTrimmedKeepLittleOfTheirDictionaries(@ForAll Random random) {
        Batch few = Batches.slice(RandomRows.batch(random, 500), random.nextInt(490), random.nextInt(4));
        Batch trimmed = Batches.trimmed(few);
        assertThat(rows(List.of(trimmed))).isEqualTo(rows(List.of(few)));
        assertThat(trimmed.columns())
                .allMatch(column -> !(column instanceof TextVector text)
                        || text.dictionary().size() <= 2 * few.size() + 1);
    }

    @Example
    void theFewLongTextsOfADictionaryCountInFullButOnlyOnce() {
        Batch all = Batch.ofRows(
                List.of(Type.TEXT),
                IntStream.range(0, 1000)
                        .mapToObj(row -> List.of((row < 3 ? "%50000d" : "%d").formatted(row)))
                        .toList());

        assertThat(Batches.bytes(all.gather(new int[] {0, 1, 2, 2, 2}, 5))).isBetween(150_000L, 151_000L);
        assertThat(Batches.bytes(all.gather(new int[] {3, 4, 5}, 3))).isLessThan(1000);
    }

    @Property(tries = 200)
    void slicesConcatenateToTheWhole(@ForAll Random random) {
        Batch whole = RandomRows.batch(random, 100);
        int cut = random.nextInt(101);
        Batch head = Batches.slice(whole, 0, cut);
        Batch joined = Batches.concatenate(List.of(head, Batches.slice(whole, cut, 100 - cut)));
        assertThat(rows(List.of(head))).isEqualTo(rows(List.of(whole)).subList(0, cut));
        assertThat(rows(List.of(joined))).isEqualTo(rows(List.of(whole)));
    }

    @Property(tries = 50)
    void aConstantFillsEveryRow(@ForAll Random random) {
        List<Object> values = RandomRows.batch(random, 1).row(0);
        for (int column = 0; column < values.size(); column++) {
            Vector constant = Batches.constant(RandomRows.TYPES.get(column), values.get(column), 40);
            assertThat(constant.get(39)).isEqualTo(values.get(column));
        }
    }
}
