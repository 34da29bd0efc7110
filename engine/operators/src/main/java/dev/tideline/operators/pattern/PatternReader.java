package dev.tideline.operators.pattern;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.List;

/** Makes a tree of the tokens of a pattern that RE2 has accepted. Lazy quantifiers are read as greedy ones. */
final class PatternReader {
    private final PatternDialect dialect;
    private final List<String> tokens;
    private final Alphabet alphabet;
    private int next;
    private int groups;

    private PatternReader(PatternDialect dialect, List<String> tokens, Alphabet alphabet) {
        this.dialect = dialect;
        this.tokens = tokens;
        this.alphabet = alphabet;
    }

    static Part.Choice read(PatternDialect dialect, List<String> tokens, Alphabet alphabet) {
        return new PatternReader(dialect, tokens, alphabet).choice();
    }

    private Part.Choice choice() {
        List<Part> options = new ArrayList<>(List.of(sequence()));
        while (accept("|")) {
            options.add(sequence());
        }
        return new Part.Choice(options);
    }

    private Part sequence() {
        List<Part> parts = new ArrayList<>();
        while (next < tokens.size()
                && !tokens.get(next).equals("|")
                && !tokens.get(next).equals(")")) {
            Part part = atom();
            while (next < tokens.size() && isQuantifier(tokens.get(next))) {
                part = repeated(part, tokens.get(next++));
                accept("?");
            }
            parts.add(part);
        }
        return new Part.Sequence(parts);
    }

    private Part atom() {
        String token = tokens.get(next++);
        return switch (token) {
            case "^", "\\A" -> new Part.Anchor(true);
            case "$" -> new Part.Anchor(false);
            case "\\m" -> boundary(Part.Boundary.START);
            case "\\M" -> boundary(Part.Boundary.END);
            case "\\y" -> boundary(Part.Boundary.EITHER);
            case "\\Y" -> boundary(Part.Boundary.NEITHER);
            case "(", "(?:" -> {
                Part group = new Part.Group(token.equals("(") ? ++groups : 0, choice());
                next++;
                yield group;
            }
            default -> {
                if (token.startsWith("(") || isQuantifier(token)) {
                    throw dialect.refusal();
                }
                yield new Part.Characters(alphabet.number(token));
            }
        };
    }

    private Part boundary(Part.Boundary boundary) {
        if (next < tokens.size() && isQuantifier(tokens.get(next))) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: quantifier operand invalid");
        }
        alphabet.tellWords(dialect::wordClass);
        return boundary;
    }

    private static Part repeated(Part once, String quantifier) {
        return switch (quantifier) {
            case "?" -> new Part.Repeat(once, 0, 1);
            case "*" -> new Part.Repeat(once, 0, Part.UNBOUNDED);
            case "+" -> new Part.Repeat(once, 1, Part.UNBOUNDED);
            default -> {
                String[] bounds =
                        quantifier.substring(1, quantifier.length() - 1).split(",", -1);
                String most = bounds[bounds.length - 1];
                yield new Part.Repeat(
                        once, Integer.parseInt(bounds[0]), most.isEmpty() ? Part.UNBOUNDED : Integer.parseInt(most));
            }
        };
    }

    private boolean accept(String token) {
        boolean isNext = next < tokens.size() && tokens.get(next).equals(token);
        next += isNext ? 1 : 0;
        return isNext;
    }

    private static boolean isQuantifier(String token) {
        return "*+?".contains(token) || (token.startsWith("{") && token.length() > 1);
    }
}
