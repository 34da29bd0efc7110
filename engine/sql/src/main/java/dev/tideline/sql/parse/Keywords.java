package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;
import java.util.Set;

/** Which words may be names, and where. Any word is a name between quotes, after a dot, or after the AS of an output. */
public final class Keywords {
    /** PostgreSQL 15's reserved words. */
    private static final Set<String> RESERVED = words("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
            current_catalog current_date current_role current_time current_timestamp current_user default deferrable desc
            distinct do else end except false fetch for foreign from grant group having in initially intersect into lateral
            leading limit localtime localtimestamp not null offset on only or order placing primary references returning
            select session_user some symmetric table then to trailing true union unique user using variadic when where
            window with""");

    /** These may name a function or a type, but not a table or a column. */
    private static final Set<String> ONLY_FUNCTIONS = words("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join left
            like natural notnull outer overlaps right similar tablesample verbose""");

    /** The words that can follow a select list. Any other word after an output is its alias. */
    private static final Set<String> AFTER_OUTPUTS = words("""
            except fetch for from group having intersect into limit offset on order returning union where window with""");

    private static final Set<String> NEED_AS = words("array as create grant isnull notnull overlaps to");

    private Keywords() {}

    /** PostgreSQL's letter for a word that it does not take for a name everywhere. */
    public static char category(String keyword) {
        return RESERVED.contains(keyword) ? 'R' : ONLY_FUNCTIONS.contains(keyword) ? 'T' : 'C';
    }

    static Set<String> words(String text) {
        return Set.of(text.split("\\s+"));
    }

    /** Whether the next token can name a table, a column or a window. */
    static boolean seesName(Tokens tokens) {
        Token token = tokens.peek();
        return token.kind() == Token.Kind.QUOTED
                || (token.kind() == Token.Kind.WORD
                        && !RESERVED.contains(token.text())
                        && !ONLY_FUNCTIONS.contains(token.text()))
                || OldViewGrammar.seesName(tokens);
    }

    /** Whether the next token can name a function or a type. */
    static boolean seesFunctionName(Tokens tokens) {
        return seesName(tokens) || tokens.peek().isOneOf(ONLY_FUNCTIONS);
    }

    static String name(Tokens tokens) {
        if (!seesName(tokens)) {
            throw tokens.peek().syntaxError();
        }
        return tokens.name();
    }

    /** Names between parentheses, if a parenthesis comes next. */
    static List<String> names(Tokens tokens) {
        return tokens.list(() -> name(tokens));
    }

    /** Whether the token can be an output's alias without an AS before it. */
    static boolean isBareAlias(Token token) {
        return token.isName() && !token.isOneOf(AFTER_OUTPUTS) && !token.isOneOf(NEED_AS);
    }

    static boolean endsSelectList(Token token) {
        return token.kind() == Token.Kind.END || token.is(")") || token.isOneOf(AFTER_OUTPUTS);
    }
}
