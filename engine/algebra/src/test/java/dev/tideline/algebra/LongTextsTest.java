package dev.tideline.algebra;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.algebra.state.Accumulator;
import dev.tideline.algebra.state.JoinedTexts;
import dev.tideline.algebra.state.TextExtreme;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;

/** A batch has a repeated text only once. A copy for each of its groups could fill the heap before any budget is asked. */
class LongTextsTest {
    private static final int GROUPS = 1000;
    private static final int LENGTH = 20_000;
    private static final int[] EACH = IntStream.range(0, GROUPS).toArray();

    @Example
    void groupsShareTheTextThatTheyKeep() {
        Accumulator partial = maximum();
        partial.add(EACH, GROUPS, List.of(repeated("a")));
        assertThat(partial.retainedBytes()).isBetween((long) LENGTH, 2L * LENGTH);

        // Half of the groups let go of it, and then all.
        partial.add(EACH, GROUPS / 2, List.of(repeated("b")));
        assertThat(partial.retainedBytes()).isBetween(2L * LENGTH, 3L * LENGTH);
        List<Vector> states = partial.export(EACH, GROUPS);
        partial.add(EACH, GROUPS, List.of(repeated("c")));
        assertThat(partial.retainedBytes()).isBetween((long) LENGTH, 2L * LENGTH);

        Accumulator whole = maximum();
        whole.merge(EACH, GROUPS, states);
        TextVector results =
                (TextVector) whole.finish(IntStream.rangeClosed(0, GROUPS).toArray(), GROUPS + 1);
        assertThat(results.dictionary().bytes().length).isLessThan(5 * LENGTH);
        assertThat(results.get(GROUPS / 2 - 1)).isEqualTo("b".repeat(LENGTH));
        assertThat(results.get(GROUPS - 1)).isEqualTo("a".repeat(LENGTH));
        assertThat(results.get(GROUPS)).isNull();
    }

    @Example
    void textsThatAreJoinedCanBeStoppedWithinABatch() {
        Accumulator texts = new JoinedTexts();
        texts.ensureGroups(GROUPS);
        Vector empty = Batches.constant(Type.TEXT, "", GROUPS);
        assertThatThrownBy(() -> Cancellation.run(
                        Cancellation.when(() -> texts.retainedBytes() > 50L * LENGTH),
                        () -> texts.add(EACH, GROUPS, List.of(repeated("a"), empty, empty))))
                .isInstanceOf(SqlException.class);
        assertThat(texts.retainedBytes()).isLessThan(100L * LENGTH);
    }

    /** A bag is bytes with lengths between them, which no text may be mistaken for. */
    @Example
    void textsAreJoinedInTheOrderOfStrings() {
        List<String> texts =
                List.of("\uFFFD", "\uD83D\uDE00", "\uE000", "", "1:", "10:a", "é", "z", "za", ":", "\uD7FF", "z");
        Batch rows = Batch.ofRows(
                List.of(Type.TEXT, Type.TEXT, Type.TEXT),
                texts.stream().map(text -> List.of(text, "→", "")).toList());
        int[] first = new int[texts.size()];
        Accumulator partial = new JoinedTexts();
        partial.ensureGroups(1);
        partial.add(first, texts.size(), rows.columns());
        Accumulator whole = new JoinedTexts();
        whole.ensureGroups(1);
        whole.merge(first, 1, partial.export(first, 1));

        assertThat(whole.finish(first, 1).get(0))
                .isEqualTo(String.join("→", texts.stream().sorted().toList()));
    }

    /** Many rows share a few codes, whose texts differ before their eighth byte, at it, and after it. */
    @Example
    void extremesOfRepeatedTextsWithCommonStartsAreThoseOfEachGroup() {
        List<String> texts = List.of("", "depot", "depot-1", "depot-10", "depot-100", "depot-11", "depot-2", "é");
        Vector entries = Batch.ofRows(
                        List.of(Type.TEXT), texts.stream().map(List::of).toList())
                .column(0);
        Random random = new Random(1);
        for (boolean greatest : List.of(false, true)) {
            Accumulator extreme = new TextExtreme(greatest, List.of(Type.TEXT));
            extreme.ensureGroups(500);
            Map<Integer, Integer> best = new HashMap<>();
            for (int count : List.of(600, 3, 600, 12, 600)) {
                int[] groups = random.ints(count, 0, 500).sorted().toArray();
                int[] codes = random.ints(count, 0, texts.size()).toArray();
                extreme.add(groups, count, List.of(entries.gather(codes, count)));
                IntStream.range(0, count)
                        .forEach(row -> best.merge(groups[row], codes[row], greatest ? Math::max : Math::min));
            }
            best.forEach((group, code) ->
                    assertThat(extreme.finish(new int[] {group}, 1).get(0)).isEqualTo(texts.get(code)));
        }
    }

    private static Accumulator maximum() {
        Accumulator maximum = new TextExtreme(true, List.of(Type.TEXT));
        maximum.ensureGroups(GROUPS + 1);
        return maximum;
    }

    private static Vector repeated(String letter) {
        return Batch.ofRows(List.of(Type.TEXT), List.of(List.of(letter.repeat(LENGTH))))
                .column(0)
                .gather(new int[GROUPS], GROUPS);
    }
}
