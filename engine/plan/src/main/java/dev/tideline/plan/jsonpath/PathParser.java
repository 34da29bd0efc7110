package dev.tideline.plan.jsonpath;

import dev.tideline.columns.JsonbPath;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.jsonpath.PathNode.Start;
import dev.tideline.plan.jsonpath.PathNode.Test;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a path by recursive descent. */
final class PathParser {
    /** @param members the same path, if it is only keys from the root */
    record Parsed(PathNode path, boolean isStrict, @Nullable JsonbPath members) {
        Parsed(PathNode path, boolean isStrict) {
            this(path, isStrict, asMembers(path));
        }

        private static @Nullable JsonbPath asMembers(PathNode path) {
            List<String> keys = new ArrayList<>();
            PathNode rest = path;
            for (; rest instanceof PathNode.Member member; rest = member.of()) {
                keys.add(member.key().toString());
            }
            return rest.equals(PathNode.Start.ROOT) && !keys.isEmpty() ? new JsonbPath(keys.reversed()) : null;
        }
    }

    /** It bounds the depth of the recursion too. */
    private static final int MAX_TOKENS = 500;

    private static final Set<String> COMPARISONS = Set.of("==", "!=", "<>", "<", "<=", ">", ">=");
    private static final Set<String> METHODS = Set.of("size", "type", "abs", "floor", "ceiling");

    private final List<String> tokens;
    private int at;
    private int openFilters;
    private int openSubscripts;

    private PathParser(String text) {
        tokens = PathTokens.TOKEN
                .matcher(text)
                .results()
                .limit(MAX_TOKENS + 1)
                .map(token -> token.group(1))
                .toList();
        if (tokens.size() > MAX_TOKENS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "A jsonpath may have at most " + MAX_TOKENS + " tokens.");
        }
    }

    static Parsed parse(String text) {
        PathParser parser = new PathParser(text);
        boolean isStrict = !parser.accept("lax") && parser.accept("strict");
        PathNode path = parser.either();
        parser.expect("");
        return new Parsed(path, isStrict);
    }

    private PathNode either() {
        PathNode left = both();
        while (accept("||")) {
            left = new PathNode.Connected(false, test(left), test(both()));
        }
        return left;
    }

    private PathNode both() {
        PathNode left = comparison();
        while (accept("&&")) {
            left = new PathNode.Connected(true, test(left), test(comparison()));
        }
        return left;
    }

    private PathNode comparison() {
        if (accept("!")) {
            return new PathNode.Negated(test(primary()));
        }
        PathNode left = sum();
        if (COMPARISONS.contains(peek())) {
            return new PathNode.Compared(next(), value(left), value(sum()));
        }
        if (accept("starts")) {
            expect("with");
            if (!PathTokens.isQuoted(peek()) && !PathTokens.isVariable(peek())) {
                throw unexpected();
            }
            return new PathNode.Compared("starts", value(left), primary());
        }
        if (accept("is")) {
            expect("unknown");
            return new PathNode.IsUnknown(test(left));
        }
        if (accept("like_regex")) {
            throw SqlException.notSupported("like_regex in a jsonpath");
        }
        return left;
    }

    private PathNode sum() {
        PathNode left = product();
        while (peek().equals("+") || peek().equals("-")) {
            left = new PathNode.Calculated(next().charAt(0), value(left), value(product()));
        }
        return left;
    }

    private PathNode product() {
        PathNode left = signed();
        while (peek().equals("*") || peek().equals("%")) {
            left = new PathNode.Calculated(next().charAt(0), value(left), value(signed()));
        }
        if (accept("/")) {
            throw SqlException.notSupported("Division in a jsonpath");
        }
        return left;
    }

    private PathNode signed() {
        if (peek().equals("+") || peek().equals("-")) {
            return new PathNode.Signed(next().equals("-"), value(signed()));
        }
        PathNode path = primary();
        while (true) {
            if (accept(".")) {
                path = member(path);
            } else if (accept("[")) {
                path = elements(path);
            } else if (accept("?")) {
                openFilters++;
                path = new PathNode.Filtered(path, test(inParentheses()));
                openFilters--;
            } else {
                return path;
            }
        }
    }

    private PathNode member(PathNode of) {
        if (accept("*")) {
            return new PathNode.AllMembers(of);
        }
        if (accept("**")) {
            if (accept("{")) {
                throw SqlException.notSupported("Levels after ** in a jsonpath");
            }
            return new PathNode.Descendants(of);
        }
        String name = peek();
        if (!PathTokens.isQuoted(name) && !PathTokens.isWord(name)) {
            throw unexpected();
        }
        at++;
        if (PathTokens.isQuoted(name) || !accept("(")) {
            return new PathNode.Member(of, PathTokens.text(name));
        }
        if (!METHODS.contains(name.toLowerCase(Locale.ROOT))) {
            throw SqlException.notSupported("The method " + name + "() in a jsonpath");
        }
        // PostgreSQL drops some of their errors there, and not others.
        if (!name.matches("(?i)size|type") && !(of instanceof PathNode.Method) && PathWalk.descends(of)) {
            throw SqlException.notSupported("A method of numbers after ** in a jsonpath");
        }
        expect(")");
        return new PathNode.Method(of, name.toLowerCase(Locale.ROOT));
    }

    private PathNode elements(PathNode of) {
        if (accept("*")) {
            expect("]");
            return new PathNode.AllElements(of);
        }
        List<PathNode.Stretch> stretches = new ArrayList<>();
        openSubscripts++;
        do {
            PathNode from = value(sum());
            stretches.add(new PathNode.Stretch(from, accept("to") ? value(sum()) : from));
        } while (accept(","));
        openSubscripts--;
        expect("]");
        return new PathNode.Elements(of, stretches);
    }

    private PathNode primary() {
        String token = peek();
        if (token.equals("(")) {
            return inParentheses();
        }
        if (accept("exists")) {
            return new PathNode.Finds(value(inParentheses()));
        }
        if (accept("$")) {
            return Start.ROOT;
        }
        if (openFilters > 0 && accept("@")) {
            return Start.CURRENT;
        }
        if (openSubscripts > 0 && accept("last")) {
            return Start.LAST;
        }
        if (PathTokens.isVariable(token)) {
            return new PathNode.Variable(PathTokens.text(next().substring(1)).toString());
        }
        if (PathTokens.isQuoted(token) || PathTokens.isNumber(token) || token.matches("true|false|null")) {
            return new PathNode.Value(PathTokens.json(next()));
        }
        throw unexpected();
    }

    private PathNode inParentheses() {
        expect("(");
        PathNode inside = either();
        expect(")");
        return inside;
    }

    private Test test(PathNode node) {
        if (node instanceof Test test) {
            return test;
        }
        throw unexpected();
    }

    private PathNode value(PathNode node) {
        if (node instanceof Test) {
            throw unexpected();
        }
        return node;
    }

    private String peek() {
        return at < tokens.size() ? tokens.get(at) : "";
    }

    private String next() {
        return tokens.get(at++);
    }

    private boolean accept(String token) {
        boolean sees = peek().equalsIgnoreCase(token);
        at += sees ? 1 : 0;
        return sees;
    }

    private void expect(String token) {
        if (!accept(token)) {
            throw unexpected();
        }
    }

    private SqlException unexpected() {
        return new SqlException(
                SqlState.SYNTAX_ERROR,
                "syntax error " + (peek().isEmpty() ? "at the end" : "at or near \"" + peek() + "\"")
                        + " of a jsonpath");
    }
}
