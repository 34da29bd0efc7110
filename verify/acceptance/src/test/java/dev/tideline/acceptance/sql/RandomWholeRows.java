package dev.tideline.acceptance.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Random trees of outer joins over {@link Twins}' tables, whose whole rows become JSON at any depth of the query. */
final class RandomWholeRows {
    private final SplittableRandom random;

    /** Each has a column k. */
    private final List<String> tables = new ArrayList<>();

    RandomWholeRows(long seed) {
        random = new SplittableRandom(seed);
    }

    String query() {
        String from = join(2);
        return pick(
                        "SELECT KEY, JSON FROM TABLES",
                        "SELECT KEY FROM TABLES WHERE JSON IS NULL",
                        "SELECT KEY FROM TABLES WHERE JSON IS NOT NULL",
                        "SELECT KEY, (SELECT JSON) FROM TABLES",
                        "SELECT KEY, (SELECT count(*) FROM c WHERE c.k = KEY OR (SELECT JSON) IS NULL) FROM TABLES",
                        "SELECT KEY FROM TABLES WHERE EXISTS (SELECT 1 FROM c WHERE c.id > 5 AND JSON IS NULL)",
                        "SELECT KEY, x.doc FROM TABLES, LATERAL (SELECT JSON AS doc) x",
                        "SELECT KEY, e.* FROM TABLES, json_each(json_build_object('row', JSON)) e",
                        "SELECT JSON::text, count(*) FROM TABLES GROUP BY 1",
                        "SELECT KEY, jsonb_agg(WHOLE ORDER BY to_jsonb(WHOLE)::text) FROM TABLES GROUP BY 1",
                        "SELECT KEY, count(JSON) OVER (PARTITION BY KEY) FROM TABLES")
                .replace("JSON", pick("to_json(WHOLE)", "to_jsonb(WHOLE)"))
                .replace("WHOLE", table(0, tables.size()) + pick("", ".*"))
                .replace("KEY", table(0, tables.size()) + ".k")
                .replace("TABLES", from);
    }

    private String join(int depth) {
        int first = tables.size();
        String left = side(depth);
        int middle = tables.size();
        String kind = pick("INNER", "LEFT", "LEFT", "RIGHT", "FULL");
        String right = kind.equals("LEFT") && random.nextInt(4) == 0
                ? named("LATERAL (SELECT %s AS k FROM c WHERE c.k = %s.k)"
                        .formatted(pick("i", "max(i)"), table(first, middle)))
                : side(depth);
        String more = random.nextInt(5) == 0
                ? " AND to_json(%s) IS %s".formatted(table(first, tables.size()), pick("NULL", "NOT NULL"))
                : "";
        return "(%s %s JOIN %s ON coalesce(%s.k, 1) = coalesce(%s.k, 2)%s)"
                .formatted(left, kind, right, table(first, middle), table(middle, tables.size()), more);
    }

    private String side(int depth) {
        if (depth > 0 && random.nextInt(3) == 0) {
            return join(depth - 1);
        }
        return switch (random.nextInt(6)) {
            case 0 -> named("unnest(ARRAY[1, NULL, 9])") + " (k)";
            case 1 -> named("jsonb_to_recordset('[{}, {\"k\": 0}]')") + " (k int, t text)";
            default ->
                named(pick(
                        "c",
                        "nothing",
                        "(SELECT i AS k, t FROM c)",
                        "(SELECT NULL::int AS k)",
                        "(SELECT k, count(*) FROM a GROUP BY k)"));
        };
    }

    private String named(String item) {
        tables.add("t" + tables.size());
        return item + " " + tables.getLast();
    }

    private String table(int from, int to) {
        return tables.get(random.nextInt(from, to));
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
