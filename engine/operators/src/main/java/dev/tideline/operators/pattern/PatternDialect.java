package dev.tideline.operators.pattern;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.tideline.columns.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** One of PostgreSQL's regular expressions. Spells it for RE2, and knows where the two would disagree. */
record PatternDialect(String pattern) {
    /** An escape, a bracket expression, or the start of a special group. */
    private static final Pattern ATOM =
            Pattern.compile("\\\\.|\\[\\^?]?(\\[:\\w+:]|\\\\.|[^]])*]|\\(\\?(i\\)|.)", Pattern.DOTALL);

    private static final Pattern TOKEN =
            Pattern.compile("\\\\0[0-7]{0,2}|" + ATOM.pattern() + "|\\{\\d+(,\\d*)?}|.", Pattern.DOTALL);
    private static final Pattern CHOICE = Pattern.compile("\\||\\)[*+?{]");
    private static final Pattern CLASS = Pattern.compile("\\\\.|\\[:\\w+:]|\\[[:=.]");
    private static final Pattern COSTLY_CLASS = Pattern.compile("\\\\[wW]|\\[:|-[^\\x00-\\x7F]");
    private static final Pattern LAZY = Pattern.compile("[*+?}]\\?");
    private static final Pattern GREEDY = Pattern.compile("[*+?}|]");
    /** What RE2 lacks, or reads differently. */
    private static final Pattern DISPUTED =
            Pattern.compile("\\\\[bBpPQzCyYmMZxuUWS1-9]|\\[:(print|graph|cntrl|blank):]|\\[[:=.]|\\(\\?[^:]");

    private static final char FIRST_ENDLESS = 0x1C80;
    private static final char LAST_ENDLESS = 0x1C88;

    private static final String SPACE =
            "\\t-\\r \\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200A}\\x{2028}\\x{2029}\\x{205F}\\x{3000}";

    PatternDialect {
        PatternSize.checkLength(pattern);
    }

    /** Throws if it is too complex. */
    long steps() {
        long[] classes = {0};
        String operators = replaceEach(ATOM, pattern, atom -> {
            classes[0] += countClasses(atom);
            return atom.startsWith("(") ? "(:" : "x";
        });
        PatternSize.checkClasses(classes[0]);
        return PatternSize.steps(operators);
    }

    private static int countClasses(String atom) {
        int count = 0;
        for (Matcher costly = COSTLY_CLASS.matcher(atom); costly.find(); ) {
            count++;
        }
        return count;
    }

    /** RE2's boundaries know only ASCII, so it may check a pattern that has some, but not run it. */
    String forRe2(boolean ignoresCase) {
        return spelled(ignoresCase, _ -> "\\b");
    }

    /** The class of the characters that words are made of. */
    String wordClass(boolean caseless) {
        return "[" + part("\\w", caseless) + "]";
    }

    private String spelled(boolean ignoresCase, UnaryOperator<String> boundary) {
        boolean caseless = ignoresCase || pattern.startsWith("(?i)");
        return replaceEach(ATOM, pattern, atom -> switch (atom) {
            case "\\m", "\\M", "\\y", "\\Y" -> boundary.apply(atom);
            case "\\w", "\\s" -> "[" + part(atom, caseless) + "]";
            case "\\W" -> "[^" + part("\\w", caseless) + "]";
            case "\\S" -> "[^" + SPACE + "]";
            default ->
                atom.startsWith("[")
                        ? "[" + replaceEach(CLASS, atom.substring(1), part -> part(part, caseless))
                        : part(atom, caseless);
        });
    }

    private String part(String part, boolean caseless) {
        if (DISPUTED.matches(part)) {
            throw refusal();
        }
        // RE2's own classes hold only ASCII.
        return switch (part) {
            case "\\w", "[:word:]" -> letters(caseless) + "_\\p{Nd}";
            case "\\s", "[:space:]" -> SPACE;
            case "[:alnum:]" -> letters(caseless) + "\\p{Nd}";
            case "[:alpha:]" -> letters(caseless);
            case "[:upper:]" -> caseless ? letters(true) : LetterClasses.UPPERCASE;
            case "[:lower:]" -> caseless ? letters(true) : LetterClasses.LOWERCASE;
            case "[:punct:]" -> "\\p{P}\\p{S}";
            default -> part;
        };
    }

    private static String letters(boolean caseless) {
        return caseless ? LetterClasses.ALPHABETIC_IGNORING_CASE : LetterClasses.ALPHABETIC;
    }

    /** The pattern in RE2's spelling, cut into single characters or classes, parentheses, bars and quantifiers. */
    List<String> tokens(boolean ignoresCase) {
        List<String> tokens = new ArrayList<>();
        replaceEach(TOKEN, spelled(ignoresCase, UnaryOperator.identity()), token -> {
            tokens.add(token);
            return "";
        });
        return tokens;
    }

    /** RE2 loops for ever in search of the other case of nine old Cyrillic letters, even if they are only inside a range. */
    boolean canIgnoreCase() {
        boolean afterBracket = false;
        for (int at = 0; at < pattern.length(); at++) {
            char high = pattern.charAt(at);
            char low = afterBracket && at > 1 && pattern.charAt(at - 1) == '-' ? pattern.charAt(at - 2) : high;
            if (!canIgnoreCase(Math.min(low, high), high)) {
                return false;
            }
            afterBracket |= high == '[';
        }
        return true;
    }

    static boolean canIgnoreCase(int low, int high) {
        return low > LAST_ENDLESS || high < FIRST_ENDLESS;
    }

    boolean isLazy() {
        return LAZY.matcher(operators()).find();
    }

    /** PostgreSQL makes the whole match the shortest or the longest, while RE2 decides at each quantifier. */
    boolean mayMatchOtherText() {
        return isLazy()
                && GREEDY.matcher(LAZY.matcher(operators()).replaceAll("")).find();
    }

    /** Whether it has alternatives or repeated groups, so that RE2 may share a match among the groups in another way. */
    boolean hasChoices() {
        return CHOICE.matcher(operators()).find();
    }

    SqlException refusal() {
        return SqlException.notSupported("The regular expression \"" + pattern + "\"");
    }

    private String operators() {
        return replaceEach(ATOM, pattern, _ -> "x");
    }

    private static String replaceEach(Pattern wanted, String text, UnaryOperator<String> replacement) {
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (Matcher match = wanted.matcher(InterruptibleText.forSearch(text, text.length()));
                match.find();
                copied = match.end()) {
            result.append(text, copied, match.start()).append(replacement.apply(match.group()));
        }
        return result.append(text, copied, text.length()).toString();
    }
}
