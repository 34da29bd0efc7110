package dev.tideline.sql.syntax;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.syntax.Token.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** The words and symbols that mean something in a query. Every other word is a name. */
final class Vocabulary {
    static final Set<String> KEYWORDS = Set.of("""
            all and any as asc between case cross desc distinct else end except exists false fetch from full group \
            having ilike in inner intersect is join lateral left like limit natural not null offset on or order \
            outer right select some symmetric then true union using values when where window with""".split(" "));

    /** Words that are keywords only in these sequences. */
    static final List<String[]> PHRASES = phrases("""
            similar to,group by,order by,nulls first,nulls last,with recursive,grouping sets,is unknown,is not unknown,\
            fetch first,fetch next,rows only,row only,partition by,within group,current row,\
            unbounded preceding,unbounded following""");

    private static final List<String[]> UNSUPPORTED_PHRASES = phrases("""
            from only,join only,fetch first row with,fetch next row with,overriding system,overriding user,\
            with ties,with ordinality,on conflict,limit null,using <,using >,\
            groups between,groups unbounded,exclude current,exclude group,exclude ties""");
    static final Set<String> UNSUPPORTED_WORDS =
            Set.of("array", "collate", "for", "into", "overlaps", "tablesample", "default", "returning");
    static final Set<String> PLAIN_SYMBOLS = Set.of("+ - * / % < > = <= >= <> != , .".split(" "));
    static final Set<String> LOOSE_OPERATORS = Set.of("||", "~", "~*", "!~", "!~*", "&", "|", "#");
    static final Set<String> BARE_FUNCTIONS = Set.of(
            "current_date",
            "current_timestamp",
            "localtimestamp",
            "current_user",
            "session_user",
            "current_schema",
            "current_catalog");
    static final Set<String> INTERVAL_UNITS = Set.of("year", "month", "day", "hour", "minute", "second");
    static final Set<String> OPERAND_WORDS = Set.of("null", "true", "false", "end");

    static final Set<String> WITHIN_OPERAND = Set.of("+", ".", "over", "filter", "within group");

    private Vocabulary() {}

    /** Says that valid SQL is unsupported, where Calcite would call it a syntax error or read it otherwise. */
    static void refuseIfUnsupported(Tokens tokens) {
        String word = tokens.peek().text();

        if (UNSUPPORTED_WORDS.contains(word)) {
            throw SqlException.notSupported(word.toUpperCase(Locale.ROOT));
        }
        if ((word.equals("limit") || word.equals("offset"))
                && (tokens.peek(1).kind() == Kind.SYMBOL
                        || tokens.peek(2).kind() == Kind.SYMBOL
                                && !tokens.peek(2).is(")"))) {
            throw SqlException.notSupported("A LIMIT or OFFSET that is not a plain number or parameter");
        }
        if (word.equals("only") && tokens.peek(-1).is(",")) {
            throw SqlException.notSupported("ONLY");
        }
        for (String[] phrase : UNSUPPORTED_PHRASES) {
            if (tokens.sees(phrase)) {
                throw SqlException.notSupported(String.join(" ", phrase).toUpperCase(Locale.ROOT));
            }
        }
    }

    private static List<String[]> phrases(String list) {
        return Stream.of(list.split(",")).map(phrase -> phrase.split(" ")).toList();
    }
}
