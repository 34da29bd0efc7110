package dev.tideline.sql.syntax;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.syntax.Token.Kind;
import java.util.Set;

/**
 * PostgreSQL reads {@code a IS DISTINCT FROM b = c} as {@code a IS DISTINCT FROM (b = c)}, and Calcite from left to
 * right. Calcite's tree keeps no parentheses, so the two must be told apart in the tokens.
 */
final class Precedence {
    static final Set<String> COMPARISONS = Set.of("=", "<>", "!=", "<", "<=", ">", ">=");
    private static final Set<String> AFTER_OPERAND = Set.of("""
            , and or when then else as from where having order limit offset fetch union intersect except join on \
            window""".split(" "));

    private Precedence() {}

    /** Whether a piece of respelled text is surely part of the operand of a comparison before it. Names are quoted there. */
    static boolean staysInOperand(String piece) {
        return Set.of("null", "true", "false").contains(piece)
                || !piece.isEmpty() && !Character.isLetter(piece.charAt(0)) && "(,".indexOf(piece.charAt(0)) < 0;
    }

    /** Looks through the operand that comes next. */
    static void refuseComparisonInOperand(Tokens tokens) {
        int depth = 0;
        boolean inBetween = false;
        for (int ahead = 0; depth >= 0 && tokens.peek(ahead).kind() != Kind.END; ahead++) {
            Token token = tokens.peek(ahead);
            if (tokens.peek(ahead - 1).is(".") || !token.is(token.text())) {
                continue;
            }
            if (token.is("(") || token.is("case")) {
                depth++;
            } else if (token.is(")") || token.is("end")) {
                depth--;
            } else if (depth > 0) {
                continue;
            } else if (token.is("between") || token.is("and") && inBetween) {
                inBetween = token.is("between");
            } else if (AFTER_OPERAND.contains(token.text())
                    || token.is("group") && tokens.peek(ahead + 1).is("by")) {
                return;
            } else if (COMPARISONS.contains(token.text())) {
                throw SqlException.notSupported("A comparison without parentheses after IS DISTINCT FROM");
            }
        }
    }
}
