package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.limits.Tables.list;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Random statements that are short to write and costly to parse, plan or run. Each wraps some form in itself, or repeats
 * it, a random number of times. They read {@link Tables}' {@code small}, {@code numbers} and {@code texts}.
 */
final class HostileQueries {
    /** In all of these, @ stands for what is wrapped. Those that name it twice double the text, the plan or the value. */
    private static final List<String> NUMBER_FORMS = forms("""
            (@); -(@); abs(@); (@ + x); (@)::numeric(38,9) / 7; nullif(@, 3); coalesce(@, x); greatest(@, x)
            CASE @ WHEN 1 THEN 2 WHEN 3 THEN 4 WHEN 5 THEN 6 END; CASE WHEN @ BETWEEN 1 AND 5 THEN x END
            CASE WHEN @ IN (x, x + 1, x + 2) THEN x END; ((@, x) < (x, 3))::int; (@ BETWEEN SYMMETRIC x AND 9)::int
            (SELECT @); (SELECT max(@) FROM small); (EXISTS (SELECT FROM small s WHERE s.x = @))::int
            (x IN (SELECT @ FROM small))::int; (x > ALL (SELECT @ FROM small))::int; length((@)::text)
            round(@, 2); mod(@, 7); log(2, @ + 2); extract(day FROM DATE '2026-01-01' + (@)::int); CAST(@ AS bigint)
            power(1.0001, @); sqrt(@ + 0.5); power(@ + 0.5, 8)""");

    private static final List<String> TEXT_FORMS = forms("""
            repeat(@, 40); repeat(@, 2); lpad(@, 60000, 'ab'); rpad(@, 65000, 'é'); replace(@, 'a', repeat('a', 300))
            regexp_replace(@, '.', '\\&\\&\\&\\&', 'g'); regexp_replace(@, '', repeat('a', 999), 'g'); regexp_replace(@, '(a*)', repeat('\\1', 9000))
            (@ || repeat('a', 65000)); concat(@, repeat('a', 65000), x); concat_ws(@, 'a', 'a', 'a', 'a'); reverse(@); upper(@); initcap(@)
            translate(@, repeat('b', 65000), 'c'); ltrim(@, repeat('b', 65000) || 'a'); split_part(@, 'a', -1); overlay(@ PLACING 'a' FROM 2)
            to_char(now(), @); nullif(@, 'a'); (SELECT string_agg(@, 'a') FROM small); right(@, -1); md5(@)
            to_char(TIMESTAMP '2026-01-05' + x * INTERVAL '1 day', repeat('Day', 6000) || @); substring(@ FROM '(.*|a)(b|.*)*c?')""");

    private static final List<String> SEARCHES = forms("""
            length(@) > 0; strpos(@, repeat('a', 60000) || 'b' || repeat('a', 5000)) > 0; @ LIKE '%' || repeat('a_', 30000) || 'b%'
            @ LIKE '%' || repeat('a', 9) || 'b' || repeat('a', 60000) || '%'; @ ILIKE repeat('%a', 30000) || 'b'; @ ~ '(a|aa){0,900}b'
            (@)::numeric > 0; (@)::float8 > 0; (@)::interval > '1 day'; (@)::date > '2026-01-01'; 'a' ~ @; 'a' LIKE @
            to_timestamp('2026', @) IS NULL; to_date(@, repeat('-', 19000)) IS NULL; replace(@, repeat('a', 60000) || 'b', '') = ''""");

    private static final List<String> PATTERN_FORMS = forms("""
            (@){1000}; (@){30}; (?:@){2,}; (@){0,255}; (@)*; (@)?; (@|@); @@; (@)\\w; [[:alpha:]]@; [\u0001-\uFFFD]@; \u1C80@; @{9}; [@; (?:@""");

    private static final List<String> TABLE_FORMS = forms("""
            SELECT x + x - x AS x FROM @ a; SELECT x * x AS x FROM @ a WHERE x + x > x; SELECT a.x FROM @ a, @ b; SELECT x FROM @ a JOIN @ b USING (x)
            SELECT x FROM @ a FULL JOIN @ b USING (x); SELECT x FROM @ a UNION ALL SELECT x FROM @ b; SELECT x FROM @ a EXCEPT SELECT x + 1 FROM @ b
            SELECT x FROM @ a WHERE x IN (SELECT x FROM @ b); SELECT x FROM @ a WHERE x NOT IN (SELECT x + 1 FROM small); SELECT DISTINCT x FROM @ a
            SELECT max(x) AS x FROM @ a GROUP BY CUBE (x, x + 1, x + 2); SELECT count(DISTINCT x) + count(DISTINCT x + 1) AS x FROM @ a GROUP BY x
            SELECT median(x) AS x FROM @ a GROUP BY x; SELECT sum(x) OVER (ORDER BY x) AS x FROM @ a; SELECT x FROM @ a ORDER BY x LIMIT 500
            SELECT x FROM @ a WHERE x = 1 AND x > 0 OR x = 2 AND x < 9; SELECT a.x FROM @ a LEFT JOIN small b ON a.x < b.x
            SELECT a.x FROM @ a, generate_series(1, 1000000) g; SELECT x FROM @ a WHERE random() < 0.9; SELECT *,*,*,*,*,*,*,*,*,* FROM @ a""");

    /** Here @ stands for many rows that share one long text, which each of these may copy for every row, group or page. */
    private static final List<String> SHARED_TEXT_FORMS = forms("""
            SELECT x FROM @ GROUP BY CUBE (x, body, x + 1, x + 2, x + 3, x + 4, x + 5, x + 6, x + 7); SELECT DISTINCT x, body FROM @
            SELECT row_number() OVER (ORDER BY body, x) FROM @; SELECT max(body) OVER (ORDER BY x ROWS 5 PRECEDING) FROM @
            SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY body) FROM @ GROUP BY x; SELECT x, body FROM @ ORDER BY body, x LIMIT 3000
            SELECT x FROM @ ORDER BY body || 1, body || 2, body || 3, x; SELECT x, body FROM @ EXCEPT ALL SELECT x + 1, body FROM @
            SELECT x FROM @ WHERE body || x IN (SELECT body || x % 2 FROM @); SELECT DISTINCT ON (x) x, body FROM @ ORDER BY x, body""");

    private final Random random;

    HostileQueries(long seed) {
        // Neighbouring seeds would begin alike.
        random = new Random(new Random(seed).nextLong());
    }

    String next() {
        List<Supplier<String>> families = List.of(
                () -> "SELECT max(%s) FROM %s".formatted(nest(NUMBER_FORMS, "x"), table()),
                () -> "SELECT count(*) FROM %s WHERE %s > 0".formatted(table(), nest(NUMBER_FORMS, "x")),
                () -> "SELECT count(*) FROM %s WHERE %s"
                        .formatted(table(), pick(SEARCHES).replace("@", text())),
                () -> "SELECT count(*), max(%s) FROM %s GROUP BY x %% 3".formatted(text(), table()),
                () -> "SELECT %s FROM %s LIMIT 5000".formatted(several(", ", text()), table()),
                () -> "SELECT max(length(greatest(%s))) FROM %s".formatted(several(", ", text() + " || #"), table()),
                () -> "SELECT count(*) FROM texts WHERE " + several(" OR ", pattern()),
                () -> "SELECT count(*) FROM "
                        + nest(
                                TABLE_FORMS.stream()
                                        .map(form -> "(" + form + ")")
                                        .toList(),
                                table()) + " t",
                this::chainOfCommonTables,
                this::wide);
        return (random.nextInt(8) == 0 ? "EXPLAIN " : "") + pick(families).get();
    }

    /** Statements that are harmless one at a time. They read {@code document} too. */
    static List<String> overASharedText() {
        return SHARED_TEXT_FORMS.stream()
                .map(form -> form.replace("@", "(SELECT x, body FROM numbers, document WHERE x < 5000) rows_of_it"))
                .toList();
    }

    private String chainOfCommonTables() {
        List<String> forms = List.of(pick(TABLE_FORMS), pick(TABLE_FORMS));
        int length = size(300);
        return "WITH t0 AS (SELECT x FROM %s), %s SELECT max(x) FROM t%d WHERE x > 3"
                .formatted(
                        random.nextBoolean() ? table() : "(VALUES (1), (2)) v(x)",
                        list(
                                length,
                                ", ",
                                n -> "t%d AS (%s)".formatted(n + 1, pick(forms).replace("@", "t" + n))),
                        length);
    }

    private String wide() {
        return switch (random.nextInt(14)) {
            case 0 -> "SELECT max(CASE %s END) FROM numbers".formatted(several(" ", "WHEN x * 3 = # THEN x + #"));
            case 1 -> "SELECT count(*) FROM small t " + several(" ", "JOIN small t# ON t#.x = t.x");
            case 2 -> "SELECT count(*) FROM " + several(", ", "(VALUES (1), (#)) t#");
            case 3 -> "SELECT %s FROM numbers GROUP BY x / 9 LIMIT 9".formatted(several(", ", "sum(x + #)"));
            case 4 -> "SELECT %s FROM small".formatted(several(", ", "rank() OVER (ORDER BY x + #)"));
            case 5 ->
                "SELECT count(*) FROM small GROUP BY " + several(", ", "CUBE (x + #, x - #)") + ", "
                        + several(", ", "x * #");
            case 6 ->
                "SELECT count(*) FROM numbers WHERE "
                        + several(
                                " OR ",
                                pick(List.of(
                                        "x > # AND x * 2 < #",
                                        "x BETWEEN # AND 9",
                                        "x::text LIKE '#'",
                                        "NOT x IN (#)",
                                        "x::text = '#'",
                                        "x ^ # > 1")));
            case 7 ->
                "SELECT 1e%d, round(x, %1$d), %s FROM small".formatted(size(2_000_000_000), several("", "999999"));
            case 8 -> "SELECT %s FROM small".formatted(several(", ", "count(DISTINCT x + #)"));
            case 9 ->
                "SELECT " + pick(List.of("9", "x", "join ")).repeat(size(400_000)) + " " + "x".repeat(size(1_000_000));
            case 10 -> "CREATE TABLE wide (%s, c0 int)".formatted(several(", ", "c# int"));
            case 11 -> "EXPLAIN ".repeat(size(200_000)) + "SELECT 1";
            case 12 -> {
                int depth = size(300_000);
                yield "SELECT " + "(".repeat(depth) + several(" + ", "#") + ")".repeat(depth);
            }
            default ->
                "SELECT 1 "
                        + pick(List.of("+-", "(", "$a", "/*", "::int", " UNION SELECT 1", " IS NULL", "||1"))
                                .repeat(size(300_000))
                        + " 1";
        };
    }

    private String text() {
        return nest(TEXT_FORMS, pick(List.of("'a'", "('a' || x)", "repeat('9', 60000)", "lpad(x::text, 60000, 'a')")));
    }

    private String pattern() {
        return "t %s '%s#'".formatted(pick(List.of("~", "~*", "SIMILAR TO")), nest(PATTERN_FORMS, "a"));
    }

    private String table() {
        return pick(List.of("small", "numbers"));
    }

    /** Wraps the core in one or two of the forms, over and over. */
    private String nest(List<String> forms, String core) {
        List<String> chosen = List.of(pick(forms), pick(forms));
        String text = core;
        for (int depth = size(1000); depth > 0 && text.length() < 50_000; depth--) {
            text = pick(chosen).replace("@", text);
        }
        return text;
    }

    /** The item many times, with its number in place of #. */
    private String several(String separator, String item) {
        return list(size(Math.max(1, 500_000 / item.length())), separator, n -> item.replace("#", "" + n));
    }

    /** Every order of magnitude is as likely. */
    private int size(int most) {
        return (int) Math.pow(most + 1.0, random.nextDouble());
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<String> forms(String text) {
        return List.of(text.split("; |\n"));
    }
}
