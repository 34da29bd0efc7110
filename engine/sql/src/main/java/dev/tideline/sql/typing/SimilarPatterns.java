package dev.tideline.sql.typing;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;

/** Spells a pattern of SIMILAR TO as a regular expression. */
public final class SimilarPatterns {
    private SimilarPatterns() {}

    /** Takes the pattern, and perhaps its escape. */
    public static TypedExpression asRegularExpression(List<TypedExpression> arguments) {
        if (arguments.size() > 1 || !(arguments.getFirst() instanceof TypedExpression.Untyped written)) {
            throw SqlException.notSupported("SIMILAR TO with an ESCAPE, or with anything but a quoted pattern,");
        }
        String pattern = (String) written.as(Type.TEXT).value();
        if (pattern == null) {
            return written;
        }
        return new TypedExpression.Untyped("^(?:" + String.join(")(?:", parts(pattern, "\\", false)) + ")$");
    }

    /**
     * Patterns to extract one after another, which leave what a SIMILAR pattern marks. What is before the marks must match as little
     * as it can, and then what is between them as much.
     */
    static List<TypedExpression> forSubstring(TypedExpression pattern, TypedExpression escape) {
        if (!(pattern.value() instanceof Literal written) || !(escape.value() instanceof Literal mark)) {
            throw SqlException.notSupported("substring with a SIMILAR pattern that is not a constant");
        }
        if (!(written.value() instanceof String text) || !(mark.value() instanceof String character)) {
            return List.of(TypedExpression.of(new Literal(null, Type.TEXT)));
        }
        if (character.codePointCount(0, character.length()) > 1) {
            throw new SqlException(
                    SqlState.INVALID_ESCAPE,
                    "invalid escape string. To give substring positions, cast them to integer.");
        }
        List<String> greedy = parts(text, character, false);
        if (greedy.size() == 1) {
            return List.of(new TypedExpression.Untyped("^(?:" + greedy.getFirst() + ")$"));
        }
        List<String> lazy = parts(text, character, true);
        return List.of(
                new TypedExpression.Untyped("^%s(%s)$"
                        .formatted(lazy.getFirst(), String.join("", lazy.subList(1, lazy.size())))),
                new TypedExpression.Untyped(
                        "^(%s)(?:%s)$".formatted(greedy.get(1), greedy.size() > 2 ? greedy.getLast() : "")));
    }

    /** What lies before, between and after the marks. Lazy repeats give the shortest match only without groups and alternatives. */
    private static List<String> parts(String pattern, String escape, boolean isLazy) {
        List<String> parts = new ArrayList<>();
        StringBuilder regex = new StringBuilder();
        int openBrackets = 0;
        for (int at = 0; at < pattern.length(); at++) {
            char next = pattern.charAt(at);
            if (!escape.isEmpty() && pattern.startsWith(escape, at)) {
                at += escape.length();
                if (pattern.startsWith("\"", at) && openBrackets == 0) {
                    parts.add(regex.toString());
                    regex.setLength(0);
                } else if (at < pattern.length()) {
                    regex.append('\\').append(pattern.charAt(at));
                }
            } else if (pattern.startsWith("[]", at)
                    || pattern.startsWith("[^]", at)
                    || (isLazy && openBrackets == 0 && (next == '(' || next == '|'))) {
                throw SqlException.notSupported("The SIMILAR TO pattern \"" + pattern + "\"");
            } else if (next == '\\') {
                regex.append("\\\\");
            } else if (next == '[' || openBrackets > 0) {
                openBrackets +=
                        next == ']' ? -1 : next == '[' && (openBrackets == 0 || pattern.startsWith("[:", at)) ? 1 : 0;
                regex.append(next);
            } else {
                regex.append(
                        switch (next) {
                            case '%' -> ".*";
                            case '_' -> ".";
                            case '(' -> "(?:";
                            case '.', '^', '$' -> "\\" + next;
                            default -> String.valueOf(next);
                        });
                if ("%*+?}".indexOf(next) >= 0 && (next != '}' || endsInCount(regex))) {
                    regex.append(isLazy ? "?" : "");
                    // Its place among the marks decides how much a part takes, whatever its repeats ask for.
                    at += !escape.equals("?") && asksForLeast(pattern, at + 1) ? 1 : 0;
                }
            }
        }
        parts.add(regex.toString());
        if (parts.size() > 3) {
            throw new SqlException(SqlState.MISUSED_ESCAPE, "A SIMILAR pattern cannot have more than two marks.");
        }
        return parts;
    }

    /** A further repeat is a mistake, which the regular expression must still show. */
    private static boolean asksForLeast(String pattern, int afterRepeat) {
        return pattern.startsWith("?", afterRepeat)
                && (afterRepeat + 1 == pattern.length() || "*+?{".indexOf(pattern.charAt(afterRepeat + 1)) < 0);
    }

    private static boolean endsInCount(StringBuilder regex) {
        return regex.substring(Math.max(0, regex.length() - "{255,255}".length()))
                .matches("(?s).*\\{\\d+,?\\d*}");
    }
}
