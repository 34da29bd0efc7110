package dev.tideline.operators.pattern;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures a regular expression before RE2 compiles it, which cannot be interrupted. RE2 writes out every repetition,
 * so the 24 characters of {@code ((a{1000}){1000}){1000}} would become a thousand million steps.
 */
final class PatternSize {
    private static final int MOST_STEPS = 20_000;

    /** A match keeps the bounds of every group, for each step that it might be at. */
    private static final int MOST_GROUPS = 100;

    /** A class of letters takes kilobytes, and a range that ignores case takes milliseconds. */
    private static final int MOST_CLASSES = 200;

    private PatternSize() {}

    static void checkLength(String pattern) {
        require(pattern.length() <= MOST_STEPS);
    }

    static void checkClasses(long count) {
        require(count <= MOST_CLASSES);
    }

    /**
     * Roughly how many steps the compiled pattern has.
     *
     * @param operators the pattern with each escape and class as one letter, and "(:" for a group that captures nothing
     */
    static long steps(String operators) {
        Deque<Long> beforeOpenGroups = new ArrayDeque<>();
        long total = 0;
        long repeatable = 0;
        int groups = 0;
        for (int at = 0; at < operators.length(); at++) {
            char next = operators.charAt(at);
            if (next == '(') {
                beforeOpenGroups.push(total++);
                groups += operators.startsWith(":", at + 1) ? 0 : 1;
            } else if (next == ')' && !beforeOpenGroups.isEmpty()) {
                repeatable = ++total - beforeOpenGroups.pop();
            } else if (next == '{') {
                // If it turns out to be no repetition, this errs high.
                long times = 1;
                for (long number = 0; at + 1 < operators.length() && isInBounds(operators.charAt(at + 1)); at++) {
                    char digit = operators.charAt(at + 1);
                    number = digit == ',' ? 0 : Math.min(10 * number + digit - '0', MOST_STEPS);
                    times = Math.max(times, number);
                }
                total += (repeatable + 1) * times - repeatable;
                repeatable = (repeatable + 1) * times;
            } else {
                total++;
                repeatable = "*+?}".indexOf(next) >= 0 ? repeatable + 1 : 1;
            }
            require(total <= MOST_STEPS && groups <= MOST_GROUPS);
        }
        return total;
    }

    private static boolean isInBounds(char character) {
        return character == ',' || character >= '0' && character <= '9';
    }

    private static void require(boolean isModest) {
        if (!isModest) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION,
                    ("The regular expression is too complex. With its repetitions written out, it may have %,d characters, "
                                    + "%d capturing groups and %d Unicode classes or ranges.")
                            .formatted(MOST_STEPS, MOST_GROUPS, MOST_CLASSES));
        }
    }
}
