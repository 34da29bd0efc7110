package dev.tideline.operators.expression;

import dev.tideline.columns.ByteBuilder;
import java.util.stream.IntStream;
import dev.tideline.columns.PackedArray;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.function.CallLimits;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** Regular expressions by RE2, whose time is at most the length of the text times the {@link PatternSize}. */
final class RegularExpressions {
    private static final Pattern GROUP_REFERENCE = Pattern.compile("\\\\[1-9]");

    private List<Object> source = List.of();
    private Pattern compiled;
    private Optional<Captures> captures;
    private long steps;

    Object like(Object[] values) {
        return matcher(values).find() ? 1L : 0L;
    }

    Object extract(Object[] values) {
        Matcher match = matcher(new Object[] {values[0], values[1], "\\1", values[2]});
        return match.find() ? groups((String) values[0], match).apply(Math.min(1, match.groupCount())) : null;
    }

    /** The groups of the first match, or the match if there is no group. */
    Object match(Object[] values) {
        refuseGlobal(values[2], "regexp_match");
        Matcher match = matcher(new Object[] {values[0], values[1], "\\1", values[2]});
        if (!match.find()) {
            return null;
        }
        IntFunction<String> groups = groups((String) values[0], match);
        return PackedArray.of(IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount()).mapToObj(groups).toList());
    }

    /** As in PostgreSQL, an empty match does not count at either end of the text, or just after another match. */
    Object split(Object[] values) {
        refuseGlobal(values[2], "regexp_split");
        String text = (String) values[0];
        Matcher match = matcher(new Object[] {text, values[1], "", values[2]});
        ByteBuilder parts = new ByteBuilder();
        int copied = 0;
        for (int next = 0; next < text.length() && match.find(next) && match.start() < text.length(); ) {
            Cancellation.check();
            if (match.end() > copied) {
                PackedArray.add(parts, text.substring(copied, match.start()));
                copied = match.end();
            }
            next = match.start() < match.end() ? match.end() : text.offsetByCodePoints(match.end(), 1);
        }
        PackedArray.add(parts, text.substring(copied));
        return parts.span();
    }

    private static void refuseGlobal(Object flags, String function) {
        if (((String) flags).contains("g")) {
            throw new SqlException(SqlState.INVALID_PARAMETER, function + " does not support the \"global\" option");
        }
    }

    Object replace(Object[] values) {
        String text = (String) values[0];
        Matcher match = matcher(values);
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int next = 0; next <= text.length() && match.find(next); ) {
            Cancellation.check();
            expand((String) values[2], groups(text, match), match.end(), result.append(text, copied, match.start()));
            copied = match.end();
            CallLimits.checkGrowth(result.length() - copied);
            if (!((String) values[3]).contains("g")) {
                break;
            }
            // After an empty match, RE2 itself would step into the middle of a character of two UTF-16 units.
            boolean splits = copied < text.length() && Character.isHighSurrogate(text.charAt(copied));
            next = match.start() < copied ? copied : copied + (splits ? 2 : 1);
        }
        return result.append(text, copied, text.length()).toString();
    }

    /** The text of each group, or null if it has none. Group zero is the whole match. */
    private IntFunction<String> groups(String text, Matcher match) {
        return captures.isPresent()
                ? captures.get().share(text, match.start(), match.end())::get
                : group -> group <= match.groupCount() ? match.group(group) : null;
    }

    private static void expand(String replacement, IntFunction<String> groups, int consumed, StringBuilder result) {
        for (int at = 0; at < replacement.length(); at++) {
            boolean escapes = replacement.charAt(at) == '\\' && at + 1 < replacement.length();
            int group = escapes ? "&123456789".indexOf(replacement.charAt(at + 1)) : -1;
            if (group < 0) {
                result.append(replacement.charAt(at));
            } else if (groups.apply(group) instanceof String captured) {
                result.append(captured);
                CallLimits.checkGrowth(result.length() - consumed);
            }
            at += group >= 0 || escapes && replacement.charAt(at + 1) == '\\' ? 1 : 0;
        }
    }

    /** Takes the text, the pattern, perhaps a replacement and, last, the flags. */
    private Matcher matcher(Object[] values) {
        boolean replacing = values.length > 3;
        boolean usesGroups = replacing && usesGroups((String) values[2]);
        List<Object> wanted = List.of(values[1], usesGroups, values[values.length - 1]);
        if (!wanted.equals(source)) {
            PatternDialect dialect = new PatternDialect((String) values[1]);
            steps = dialect.steps();
            String flags = (String) wanted.getLast();
            Pattern pattern = compile(dialect, flags);
            boolean shares = usesGroups && pattern.groupCount() > 0 && dialect.hasChoices();
            if (replacing && dialect.mayMatchOtherText() || shares && dialect.isLazy()) {
                throw dialect.refusal();
            }
            captures = shares ? Optional.of(new Captures(dialect, flags.contains("i"), pattern)) : Optional.empty();
            compiled = pattern;
            source = wanted;
        }
        return compiled.matcher(InterruptibleText.forSearch((String) values[0], steps));
    }

    private static boolean usesGroups(String replacement) {
        return replacement.indexOf('\\') >= 0
                && GROUP_REFERENCE.matcher(replacement).find();
    }

    private static Pattern compile(PatternDialect dialect, String flags) {
        if (!flags.matches("[gi]*")) {
            throw SqlException.notSupported("A regular expression with flags \"" + flags + "\"");
        }
        if (flags.contains("i") && !dialect.canIgnoreCase()) {
            throw dialect.refusal();
        }
        try {
            return Pattern.compile(
                    dialect.forRe2(flags.contains("i")),
                    Pattern.DOTALL
                            | (dialect.isLazy() ? 0 : Pattern.LONGEST_MATCH)
                            | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0));
        } catch (PatternSyntaxException failure) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION,
                    "invalid or unsupported regular expression: " + failure.getMessage());
        }
    }
}
