package dev.tideline.operators.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.tideline.columns.Cancellation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shares a match among a greedy pattern's groups as PostgreSQL does: from left to right, each part takes the most that
 * lets the rest match. RE2 would favour early alternatives over long ones, so it is asked only whether a part fits a
 * stretch of the text.
 */
final class Captures {
    /** Each group has parts of its own compiled, which together may be no larger than this many steps. */
    private static final long MOST_STEPS = 100_000;

    /** These stand for the anchors in a part's source. No pattern holds a NUL. */
    private static final String START = "\0^";

    private static final String END = "\0$";
    private static final String NEVER = "\\x00";

    /** A part of the pattern: the tokens from one position up to another. */
    private record Part(int from, int to) {}

    private final PatternDialect dialect;
    private final List<String> tokens;
    private final int flags;
    private final long steps;
    private final Map<String, Pattern> compiled = new HashMap<>();
    private String text;
    private Map<Integer, String> groups;

    Captures(PatternDialect dialect, boolean ignoresCase, Pattern whole) {
        this.dialect = dialect;
        this.tokens = new ArrayList<>(dialect.tokens(ignoresCase));
        this.flags = whole.flags() | (tokens.removeIf("(?i)"::equals) ? Pattern.CASE_INSENSITIVE : 0);
        this.steps = dialect.steps();
    }

    /** The text of each group that has one, for a match of the whole pattern. */
    Map<Integer, String> share(String text, int begin, int end) {
        this.text = text;
        groups = new HashMap<>(Map.of(0, text.substring(begin, end)));
        alternatives(new Part(0, tokens.size()), begin, end);
        return groups;
    }

    private void alternatives(Part part, int begin, int end) {
        int from = part.from();
        for (int at = from; at < part.to(); at = afterAtom(at)) {
            if (tokens.get(at).equals("|")) {
                if (fits(source(from, at), begin, end)) {
                    sequence(new Part(from, at), begin, end);
                    return;
                }
                from = at + 1;
            }
        }
        sequence(new Part(from, part.to()), begin, end);
    }

    /** What comes before a group, and has none itself, counts as one part. */
    private void sequence(Part part, int begin, int end) {
        int from = part.from();
        int start = begin;
        for (int at = from; at < part.to(); at = afterAtom(at)) {
            int close = afterAtom(at);
            if (tokens.subList(at, close).contains("(")) {
                String quantifier = close < part.to() && isQuantifier(tokens.get(close)) ? tokens.get(close) : "";
                int next = close + (quantifier.isEmpty() ? 0 : 1);
                int middle = split(source(from, at), source(at, part.to()), start, end);
                start = split(source(at, next), source(next, part.to()), middle, end);
                repeated(new Part(at, close), quantifier, middle, start);
                from = next;
            }
        }
    }

    /** Only the last turn is captured. If there must be one, all those before it count as one part. */
    private void repeated(Part group, String quantifier, int begin, int end) {
        String once = source(group.from(), group.to());
        String[] bounds = switch (quantifier) {
            case "" -> new String[] {"1"};
            case "?" -> new String[] {"0", "1"};
            case "*" -> new String[] {"0", ""};
            case "+" -> new String[] {"1", ""};
            default -> quantifier.substring(1, quantifier.length() - 1).split(",", -1);
        };
        int least = Integer.parseInt(bounds[0]);
        int most =
                bounds[bounds.length - 1].isEmpty() ? Integer.MAX_VALUE : Integer.parseInt(bounds[bounds.length - 1]);
        int last = begin;
        if (most == 0 || least == 0 && begin == end && !fits(once, begin, end)) {
            return;
        }
        if (least > 0 && most > 1) {
            last = split(turns(once, least - 1, most, 1), once, begin, end);
        } else if (most > 1) {
            for (int taken = 1, next; (next = split(once, turns(once, 0, most, taken), last, end)) < end; taken++) {
                if (next == last) {
                    throw dialect.refusal();
                }
                last = next;
            }
        }
        if (tokens.get(group.from()).equals("(")) {
            groups.put(Collections.frequency(tokens.subList(0, group.from() + 1), "("), text.substring(last, end));
        }
        alternatives(new Part(group.from() + 1, group.to() - 1), last, end);
    }

    private static String turns(String once, int least, int most, int taken) {
        return once + "{" + least + "," + (most == Integer.MAX_VALUE ? "" : most - taken) + "}";
    }

    /** The last place at which the stretch can be cut so that both parts fit. */
    private int split(String left, String right, int begin, int end) {
        if (left.isEmpty() || right.isEmpty()) {
            return left.isEmpty() ? begin : end;
        }
        for (int limit = end; ; ) {
            Matcher longest = matcher(left, begin, limit);
            if (!longest.lookingAt()) {
                throw dialect.refusal();
            }
            int cut = begin + longest.end();
            if (cut == begin || fits(right, cut, end)) {
                return cut;
            }
            limit = text.offsetByCodePoints(cut, -1);
        }
    }

    private boolean fits(String part, int begin, int end) {
        return matcher(part, begin, end).matches();
    }

    /** An end of the stretch is no end of the text, so there an anchor must not match. */
    private Matcher matcher(String part, int begin, int end) {
        Cancellation.check();
        String anchored =
                part.replace(START, begin == 0 ? "\\A" : NEVER).replace(END, end == text.length() ? "\\z" : NEVER);
        if (!compiled.containsKey(anchored) && compiled.size() * steps > MOST_STEPS) {
            compiled.clear();
        }
        return compiled.computeIfAbsent(anchored, source -> Pattern.compile(source, flags))
                .matcher(InterruptibleText.forSearch(text.substring(begin, end), steps));
    }

    private String source(int from, int to) {
        StringBuilder source = new StringBuilder();
        for (String token : tokens.subList(from, to)) {
            source.append(
                    switch (token) {
                        case "^", "\\A" -> START;
                        case "$" -> END;
                        case "(" -> "(?:";
                        default -> token;
                    });
        }
        return source.toString();
    }

    /** The position after this token, or after the whole group that it opens. */
    private int afterAtom(int at) {
        int next = at;
        int depth = 0;
        do {
            String token = tokens.get(next++);
            depth += token.startsWith("(") ? 1 : token.equals(")") ? -1 : 0;
        } while (depth > 0);
        return next;
    }

    private static boolean isQuantifier(String token) {
        return "*+?".contains(token) || token.startsWith("{") && token.length() > 1;
    }
}
