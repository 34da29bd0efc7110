package dev.tideline.sql.typing;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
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
        StringBuilder regex = new StringBuilder("^(?:");
        int openBrackets = 0;
        for (int at = 0; at < pattern.length(); at++) {
            char next = pattern.charAt(at);
            if (pattern.startsWith("\\\"", at) || pattern.startsWith("[]", at) || pattern.startsWith("[^]", at)) {
                throw SqlException.notSupported("The SIMILAR TO pattern \"" + pattern + "\"");
            } else if (next == '\\' && at + 1 < pattern.length()) {
                regex.append(next).append(pattern.charAt(++at));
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
            }
        }
        return new TypedExpression.Untyped(regex + ")$");
    }
}
