package dev.tideline.operators.pattern;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LetterClassesTest {
    @Test
    void classesFollowUnicodesProperties() {
        assertThat(misjudged("[[:alpha:]]", false, Character::isAlphabetic)).isEmpty();
        assertThat(misjudged(
                        "[[:upper:]]", false, letter -> Character.isUpperCase(letter) || Character.isTitleCase(letter)))
                .isEmpty();
        assertThat(misjudged(
                        "[[:lower:]]", false, letter -> Character.isLowerCase(letter) || "ǅǈǋǲ".indexOf(letter) >= 0))
                .isEmpty();
    }

    @Test
    void ignoringCaseLosesOnlyTheLettersThatRe2CannotFold() {
        assertThat(misjudged("[[:alpha:]]", true, Character::isAlphabetic))
                .containsExactly(IntStream.rangeClosed(0x1C80, 0x1C88).toArray());
    }

    @Test
    void wordsKeepTheirVowelSigns() {
        for (String others : new String[] {"\\W", "[^\\w]", "[^[:alnum:]]", "[^[:word:]]"}) {
            assertThat(compile(others, false).matcher("किताब, ঢাকা!").replaceAll(""))
                    .isEqualTo("किताबঢাকা");
        }
    }

    private static int[] misjudged(String letterClass, boolean ignoresCase, IntPredicate property) {
        Pattern pattern = compile(letterClass, ignoresCase);
        return IntStream.rangeClosed(1, Character.MAX_CODE_POINT)
                .filter(point -> pattern.matches(Character.toString(point)) != property.test(point))
                .toArray();
    }

    private static Pattern compile(String pattern, boolean ignoresCase) {
        return Pattern.compile(
                new PatternDialect(pattern).forRe2(ignoresCase), ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
    }
}
