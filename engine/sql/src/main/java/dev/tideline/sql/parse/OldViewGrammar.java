package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.Set;

/**
 * What earlier releases took beyond PostgreSQL's grammar. A view is stored as its text, and must go on opening, so these
 * forms are read in such a view and nowhere else.
 */
final class OldViewGrammar {
    private static final Set<String> ONCE_NAMES = Keywords.words("""
            analyse analyze asc asymmetric authorization binary both cast check collation column concurrently constraint
            create current_role current_time deferrable desc do foreign freeze grant ilike initially lateral leading
            localtime only placing primary references similar table to trailing unique user variadic verbose""");

    private static final Set<String> KEYWORD_CALLS = Set.of("cast", "extract", "position", "substring", "trim");

    private OldViewGrammar() {}

    /** A user's aggregate may have a name that has a grammar of its own now. */
    static boolean wasPlainCall(String function, Tokens tokens) {
        return tokens.areOfOldView() && !KEYWORD_CALLS.contains(function);
    }

    /** Whether a word comes next that is reserved now, but was a name. */
    static boolean seesName(Tokens tokens) {
        return tokens.areOfOldView() && tokens.peek().isOneOf(ONCE_NAMES);
    }

    /** Moves past a keyword, unless it was a name. */
    static boolean acceptKeyword(Tokens tokens, String keyword) {
        return !seesName(tokens) && tokens.accept(keyword);
    }

    /** {@code SELECT 1 AS 'one'}, with or without the AS. */
    static boolean seesOutputAlias(Tokens tokens) {
        return seesName(tokens) || (tokens.areOfOldView() && tokens.peek().kind() == Token.Kind.STRING);
    }

    /** In {@code t.a 'one'} and {@code abs(1) 'one'}, what comes before the string is no type. */
    static boolean seesValueBeforeAlias(Tokens tokens) {
        return tokens.areOfOldView()
                && (tokens.peek(1).is("(") || (tokens.peek(1).is(".") && !tokens.sees("pg_catalog")));
    }

    /** {@code FROM t AS order}. */
    static boolean takesAnyWordAfterAs(Tokens tokens) {
        return tokens.areOfOldView();
    }

    /** {@code a = b = c}, read from left to right. */
    static boolean chainsComparisons(Tokens tokens) {
        return tokens.areOfOldView();
    }

    /** {@code a = b = ANY (query)}, where the second comparison came first. */
    static boolean seesQuantifiedComparison(Tokens tokens) {
        return tokens.areOfOldView() && tokens.peek(1).isOneOf(ExpressionGrammar.QUANTIFIERS);
    }

    /** {@code VALUES 1, 2} and {@code VALUES ROW(1, 2)}. */
    static boolean takesBareValues(Tokens tokens) {
        return tokens.areOfOldView();
    }

    /** {@code cast(a, 'int')}, {@code substring(a FROM 1, 2)} and {@code extract(('day') FROM a)}. */
    static boolean acceptSeparator(Tokens tokens, String separator) {
        return tokens.areOfOldView() && tokens.accept(separator);
    }

    /** {@code abs(SELECT 1)}. */
    static boolean seesBareSubquery(Tokens tokens) {
        return tokens.areOfOldView() && QueryGrammar.seesQueryKeyword(tokens);
    }

    /** {@code CASE x WHEN 1, 2 THEN}. */
    static boolean takesListAfterWhen(Tokens tokens) {
        return tokens.areOfOldView();
    }
}
