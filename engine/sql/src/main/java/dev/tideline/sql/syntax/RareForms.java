package dev.tideline.sql.syntax;

import dev.tideline.columns.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Valid PostgreSQL that our parsers do not read. A statement is searched for these only after it has failed to
 * parse, so a loose pattern can change an error's state, but never refuse a statement that works.
 */
public final class RareForms {
    /** @param pattern over tokens between single spaces, where ' is any string, " any quoted name and 0 any number */
    private record Form(String name, Pattern pattern) {
        Form(String name, String pattern) {
            this(name, Pattern.compile(" (" + pattern + ") "));
        }
    }

    private static final List<Form> FORMS = List.of(
            new Form("A query without outputs", "select (from(?! from)|where|\\)|\\$)"),
            new Form("TABLE as a query", "(\\^|\\(|as|union|intersect|except|all) table \\S+"),
            new Form("A keyword as an alias without AS", "(0|') (left|right|and|or|not|null|end|in|is|all) (,|from)"),
            new Form("A function in FROM", "rows from \\("),
            new Form("An alias for USING", "using \\( [^()]*\\) as"),
            new Form(
                    "A join inside a join, without parentheses,",
                    "join(?:(?! on | using ).){1,200} join(?>.*? (on|using) )(?>.*? (on|using)(?= ))"),
            new Form("WINDOW without FROM", "(0|') window \\w+ as"),
            new Form("A bare subquery in PARTITION BY", "partition by \\( (select|with|values)"),
            new Form("A GROUPS frame", "groups (0|current)"),
            new Form("EXCLUDE", "exclude no others"),
            new Form("SEARCH or CYCLE", "\\) (search (depth|breadth) first|cycle .* set)"),
            new Form("A change to a table inside or after WITH", "with .*[()] (delete from|update \\S+ set)"),
            new Form(
                    "This form of LIMIT, OFFSET or FETCH",
                    "(limit|offset) ('|null|\\w+ \\()|offset 0 row|only offset|fetch (first|next) (\\(|rows)"),
            new Form("ANY or ALL with this operator", "(like|ilike|!?~\\*?) (any|some|all) \\("),
            new Form("An ESCAPE that is not a plain string", "i?like .* escape (\\w+|\\(|\"|\\?)"),
            new Form("ASYMMETRIC", "between asymmetric"),
            new Form("IS NORMALIZED or IS DOCUMENT", "is (not )?(nfk?[cd] )?(normalized|document)"),
            new Form("OPERATOR (...)", "operator \\("),
            new Form("A named argument", ": ="),
            new Form("This function", "(overlay|xml\\w+) \\(|substring \\( .* similar"),
            new Form(
                    "This type",
                    "national char\\w*|(numeric|decimal) \\( 0 , -|with(out)? time zone '|(precision|varying) '"),
            new Form("This interval qualifier", "interval ('|\\( 0 \\) )? ?(year|month|day|hour|minute|second)"),
            new Form("An array", "\\[ (0 )?\\]"),
            new Form(
                    "This form of CREATE TABLE",
                    "\\^ create table .*(\\) (with|inherits|using|tablespace|as)|\\( \\)|collate|with (no )?data|partition of|hash \\( [^()]*\\) \\$)"),
            new Form("WITH CHECK OPTION", "check option"),
            new Form("A COPY option that lists columns", "\\^ copy .*(force_\\w+|force (quote|null|not))"),
            new Form("An alias in INSERT", "\\^ insert into \\S+ (as|overriding)"),
            new Form("This command", "\\^ (analyse|load|import|reassign|security|discard (plans|temp\\w*|sequences))"),
            new Form("This form of SET", "\\^ set (session |local )?(role|authorization|schema|names|constraints)"),
            new Form("Two-phase commit", "\\^ (commit|rollback) prepared"));

    private static final int MOST_TOKENS = 500;
    private static final int LONGEST_KEYWORD = 20;

    private RareForms() {}

    /** The refusal for the first form that the statement holds. In a pattern, ^ and $ are tokens at its two ends. */
    public static Optional<SqlException> refusal(List<Token> statement) {
        StringBuilder text = new StringBuilder(" ^ ");
        statement.stream()
                .limit(MOST_TOKENS)
                .forEach(token -> text.append(shape(token)).append(' '));
        return FORMS.stream()
                .filter(form -> form.pattern().matcher(text).find())
                .findFirst()
                .map(form -> SqlException.notSupported(form.name()));
    }

    private static String shape(Token token) {
        return switch (token.kind()) {
            case WORD, SYMBOL -> token.text().substring(0, Math.min(token.text().length(), LONGEST_KEYWORD));
            case QUOTED -> "\"";
            case STRING -> "'";
            case NUMBER -> "0";
            case PARAMETER -> "?";
            case END -> "$";
        };
    }
}
