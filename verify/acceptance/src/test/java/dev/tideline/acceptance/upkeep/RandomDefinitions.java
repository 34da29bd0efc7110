package dev.tideline.acceptance.upkeep;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws views, functions, policies and grants over three tables, and changes beneath them. Every name comes from one short list, so
 * that they meet. In a form, {@code {A}} is a table with its schema, {@code {a}} its own name, and {@code {a.kg}} one of its columns.
 */
final class RandomDefinitions {
    private static final List<String> NAMES =
            List.of("id", "region", "kg", "who", "area", "x", "y", "a", "b", "e", "n", "count", "\"Odd one\"", "a_1");

    private static final List<String> QUERIES = List.of(
            "TABLE {A}",
            "SELECT*FROM\"{a}\"WHERE true UNION(TABLE\"{a}\")",
            "TABLE {a} ORDER BY {a}.{a.id} LIMIT 2",
            "SELECT * FROM ONLY {A} WHERE {A}.{a.kg} > 10",
            "SELECT {A}.* FROM ONLY ({A})",
            "SELECT {a.region}, {a.id} FROM {a} * ORDER BY {a.id} DESC LIMIT 2",
            "SELECT {a.kg} AS {a.id}, {a.id} AS {a.kg} FROM {a} ORDER BY {a.id} LIMIT 2",
            "SELECT e.* FROM {A} e TABLESAMPLE BERNOULLI (100)",
            "SELECT * FROM {A} AS e (y, x)",
            "SELECT {b.who} FROM {b}",
            "SELECT {a.region}, count(*), sum({a.kg}) FROM {A} GROUP BY {a.region}",
            "SELECT upper({a.region}) AS area, count(*) FROM {A} GROUP BY area",
            "SELECT * FROM {A} JOIN {B} USING ({a.region})",
            "SELECT * FROM {A} NATURAL FULL JOIN {B}",
            "SELECT * FROM ({A} NATURAL JOIN {B}) AS j (x, y)",
            "SELECT j.* FROM ({A} TABLESAMPLE SYSTEM (100) JOIN {B} USING ({a.region})) j",
            "SELECT {A}.{a.id}, {C}.{c.kg} AS other FROM {A} JOIN {C} ON {A}.{a.id} = {C}.{c.id}",
            "SELECT * FROM (SELECT * FROM {A}, {C}) s (p, q, r, s, t)",
            "SELECT * FROM (SELECT * FROM {A} JOIN {B} USING ({a.region}), {C}) s (p, q, r, s, t, u, v, w, z)",
            "SELECT * FROM {B}, generate_series(1, 2) n, (SELECT 1 AS one)",
            "SELECT {a.id} FROM {A} WHERE EXISTS (SELECT * FROM {B} WHERE {b.region} = {a}.{a.region} AND {a.kg} > 10)",
            "SELECT {a.id} FROM {A} WHERE EXISTS (SELECT 1 FROM {C} {a} WHERE {a}.{c.kg} = {A}.{a.kg} + 1)",
            "SELECT {a.id}, s.* FROM {A} e, LATERAL (SELECT e.*) s (p, q, r, s)",
            "SELECT (SELECT count(*) FROM {B} WHERE {B}.{b.region} = e.{a.region}) AS n, count(*) AS m FROM {A} e GROUP BY (SELECT count(*) FROM {B} WHERE {B}.{b.region} = e.{a.region})",
            "SELECT DISTINCT (SELECT count(*) FROM (TABLE {B} UNION TABLE {B}) u WHERE u.{b.region} = e.{a.region}) FROM {A} e ORDER BY (SELECT count(*) FROM (TABLE {B} UNION TABLE {B}) u WHERE u.{b.region} = e.{a.region})",
            "WITH {b} AS (TABLE {A}) SELECT * FROM {b} UNION ALL TABLE {C}",
            "SELECT {a.id}, rank() OVER (ORDER BY {a.kg}) FROM {A} -- ranked\n WHERE {a.id} < 3");

    /** Their answers follow their tables' columns, so a stored copy would differ from a fresh one. */
    private static final List<String> WHOLE_ROWS = List.of(
            "SELECT to_jsonb(e) FROM {A} e",
            "SELECT *, to_jsonb({a}) AS whole FROM {A}",
            "SELECT to_jsonb({A}.*) FROM {A} LEFT JOIN {C} ON {A}.{a.id} = {C}.{c.id}",
            "SELECT jsonb_agg(e ORDER BY y) FROM {A} e (y)",
            "SELECT j.*, to_jsonb(j) FROM ({A} e JOIN {B} f ON length(to_jsonb(e)::text) < 60) j (p, q, r, s, t, u, v)",
            "SELECT * FROM (({A} e JOIN {B} f USING ({a.region})) CROSS JOIN LATERAL (SELECT to_jsonb(e) AS whole) w) j (p, q, r, s, t, u, v)",
            "SELECT * FROM {C} g, (({A} e CROSS JOIN LATERAL (SELECT to_jsonb(e), g.{c.id}) w (p, q)) i JOIN {B} f ON to_jsonb(f) <> p) j (i1, i2, i3, i4, i5, i6, i7, i8, i9)");

    /** Parts of a join that reads a whole row, and may read its neighbour {@code g} and the row of the query around it. */
    private static final List<String> JOIN_OUTPUTS =
            List.of("sum(j.s)", "count(*)", "sum(length(to_jsonb(j)::text))", "sum(j.s + g.{c.id})");

    private static final List<String> JOIN_BOUNDS = List.of("2", "g.{c.id}", "{c.id}");
    private static final List<String> OUTER_NAMES =
            List.of("2", "{a.id}", "{a.kg} / 10", "(SELECT {a.id})", "{a}.{a.id}");

    private static final List<String> CONDITIONS = List.of(
            "{a.kg} < 30",
            "{a}.{a.id} <> 2 AND {A}.{a.kg} > 0",
            "{a.region} IN (SELECT {b.region} FROM {B} WHERE {b.who} = current_user)",
            "{a.region} IN (SELECT {a.region} FROM unnest(string_to_array(current_setting('app.regions'), ',')) AS {a.region})",
            "{a.region} IN (SELECT e FROM unnest(ARRAY['north']) AS e (y))",
            "EXISTS (SELECT 1 FROM {B} e WHERE e.{b.region} = {a}.{a.region} AND {a.kg} < 40 AND {b.who} = current_user)",
            "EXISTS (SELECT * FROM {C} b WHERE b.{c.kg} = {a}.{a.kg} + 1)",
            "EXISTS (SELECT 1 FROM {C} {a} WHERE {a}.{c.kg} = {A}.{a.kg} + 1)",
            "EXISTS (SELECT 1 FROM {C} WHERE {C}.{c.kg} = {A}.{a.kg} + 1)",
            "EXISTS (SELECT 1 FROM (SELECT {a.kg}) x WHERE x.{a.kg} > 10)",
            "EXISTS (SELECT 1 FROM (SELECT {a}.*) x WHERE x.{a.id} > 1)",
            "EXISTS (SELECT 1 FROM {B} e WHERE to_jsonb(e) ->> 'nothing' IS NULL AND e.{b.region} = {a}.{a.region})",
            "to_jsonb({a}) ->> '{a.region}' = 'north'",
            "EXISTS (SELECT 1 FROM {S}.allowed WHERE place = {a.region})",
            "{S}.heavy({a.kg})");

    private static final Pattern PLACE = Pattern.compile("\\{(\\w)(?:\\.(\\w+))?}");

    private final Random random;
    private final Predicate<String> run;
    private final List<String> schemas = new ArrayList<>();

    /** By what a form calls them, the names that tables and columns have now, and the index of each table's schema. */
    private final Map<String, String> names = new HashMap<>();

    private final Map<String, Integer> schemaOf = new HashMap<>(Map.of("a", 0, "b", 0, "c", 1));
    private final List<String> views = new ArrayList<>();
    private String allowed = "SELECT 'north' AS place";
    private int count;

    /** @param run tells whether a statement was taken */
    RandomDefinitions(long seed, Predicate<String> run) {
        this.random = new Random(seed);
        this.run = run;
        schemas.addAll(List.of("s" + seed + "_main", "s" + seed + "_other"));
        names.putAll(Map.of("a", "a", "b", "b", "c", "a"));
        for (String column : List.of("a.id", "a.region", "a.kg", "a.spare", "b.spare", "b.who", "b.region")) {
            names.put(column, column.substring(2));
            names.put(column.replace("a.", "c."), column.substring(2));
        }
        names.put("b.spare", "note");
    }

    /** Tells whether all was taken. The users ada and bob must exist. */
    boolean begin() {
        return tryForm("""
                CREATE SCHEMA {S}; CREATE SCHEMA %s; GRANT USAGE ON SCHEMA {S}, %1$s TO ada, bob; SET search_path = {S};
                CREATE TABLE {A} (id int, spare int, region text, kg int);
                INSERT INTO {A} VALUES (1, 5, 'north', 10), (2, 6, 'south', 20), (3, 7, 'north', 30), (4, 8, 'west', 40);
                CREATE TABLE {B} (note int, who text, region text); INSERT INTO {B} VALUES (1, 'ada', 'north'), (2, 'bob', 'south');
                CREATE TABLE {C} (id int, spare int, region text, kg int); INSERT INTO {C} VALUES (1, 0, 'east', 21), (2, 0, 'west', 41);
                CREATE VIEW {S}.allowed AS %s; CREATE FUNCTION {S}.heavy(kg int) RETURNS boolean LANGUAGE sql RETURN kg > 10;
                GRANT ALL ON {A}, {C}, {S}.allowed TO ada, bob; GRANT SELECT (who, region) ON {B} TO ada; GRANT SELECT ON {B} TO bob;
                ALTER TABLE {A} ENABLE ROW LEVEL SECURITY; CREATE POLICY staff ON {A} USING (true)""".formatted(schemas.getLast(), allowed));
    }

    /** With its schema. */
    String guardedTable() {
        return filled("{A}");
    }

    String idColumn() {
        return filled("{a.id}");
    }

    /** Tells whether it was taken. */
    boolean define() {
        String name = "d" + count++;
        return switch (random.nextInt(10)) {
            case 0, 1, 2 ->
                tryForm("CREATE POLICY %s ON {A} AS RESTRICTIVE %s USING (%s)"
                        .formatted(name, pick(List.of("", "TO ada", "TO bob", "FOR UPDATE")), pick(CONDITIONS)));
            case 3 -> defineView("VIEW", name, pick(WHOLE_ROWS), false);
            case 4 -> defineView("MATERIALIZED VIEW", name, query(), true);
            case 5 ->
                tryForm(
                                "CREATE FUNCTION {S}.%s(x int, y int) RETURNS bigint LANGUAGE sql STABLE AS $$SELECT count(*) FROM (%s\n) q, {B} WHERE $1 < y$$"
                                        .formatted(name, pick(QUERIES)))
                        && defineView("VIEW", name + "_calls", "SELECT {S}." + name + "(1, 2)", false);
            default -> defineView("VIEW", name, query(), true);
        };
    }

    /** A view, and a policy, over a join whose table then gains a column. */
    void defineOverJoin() {
        String name = "d" + count++;
        tryForm("CREATE VIEW {S}.%s AS SELECT %s AS n FROM {A}; GRANT SELECT ON {S}.%1$s TO ada, bob"
                .formatted(name, joinBesideNeighbour()));
        tryForm("CREATE POLICY %s ON {A} AS RESTRICTIVE TO bob USING (%s > 0)".formatted(name, joinBesideNeighbour()));
        tryForm("ALTER TABLE {B} ADD " + name + " int");
    }

    private String joinBesideNeighbour() {
        return "(SELECT %s FROM {C} g, ({B} e JOIN generate_series(1, %s) s ON s <= %s AND to_jsonb(e) <> '{}') j%s)"
                .formatted(
                        pick(JOIN_OUTPUTS),
                        pick(JOIN_BOUNDS),
                        pick(OUTER_NAMES),
                        pick(List.of("", "", " (p, q, r, s)")));
    }

    /** One that must leave each user the rows that it had. */
    void alter() {
        String table = pick(List.of("a", "a", "b", "c"));
        String target = "ALTER TABLE {" + table.toUpperCase(Locale.ROOT) + "} ";
        String column = pick(names.keySet().stream()
                .filter(key -> key.startsWith(table + "."))
                .sorted()
                .toList());
        String name = pick(NAMES);
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> rename(target + "RENAME {" + column + "} TO " + name, column, name);
            case 3, 4, 5 -> tryForm(target + "ADD " + name + " text DEFAULT 'north'");
            case 6 -> rename(target + "RENAME TO " + name, table, name);
            case 7 -> {
                int other = 1 - schemaOf.getOrDefault(table, 0);
                if (tryForm(target + "SET SCHEMA " + schemas.get(other))) {
                    schemaOf.put(table, other);
                }
            }
            case 8 ->
                tryForm(target
                        + pick(List.of("DROP {%s.spare}", "ALTER {%s.spare} TYPE text"))
                                .formatted(table));
            case 9 -> {
                String wider = allowed + ", 'north' AS " + name;
                allowed = tryForm("CREATE OR REPLACE VIEW {S}.allowed AS " + wider) ? wider : allowed;
            }
            case 10 -> {
                String renamed = schemas.getFirst() + "x";
                if (tryForm("ALTER SCHEMA {S} RENAME TO " + renamed + "; SET search_path = " + renamed)) {
                    schemas.set(0, renamed);
                }
            }
            default -> {
                if (!views.isEmpty()) {
                    tryForm("ALTER TABLE {S}.%s RENAME %s TO %s".formatted(pick(views), pick(NAMES), name));
                }
            }
        }
    }

    /** One that may change what they see. */
    void changeRightsOrDrop() {
        String user = pick(List.of("ada", "bob", "PUBLIC"));
        tryForm(pick(List.of(
                "ALTER DEFAULT PRIVILEGES IN SCHEMA {S} GRANT SELECT, INSERT ON TABLES TO " + user,
                "ALTER DEFAULT PRIVILEGES FOR ROLE PUBLIC IN SCHEMA {S} GRANT SELECT ON TABLES TO " + user,
                "GRANT CREATE ON SCHEMA {S} TO " + user,
                "REVOKE DELETE ON {A} FROM " + user,
                "ALTER TABLE {A} OWNER TO bob, FORCE ROW LEVEL SECURITY",
                "ALTER TABLE {C} DROP {c.spare} CASCADE",
                "DROP TABLE {A}, {B} CASCADE; UNDROP TABLE {A}; UNDROP TABLE {B}")));
    }

    private String query() {
        return views.isEmpty() || random.nextInt(5) > 0
                ? pick(QUERIES)
                : pick(List.of("TABLE {S}.%s", "SELECT count(*) FROM {S}.%s")).formatted(pick(views));
    }

    private boolean defineView(String kind, String name, String query, boolean mayBeRead) {
        String columns = random.nextInt(3) == 0 ? " (" + pick(NAMES) + ")" : "";
        boolean isPlain = kind.equals("VIEW");
        String rest = !isPlain && random.nextInt(4) == 0 ? " WITH NO DATA" : "";
        if (!tryForm("CREATE %s {S}.%s%s AS %s%s; GRANT SELECT ON {S}.%2$s TO ada, bob"
                .formatted(kind, name, columns, query, rest))) {
            return false;
        }
        // A materialized view cannot be refreshed in a restore if it reads under a policy.
        if (isPlain && random.nextInt(3) == 0) {
            tryForm("ALTER VIEW {S}." + name + " OWNER TO ada");
        } else if (mayBeRead) {
            views.add(name);
        }
        return true;
    }

    private void rename(String form, String key, String name) {
        if (tryForm(form)) {
            names.put(key, name);
        }
    }

    private boolean tryForm(String form) {
        return run.test(filled(form));
    }

    private String filled(String form) {
        return PLACE.matcher(form).replaceAll(place -> {
            String table = place.group(1).toLowerCase(Locale.ROOT);
            String name = table.equals("s")
                    ? schemas.getFirst()
                    : names.getOrDefault(place.group(2) == null ? table : table + "." + place.group(2), "");
            boolean hasSchema = !table.equals("s") && !table.equals(place.group(1));
            return Matcher.quoteReplacement(
                    hasSchema ? schemas.get(schemaOf.getOrDefault(table, 0)) + "." + name : name);
        });
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
