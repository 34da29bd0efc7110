package dev.tideline.operators.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.List;

/** Regular expressions by RE2, whose time is linear in the text: no pattern can stall a node. */
final class RegularExpressions {
    /** Escapes that RE2 and PostgreSQL read differently. */
    private static final Pattern DISPUTED = Pattern.compile("(^|[^\\\\])(\\\\\\\\)*\\\\[bBpPQzC]");

    private List<Object> source = List.of();
    private Pattern compiled;

    Object like(Object[] values) {
        return matcher(values).find() ? 1L : 0L;
    }

    Object replace(Object[] values) {
        String text = (String) values[0];
        Matcher match = matcher(values);
        StringBuilder result = new StringBuilder();
        int copied = 0;
        while (match.find()) {
            expand((String) values[2], match, result.append(text, copied, match.start()));
            copied = match.end();
            RowByRow.checkGrowth(result.length() - copied);
            if (!((String) values[3]).contains("g")) {
                break;
            }
        }
        return result.append(text, copied, text.length()).toString();
    }

    private static void expand(String replacement, Matcher match, StringBuilder result) {
        for (int at = 0; at < replacement.length(); at++) {
            boolean escapes = replacement.charAt(at) == '\\' && at + 1 < replacement.length();
            int group = escapes ? "&123456789".indexOf(replacement.charAt(at + 1)) : -1;
            if (group < 0) {
                result.append(replacement.charAt(at));
            } else if (group <= match.groupCount() && match.group(group) != null) {
                result.append(match.group(group));
            }
            at += group >= 0 || escapes && replacement.charAt(at + 1) == '\\' ? 1 : 0;
        }
    }

    /** Takes the text, the pattern and, last, the flags. */
    private Matcher matcher(Object[] values) {
        List<Object> wanted = List.of(values[1], values[values.length - 1]);
        if (!wanted.equals(source)) {
            compiled = compile((String) values[1], (String) wanted.getLast());
            source = wanted;
        }
        return compiled.matcher((String) values[0]);
    }

    private static Pattern compile(String pattern, String flags) {
        if (!flags.matches("[gi]*") || DISPUTED.matcher(pattern).find()) {
            throw SqlException.notSupported(
                    "The regular expression \"%s\" with flags \"%s\"".formatted(pattern, flags));
        }
        boolean lazy =
                pattern.contains("*?") || pattern.contains("+?") || pattern.contains("??") || pattern.contains("}?");
        try {
            return Pattern.compile(
                    pattern,
                    Pattern.DOTALL
                            | (lazy ? 0 : Pattern.LONGEST_MATCH)
                            | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0));
        } catch (PatternSyntaxException failure) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION,
                    "invalid or unsupported regular expression: " + failure.getMessage());
        }
    }
}
