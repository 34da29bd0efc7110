package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The routines that work on bytes, against the library's on strings. */
class TextShortcutsTest {
    private static final Expression TEXT = new Reference(0, Type.TEXT);

    @Property(tries = 300)
    void likeAgreesWithARegularExpression(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> texts =
                Stream.generate(() -> word(random, "abé", 40)).limit(60).toList();
        String pattern = word(random, "aabbé%%", 8);
        Vector found = evaluate(
                texts,
                new Call(
                        Function.LIKE,
                        List.of(TEXT, new Literal(pattern, Type.TEXT), new Literal("", Type.TEXT)),
                        Type.BOOLEAN));
        for (int row = 0; row < texts.size(); row++) {
            assertThat(found.get(row))
                    .as("%s LIKE %s", texts.get(row), pattern)
                    .isEqualTo(texts.get(row).matches(pattern.replace("%", ".*")) ? 1L : 0L);
        }
    }

    @Property(tries = 100)
    void substringsCountCharacters(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> texts = Stream.generate(() -> word(random, seed % 2 == 0 ? "abé語" : "abc", 12))
                .limit(2000)
                .toList();
        int skipped = random.nextInt(6);
        int kept = random.nextInt(9);
        Vector found = evaluate(
                texts,
                new Call(
                        Function.SUBSTRING,
                        List.of(TEXT, new Literal(skipped + 1L, Type.BIGINT), new Literal((long) kept, Type.BIGINT)),
                        Type.TEXT));
        assertThat(IntStream.range(0, texts.size()).mapToObj(found::get).toList())
                .isEqualTo(texts.stream()
                        .map(text -> text.substring(
                                Math.min(skipped, text.length()), Math.min(skipped + kept, text.length())))
                        .toList());
    }

    @Property(tries = 100)
    void functionsOfBytesAgreeWithThoseOfStrings(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> texts = Stream.generate(() -> word(random, seed % 2 == 0 ? "aaazZ@[`{  éÉɐȺ語" : "aaazZ@[`{  ", 30))
                .limit(200)
                .toList();
        String sought = word(random, "aé ", 2) + "a";
        Expression other = new Literal(sought, Type.TEXT);

        check(texts, Function.UPPER, Type.TEXT, List.of(), text -> mapped(text, Character::toUpperCase));
        check(texts, Function.LOWER, Type.TEXT, List.of(), text -> mapped(text, Character::toLowerCase));
        check(texts, Function.LENGTH, Type.INTEGER, List.of(), text -> (long) text.length());
        check(texts, Function.STRPOS, Type.INTEGER, List.of(other), text -> text.indexOf(sought) + 1L);
        check(texts, Function.REPLACE, Type.TEXT, List.of(other, TEXT), text -> text.replace(sought, text));
        check(texts, Function.LTRIM, Type.TEXT, List.of(other), text -> text.replaceAll("^[" + sought + "]+", ""));
        check(texts, Function.RTRIM, Type.TEXT, List.of(other), text -> text.replaceAll("[" + sought + "]+$", ""));
        check(
                texts,
                Function.SPLIT_PART,
                Type.TEXT,
                List.of(other, new Literal(-1L, Type.BIGINT)),
                text -> List.of(text.split(sought, -1)).getLast());
    }

    @Test
    void integersAreSpelledAsTheLibrarySpellsThem() {
        List<Long> numbers = List.of(0L, 9L, 10L, -1L, -10L, 1234567L, Long.MAX_VALUE, Long.MIN_VALUE);

        Vector texts = Evaluator.of(new Call(Function.CAST, List.of(new Reference(0, Type.BIGINT)), Type.TEXT))
                .evaluate(new Batch(numbers.size(), List.of(Vector.of(Type.BIGINT, numbers))));

        assertThat(IntStream.range(0, numbers.size()).mapToObj(texts::get))
                .isEqualTo(numbers.stream().map(String::valueOf).toList());
    }

    private static void check(
            List<String> texts,
            Function function,
            Type type,
            List<Expression> further,
            java.util.function.Function<String, Object> definition) {
        Vector found = evaluate(
                texts,
                new Call(
                        function,
                        Stream.concat(Stream.of(TEXT), further.stream()).toList(),
                        type));
        assertThat(IntStream.range(0, texts.size()).mapToObj(found::get).toList())
                .as("%s %s", function, further)
                .isEqualTo(texts.stream().map(definition).toList());
    }

    private static String mapped(String text, IntUnaryOperator change) {
        return text.codePoints().map(change).mapToObj(Character::toString).collect(Collectors.joining());
    }

    private static Vector evaluate(List<String> texts, Expression expression) {
        return Evaluator.of(expression).evaluate(new Batch(texts.size(), List.of(Vector.of(Type.TEXT, texts))));
    }

    private static String word(Random random, String letters, int longest) {
        return random.ints(random.nextInt(longest + 1), 0, letters.length())
                .mapToObj(at -> letters.substring(at, at + 1))
                .collect(Collectors.joining());
    }
}
