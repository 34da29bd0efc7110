package dev.tideline.acceptance.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws queries that mix lengths of CHAR with BPCHAR and constants, whose values differ mostly in their last spaces. In a form, {@code {s}} is
 * a text that has a type, {@code {u}} one that may have none, {@code {a}} an array and {@code {b}} a condition. Of several equal values
 * either may stand for the rest, so a form that chooses one shows it without its spaces.
 */
final class RandomTexts {
    static final String TABLE = """
            CREATE TABLE spaced (id int, c char(3), d char(5), m bpchar, ms bpchar[])""";

    private static final List<String> VALUES = List.of("a", "a", "a ", "a ", "a  ", "b", "b  ", "", " ", "a\t", "é ");
    private static final List<String> TYPES = List.of("char(3)", "char(1)", "bpchar");

    private static final List<String> TEXTS = List.of(
            "coalesce({s}, {u})",
            "coalesce({u}, {s}, {s})",
            "nullif({s}, {u})",
            "nullif({u}, {s})",
            "CASE WHEN {b} THEN {u} ELSE {s} END",
            "CASE WHEN id % 3 = 0 THEN {s} WHEN id % 3 = 1 THEN {u} END",
            "greatest({s}, {u})",
            "least({u}, {s})",
            "({s})::{type}",
            "({s} || {s})::bpchar",
            "concat({s}, '')::bpchar",
            "upper({s})::bpchar",
            "left({s}, 2)::bpchar",
            "({a})[2]",
            "array_to_string({a}, '')::bpchar");

    private static final List<String> ARRAYS = List.of(
            "ARRAY[{s}, {u}]",
            "ARRAY[{u}, {s}]",
            "({a} || {a})",
            "array_append({a}, {u})",
            "array_prepend({s}, {a})",
            "array_remove({a}, {u})",
            "array_replace({a}, {u}, {u})",
            "coalesce(CASE WHEN id % 2 = 0 THEN {a} END, {list})",
            "coalesce(CASE WHEN id % 2 = 0 THEN {a} END, {a})",
            "({a})::bpchar[]");

    private static final List<String> CONDITIONS = List.of(
            "{s} = {u}",
            "{u} < {s}",
            "{s} >= {s}",
            "{s} IS DISTINCT FROM {u}",
            "{s} BETWEEN {u} AND {u}",
            "{s} IN ({constant}, {constant})",
            "{s} NOT IN ({constant}, {column}, {constant})",
            "{s} = ANY ({a})",
            "{s} <> ALL ({list})",
            "{s} > ANY ({a})",
            "{s} = ANY ({list}::bpchar[])",
            "({s}, id) = ({u}, id)",
            "CASE {s} WHEN {u} THEN true ELSE false END",
            "array_position({a}, {u}) = 1",
            "{s} LIKE '% '",
            "{s} ~ 'a$'",
            "{s} ILIKE 'A _%'",
            "{s} ~~* 'A _%'",
            "octet_length({s}) = 3",
            "length({s}) = 1");

    private static final List<String> QUERIES = List.of(
            "SELECT id, {s} AS x, {s} AS y FROM spaced",
            "SELECT id, {a} AS x FROM spaced",
            "SELECT id, {b} AS x, {b} AS y FROM spaced",
            "SELECT id FROM spaced WHERE {b}",
            "SELECT id, x = y AS same FROM (SELECT id, {s} AS x, {s} AS y FROM spaced ORDER BY id LIMIT 20) s",
            "SELECT id FROM spaced WHERE {s} IN (SELECT {s} FROM spaced WHERE id < 4)",
            "SELECT id, {s} = (SELECT {s} FROM spaced WHERE id = 2) AS x FROM spaced",
            "SELECT id, {s} = (SELECT max({s}) FROM spaced WHERE id = 2) AS x FROM spaced",
            "SELECT id, {s} = (SELECT string_agg({s}, '')::bpchar FROM spaced WHERE id = 2) AS x FROM spaced",
            "SELECT id, {s} = ANY (ARRAY(SELECT {s} FROM spaced WHERE id < 3)) AS x FROM spaced",
            "SELECT id, {s} = lag({s}, 1, {u}) OVER (ORDER BY id) AS x, {s} = min({s}) OVER (PARTITION BY id) AS y FROM spaced",
            "SELECT id, lead({s}, 1, {u}) OVER (ORDER BY id) AS x, rank() OVER (ORDER BY {s}) FROM spaced",
            "SELECT id, e = {s} AS x FROM spaced, unnest({a}) e",
            "SELECT l.id, r.id FROM (SELECT id, {s} AS x FROM spaced) l JOIN (SELECT id, {s} AS x FROM spaced) r USING (x)",
            "SELECT x = 'a '::bpchar AS x FROM (SELECT {s} AS x FROM spaced) l FULL JOIN (SELECT {s} AS x FROM spaced) r USING (x)",
            "SELECT x, x = 'a'::char(2) AS same FROM (SELECT {s} AS x FROM spaced UNION ALL SELECT {u} FROM spaced) s",
            "SELECT x::text FROM (SELECT {s} AS x FROM spaced {operation} SELECT {s} FROM spaced WHERE id < 9) s",
            "SELECT x::text, x = 'a'::char(2) AS same, count(*) FROM (SELECT {s} AS x FROM spaced) s GROUP BY s.x",
            "SELECT count(DISTINCT {s}), min({s})::text, (mode() WITHIN GROUP (ORDER BY {s}))::text FROM spaced",
            "SELECT (percentile_disc(0.5) WITHIN GROUP (ORDER BY {s}))::text AS x,"
                    + " (percentile_disc(ARRAY[0.2, 0.7]) WITHIN GROUP (ORDER BY {s} DESC))::text[] AS y FROM spaced",
            "SELECT id % 8 AS x, percentile_disc(0.5) WITHIN GROUP (ORDER BY {s}) AS y FROM spaced WHERE id < 8 GROUP BY 1",
            "WITH RECURSIVE r (x) AS (SELECT ({s})::bpchar FROM spaced WHERE id < 3"
                    + " UNION SELECT {column} FROM r JOIN spaced ON x = {column}) SELECT x::text FROM r");

    private static final Pattern PLACE = Pattern.compile("\\{([a-z]+)}");

    private final Random random;
    private final boolean hasParameters;
    private final List<String> arguments = new ArrayList<>();

    RandomTexts(long seed, boolean hasParameters) {
        this.random = new Random(seed);
        this.hasParameters = hasParameters;
    }

    String row(int id) {
        List<String> values = new ArrayList<>(List.of(Integer.toString(id)));
        for (int column = 0; column < 4; column++) {
            values.add(random.nextInt(6) == 0 ? "NULL" : column < 3 ? quoted() : quotedList());
        }
        return "INSERT INTO spaced VALUES (" + String.join(", ", values) + ")";
    }

    String query() {
        return filled(pick(QUERIES), 1 + random.nextInt(2));
    }

    /** For EXECUTE, after {@link #query}. */
    String arguments() {
        return arguments.isEmpty() ? "" : "(" + String.join(", ", arguments) + ")";
    }

    private String filled(String form, int depth) {
        return PLACE.matcher(form).replaceAll(place -> Matcher.quoteReplacement(drawn(place.group(1), depth)));
    }

    private String drawn(String kind, int depth) {
        boolean isLeaf = depth <= 0 || random.nextInt(3) == 0;
        return switch (kind) {
            case "s" -> isLeaf ? drawn("column", 0) : filled(pick(TEXTS), depth - 1);
            case "u" -> drawn(random.nextBoolean() ? "s" : "constant", depth);
            case "a" -> isLeaf ? pick(List.of("ms", "ARRAY[c, c]")) : filled(pick(ARRAYS), depth - 1);
            case "b" -> "(" + filled(pick(CONDITIONS), depth - 1) + ")";
            case "column" -> pick(List.of("c", "c", "d", "m"));
            case "constant" ->
                hasParameters && random.nextInt(3) > 0
                        ? parameter(quoted())
                        : quoted() + (random.nextBoolean() ? "" : "::" + pick(TYPES));
            case "list" -> hasParameters ? parameter(quotedList()) : quotedList();
            case "type" -> pick(TYPES);
            default -> pick(List.of("UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"));
        };
    }

    /** An earlier one of that shape may be used again. */
    private String parameter(String value) {
        if (!arguments.isEmpty() && random.nextInt(3) == 0 && isList(arguments.getLast()) == isList(value)) {
            return "$" + arguments.size();
        }
        arguments.add(value);
        return "$" + arguments.size();
    }

    private static boolean isList(String quoted) {
        return quoted.startsWith("'{");
    }

    private String quoted() {
        return "'" + pick(VALUES) + "'";
    }

    private String quotedList() {
        return "'{\"%s\",\"%s\"}'".formatted(pick(VALUES), pick(VALUES));
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
