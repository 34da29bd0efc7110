package dev.tideline.acceptance.sql;

import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;

/**
 * Queries whose subqueries divide by a value that is zero in some rows, which the outer rows may or may not ask for.
 * Each condition is written after those that guard it.
 */
final class RandomSubqueries {
    private final Random random;
    private final UnaryOperator<String> quotient;
    private int aliases;

    /** @param quotient spells the division by a divisor */
    RandomSubqueries(long seed, UnaryOperator<String> quotient) {
        this.random = new Random(seed * 104_729);
        this.quotient = quotient;
    }

    String query() {
        String rows = pick("a", "b", "c") + " o";
        String guard = guard("o");
        return switch (random.nextInt(10)) {
            case 0 -> "SELECT o.id FROM %s WHERE %s AND %s".formatted(rows, guard, test("o", 1));
            case 1 -> "SELECT o.id FROM %s WHERE NOT %s OR %s".formatted(rows, guard, test("o", 1));
            case 2 -> "SELECT o.id, %s, %s FROM %s WHERE %s".formatted(value("o", 1), value("o", 0), rows, guard);
            case 3 -> "SELECT sum(%s), count(*) FROM %s WHERE %s".formatted(value("o", 1), rows, guard("o"));
            case 4 ->
                "SELECT * FROM (SELECT o.id, o.k, %s AS v FROM %s) q WHERE %s"
                        .formatted(value("o", 1), rows, guard("q"));
            case 5 ->
                "SELECT o.id, %s FROM (SELECT * FROM %s ORDER BY k DESC, id LIMIT 3) o".formatted(value("o", 1), rows);
            case 6 ->
                "SELECT o.id, l.v FROM %s LEFT JOIN LATERAL (SELECT %s AS v FROM b s WHERE s.k = o.k) l ON TRUE WHERE %s"
                        .formatted(rows, "max(%s)".formatted(risky("s")), guard);
            case 7 ->
                "SELECT o.id, %s FROM %s ORDER BY o.k DESC, o.id LIMIT %d"
                        .formatted(scalar("o", 0), rows, 1 + random.nextInt(4));
            case 8 ->
                "SELECT o.id, e.w FROM (SELECT k, %s AS w FROM b t) e JOIN %s ON e.k = o.k WHERE %s"
                        .formatted(risky("t"), rows, guard);
            default -> "SELECT o.id, %s FROM %s".formatted(branch("o", 1), rows);
        };
    }

    /** The outer rows are those of a recursion, which cannot be read twice. Some of these are refused. */
    String inRecursion() {
        String seed = pick("SELECT 1, 2, 0", "SELECT 2, 3, 0", "SELECT id, k, 0 FROM c WHERE k > 1");
        String next = pick("o.id + 1, o.k", "o.id + 1, o.k + 1", "o.id + 1, o.k - 1");
        String step = switch (random.nextInt(4)) {
            case 0 -> "SELECT %s, v FROM r o WHERE o.id < 6 AND %s".formatted(next, test("o", 1));
            case 1 ->
                "SELECT %s, e.w FROM r o %s JOIN (SELECT k, %s AS w FROM b t) e ON e.k = o.k WHERE o.id < 4"
                        .formatted(next, pick("", "LEFT"), risky("t"));
            default -> "SELECT %s, (%s)::int FROM r o WHERE o.id < 5".formatted(next, value("o", 1));
        };
        return "WITH RECURSIVE r (id, k, v) AS (%s %s %s) SELECT * FROM r"
                .formatted(seed, pick("UNION", "UNION ALL"), step);
    }

    private String guard(String row) {
        return pick("(%s.k > 0)", "(%s.k > 1)", "(%s.k > 50)", "(%s.k = 2)", "(%s.id > 2)", "(%s.k IN (1, 3))")
                .formatted(row);
    }

    private String value(String outer, int depth) {
        return random.nextBoolean() ? branch(outer, depth) : scalar(outer, depth);
    }

    private String branch(String outer, int depth) {
        return switch (random.nextInt(5)) {
            case 0 -> "CASE WHEN %s THEN %s END".formatted(guard(outer), scalar(outer, depth));
            case 1 -> "CASE WHEN NOT %s THEN -1 ELSE %s + 1 END".formatted(guard(outer), scalar(outer, depth));
            case 2 -> "coalesce(CASE WHEN NOT %s THEN 7 END, %s)".formatted(guard(outer), scalar(outer, depth));
            case 3 -> "(%s AND %s)::int".formatted(guard(outer), test(outer, depth));
            default ->
                "CASE WHEN %s.k > (SELECT min(k) FROM a) THEN %s ELSE 0 END".formatted(outer, scalar(outer, depth));
        };
    }

    private String scalar(String outer, int depth) {
        String inner = "s" + aliases++;
        String from = from(inner, outer);
        return switch (random.nextInt(depth > 0 ? 9 : 7)) {
            case 0 -> "(SELECT %s(%s) %s)".formatted(pick("max", "sum", "count"), risky(inner), from);
            case 1 -> "(SELECT count(*) %s AND %s > 2)".formatted(from, risky(inner));
            case 2 -> "(SELECT %s %s ORDER BY 1 LIMIT 1)".formatted(risky(inner), from);
            case 3 -> "(SELECT count(DISTINCT %s) + min(%s.id) %s)".formatted(risky(inner), inner, from);
            case 4 ->
                "(SELECT max(%1$s.r) FROM (SELECT id, k, %2$s AS r FROM b t) %1$s WHERE %3$s)"
                        .formatted(inner, risky("t"), correlation(inner, outer));
            case 5 ->
                "(SELECT sum(%s) FROM c JOIN b %s ON c.id = %2$s.id %% 7 WHERE %s)"
                        .formatted(risky(inner), inner, correlation(inner, outer));
            case 6 ->
                "(SELECT sum(%s) FROM c FULL JOIN b %s ON c.id = %2$s.id WHERE %s)"
                        .formatted(risky(inner), inner, correlation(inner, outer));
            case 7 -> "(SELECT max(%s) %s)".formatted(value(inner, depth - 1), from);
            default -> "(SELECT count(*) %s AND %s)".formatted(from, test(inner, depth - 1));
        };
    }

    /** Without a sort, PostgreSQL could stop at a first match, and so miss a zero that is asked for. */
    private String test(String outer, int depth) {
        String inner = "s" + aliases++;
        String from = from(inner, outer);
        return switch (random.nextInt(4)) {
            case 0 ->
                "%sEXISTS (SELECT 1 %s AND %s > 4 ORDER BY i OFFSET 0)".formatted(pick("", "NOT "), from, risky(inner));
            case 1 -> "%s.id %sIN (SELECT %s %s ORDER BY 1)".formatted(outer, pick("", "NOT "), risky(inner), from);
            case 2 -> "%s.id > %s (SELECT %s %s ORDER BY 1)".formatted(outer, pick("ANY", "ALL"), risky(inner), from);
            default -> "%s > %s".formatted(pick(outer + ".id", "4"), scalar(outer, depth));
        };
    }

    private String from(String inner, String outer) {
        return "FROM %s %s WHERE %s".formatted(pick("a", "b", "c"), inner, correlation(inner, outer));
    }

    private String correlation(String inner, String outer) {
        return pick(
                        "%s.k = %s.k",
                        "%s.k = %s.k",
                        "%s.k = %s.k::text::int",
                        "%s.k::text::int = %s.k",
                        "%s.k = %s.id",
                        "%s.k >= %s.k",
                        "%s.k > %s.k",
                        "%s.id > 0")
                .formatted(inner, outer);
    }

    private String risky(String row) {
        return quotient.apply(pick("%s.k", "%s.k", "%s.k", "(%s.k - 1)").formatted(row));
    }

    private String pick(String... choices) {
        return List.of(choices).get(random.nextInt(choices.length));
    }
}
