package dev.tideline.server.system;

import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Drivers read {@link PostgresCatalog} in a dialect of their own, with object ids, arrays and functions that
 * we lack. In a query of that catalog, and nowhere else, such phrases are put in plain SQL.
 */
public final class DriverQueries {
    private record Phrase(Pattern pattern, String plainly) {
        Phrase(String pattern, String plainly) {
            this(Pattern.compile(pattern), plainly);
        }
    }

    private static final Pattern READS_CATALOG = Pattern.compile("(?i)from\\s+(pg_catalog\\.)?pg_");
    private static final String CALL = "(?:pg_catalog\\.)?";
    private static final String PRIVILEGE = "(?:SELECT|INSERT|UPDATE|DELETE|TRUNCATE|REFERENCES|TRIGGER|RULE)";

    /** Whether the user has any of a list of privileges. */
    private static final String TABLE_PRIVILEGE = """
            CASE WHEN $1 IN (SELECT relation_id FROM system.relations) THEN $1 IN (SELECT relation_id FROM system.relations
                WHERE upper($2) ~ ('(^|,) *(' || replace(privileges, ', ', '|') || ') *(,|\\$)'))
            END""";

    private static final List<Phrase> PHRASES = List.of(
            new Phrase("OPERATOR\\(pg_catalog\\.~~\\)", "LIKE"),
            new Phrase("OPERATOR\\(pg_catalog\\.(=|<>|!?~)\\)", "$1"),
            new Phrase("(?<== ?)'pg_class'::regclass", "1259"),
            new Phrase("(?<=array_in')::regproc\\b", ""),
            new Phrase("\\(pg_catalog\\.current_schemas\\(true\\)\\)\\[1]", "'pg_catalog'"),
            new Phrase(
                    CALL + "pg_table_is_visible\\(([\\w.]+)\\)",
                    "($1 IN (SELECT relation_id FROM system.relations WHERE is_on_path))"),
            new Phrase(CALL + "pg_type_is_visible\\(([\\w.]+)\\)", "($1 IS NOT NULL)"),
            new Phrase(CALL + "pg_is_other_temp_schema\\([\\w.]+\\)", "false"),
            new Phrase(
                    CALL + "has_table_privilege\\((\\w+\\.oid), (\\$\\d+|'(?i:" + PRIVILEGE + "(, ?" + PRIVILEGE
                            + "){0,9})')\\)",
                    TABLE_PRIVILEGE),
            // Everyone may use every type. Any other question about privileges is refused.
            new Phrase(
                    CALL + "has_schema_privilege\\(((?:\\w+\\.)?nspname), 'USAGE(, (CREATE))?'\\)",
                    "($1 IN (SELECT schema_name FROM system.schemas WHERE privileges ~ 'USAGE' OR privileges <> '' AND privileges = '$3'))"),
            new Phrase(
                    CALL + "has_type_privilege\\((\\w+\\.oid), 'USAGE'\\)",
                    "nullif($1 IN (SELECT oid FROM pg_catalog.pg_type), false)"),
            new Phrase(CALL + "pg_get_expr\\((\\w+\\.adbin), \\w+\\.adrelid\\)", "$1"),
            new Phrase(CALL + "format_type\\((\\w+)\\.atttypid, \\1\\.atttypmod\\)", "$1.atttypname"),
            new Phrase("(?s)\\(SELECT json_build_object\\(\\s*'always'.{0,999}?\\) as identity_options", "NULL"));

    /** JDBC's and SQLAlchemy's questions about keys, indexes, routines, enums and domains, of which there are none. {@link EmptyQueries} checks each. */
    private static final Pattern FINDS_NOTHING = Pattern.compile(
            "AS \"(PK_NAME|NON_UNIQUE|SPECIFIC_NAME)\"|pg_get_constraintdef\\(|unnest\\(ix\\.indkey\\)|ANY\\(cons\\.conkey\\)"
                    + "|ix\\.indisunique, ix\\.indexprs|format_type\\(t\\.typbasetype, t\\.typtypmod\\) as \"attype\"");

    private static final Pattern JDBC_KEYWORDS = Pattern.compile(
            "select string_agg\\(word, ','\\) from pg_catalog\\.pg_get_keywords\\(\\) where word (<>|OPERATOR\\(pg_catalog\\.<>\\)) ALL \\('\\{a,abs,[^']*}'::text\\[]\\)");

    private DriverQueries() {}

    /** Any other statement is returned as it is. */
    public static String translate(String text) {
        if (!text.contains("pg_") || !text.regionMatches(true, 0, "select", 0, 6) || !says(text, READS_CATALOG)) {
            return text;
        }
        if (JDBC_KEYWORDS.matcher(text).matches()) {
            return "SELECT 'analyze,copy,explain,ilike,limit,offset,show' AS keywords_beyond_the_standard";
        }
        Optional<String> empty = says(text, FINDS_NOTHING) ? EmptyQueries.answer(text) : Optional.empty();
        if (empty.isPresent()) {
            return empty.get();
        }
        for (Phrase phrase : PHRASES) {
            Set<Integer> starts = tokenStarts(text);
            text = phrase.pattern()
                    .matcher(text)
                    .replaceAll(match -> starts.contains(match.start())
                            ? phrase.plainly()
                            : Matcher.quoteReplacement(match.group()));
        }
        return text;
    }

    private static boolean says(String text, Pattern pattern) {
        Set<Integer> starts = tokenStarts(text);
        return pattern.matcher(text).results().anyMatch(match -> starts.contains(match.start()));
    }

    /** A match that starts anywhere else is inside a string, a name or a comment. */
    private static Set<Integer> tokenStarts(String text) {
        return Lexer.tokens(text).stream().map(Token::offset).collect(Collectors.toSet());
    }
}
