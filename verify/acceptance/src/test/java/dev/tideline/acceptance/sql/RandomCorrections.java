package dev.tideline.acceptance.sql;

import dev.tideline.acceptance.sql.RandomExpressions.Sort;
import java.util.List;
import java.util.Random;

/** Random changes to one of {@link Twins}' tables. Each has exactly one right effect, and cannot fail. */
final class RandomCorrections {
    private static final List<String> TABLES = List.of("a", "b", "c");

    private final Random random;
    private final RandomExpressions expressions;
    private int nextId;

    /** @param round differs for each that is used on the same tables */
    RandomCorrections(long seed, int round) {
        nextId = 1000 + 100 * round;
        random = new Random(seed);
        expressions = new RandomExpressions(random, false);
    }

    String table() {
        return TABLES.get(random.nextInt(TABLES.size()));
    }

    /** Ids stay unique in each table. */
    String statement(String table) {
        String source = table();
        nextId += 10;
        return switch (random.nextInt(8)) {
            case 0 ->
                "DELETE FROM %s t WHERE %s AND t.id %% 3 = %d".formatted(table, condition("t"), random.nextInt(3));
            case 1 ->
                "DELETE FROM %s t USING %s s WHERE s.k = t.k AND s.id %% 11 = t.id %% 13 AND %s"
                        .formatted(table, source, condition("t", "s"));
            case 2 -> "UPDATE %s t SET %s WHERE %s".formatted(table, assignments("t"), condition("t"));
            case 3 ->
                "UPDATE %s t SET %s FROM %s s WHERE s.id = t.id AND %s"
                        .formatted(table, assignments("t", "s"), source, condition("t", "s"));
            case 4 ->
                "UPDATE %s t SET %s WHERE %sEXISTS (SELECT 1 FROM %s s WHERE s.i = t.k AND %s)"
                        .formatted(table, assignments("t"), random.nextBoolean() ? "NOT " : "", source, condition("s"));
            case 5 -> "UPDATE %s t SET %s FROM %s s WHERE s.k = t.k".formatted(table, assignments("t"), source);
            case 6 ->
                """
                MERGE INTO %s t USING %s s ON s.id = t.id WHEN MATCHED AND %s AND t.id %% 2 = 0 THEN DELETE
                WHEN MATCHED AND %s THEN UPDATE SET %s WHEN NOT MATCHED AND s.id %% 3 = 0 AND %s
                THEN INSERT VALUES (s.id, s.k, s.i, s.s, s.l, s.d, s.w, s.f, s.t, s.p, s.dt, s.ts)""".formatted(
                        table, source, condition("t", "s"), condition("t", "s"), assignments("t", "s"), condition("s"));
            default -> """
                INSERT INTO %s SELECT %d + row_number() OVER (ORDER BY id), k, i, s, l, d, w, f, t, p, dt, ts
                FROM %s ORDER BY id LIMIT 6""".formatted(table, nextId, source);
        };
    }

    private String condition(String... tables) {
        return "(" + expressions.of(Sort.B, List.of(tables), 2) + ")";
    }

    /** The values stay small, so that no query can overflow. */
    private String assignments(String... tables) {
        String other = tables[tables.length - 1];
        return switch (random.nextInt(4)) {
            case 0 -> "k = (t.k + %s.id) %% 8".formatted(other);
            case 1 -> "i = %s.s, p = %s".formatted(other, condition(tables));
            case 2 -> "t = left(%s, 4)".formatted(expressions.of(Sort.T, List.of(tables), 2));
            default -> "(l, d, ts) = (%1$s.i, %1$s.k, %1$s.dt)".formatted(other);
        };
    }
}
