package dev.tideline.operators.pattern;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Whole matches, against RE2's longest. How groups share one is tested against PostgreSQL, in ValuesTest. */
class AutomatonTest {
    private static final List<String> LETTERS = List.of("a", "a", "b", "B", "é", "𝄞");
    private static final List<String> ATOMS = List.of("a", "b", "é", ".", ".", "[^a]", "[aé]", "^", "$");
    private static final List<String> QUANTIFIERS = List.of("", "", "", "*", "+", "?", "{2}", "{0,2}", "{2,}");

    @Property(tries = 1000)
    void findsWhatRe2Finds(@ForAll long seed) {
        Random random = new Random(seed);
        compare(
                pattern(random, 2),
                random.nextInt(4) == 0 ? "i" : "",
                Stream.generate(() -> word(random, LETTERS, random.nextInt(8)))
                        .limit(30)
                        .toList());
    }

    /** It has 2^14 states, far more than are kept. */
    @Test
    void statesThatAreForgottenAreMadeAgain() {
        Random random = new Random(1);
        compare(
                "a[ab]{13}$|b{9}",
                "",
                Stream.generate(() -> word(random, List.of("a", "b"), 200))
                        .limit(200)
                        .toList());
    }

    @Test
    void aLazyPatternCountsBytesAndNotCharacters() {
        assertThat(evaluate(Function.REGEXP_REPLACE, Type.TEXT, List.of("é<𝄞a>b<é>"), "<(.*?)>", "[\\1]", "g")
                        .get(0))
                .isEqualTo("é[𝄞a]b[é]");
    }

    private static void compare(String pattern, String flags, List<String> texts) {
        Pattern library = Pattern.compile(
                pattern, Pattern.DOTALL | Pattern.LONGEST_MATCH | (flags.isEmpty() ? 0 : Pattern.CASE_INSENSITIVE));
        Vector likes = evaluate(Function.REGEXP_LIKE, Type.BOOLEAN, texts, pattern, flags);
        Vector marked = evaluate(Function.REGEXP_REPLACE, Type.TEXT, texts, pattern, "<\\&>", flags);
        for (int row = 0; row < texts.size(); row++) {
            String text = texts.get(row);
            Matcher match = library.matcher(text);
            boolean found = match.find();
            assertThat(likes.get(row)).as("%s ~ %s", text, pattern).isEqualTo(found ? 1L : 0L);
            assertThat(marked.get(row))
                    .as("%s ~ %s", text, pattern)
                    .isEqualTo(
                            found
                                    ? text.substring(0, match.start()) + "<" + match.group() + ">"
                                            + text.substring(match.end())
                                    : text);
        }
    }

    private static Vector evaluate(Function function, Type type, List<String> texts, String... constants) {
        List<Expression> arguments = new ArrayList<>(List.of(new Expression.Reference(0, Type.TEXT)));
        Stream.of(constants).forEach(text -> arguments.add(new Expression.Literal(text, Type.TEXT)));
        return Evaluator.of(new Expression.Call(function, arguments, type))
                .evaluate(new Batch(texts.size(), List.of(Vector.of(Type.TEXT, texts))));
    }

    private static String pattern(Random random, int depth) {
        StringBuilder pattern = new StringBuilder();
        for (int part = random.nextInt(5); part > 0; part--) {
            boolean isGroup = depth > 0 && random.nextInt(4) == 0;
            pattern.append(isGroup ? "(" + pattern(random, depth - 1) + ")" : word(random, ATOMS, 1));
            pattern.append(word(random, QUANTIFIERS, 1)).append(random.nextInt(8) == 0 ? "|" : "");
        }
        return pattern.toString();
    }

    private static String word(Random random, List<String> letters, int length) {
        return random.ints(length, 0, letters.size()).mapToObj(letters::get).collect(Collectors.joining());
    }
}
