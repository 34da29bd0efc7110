package dev.tideline.drill.model;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The rows of one write. They follow from its number, so a history need not hold them. */
public record Load(int id, String table, int size) {
    /** Hashed on {@code a}. Its {@code b} has so many values that grouping by it needs a shuffle. */
    public static final String EVENTS = "events";

    /** Edges from {@code a} to {@code b}. */
    public static final String LINKS = "links";

    /** Spread with no key. */
    public static final String NOTES = "notes";

    public static final List<String> TABLES = List.of(EVENTS, LINKS, NOTES);

    /** It stands for two tables at once. */
    public static final String VIEW = "CREATE VIEW cargo AS SELECT * FROM events UNION ALL SELECT * FROM notes";

    public static final String FRESH_VIEW =
            "CREATE MATERIALIZED VIEW totals (w, k, c, s, m) AS SELECT w, a % 7, COUNT(*), SUM(amount), MAX(b) FROM cargo GROUP BY 1, 2";

    /** Saved before the first fault. */
    public static final List<Load> BASE = List.of(new Load(0, EVENTS, 120_000), new Load(1, LINKS, 6_000));

    static final int KEYS = 2_000;
    static final int AMOUNTS = 2_000;
    private static final int WIDE_KEYS = 100_000;

    public List<Row> rows() {
        SplittableRandom random = new SplittableRandom(id);
        int bound = table.equals(LINKS) ? KEYS : WIDE_KEYS;
        return IntStream.range(0, size)
                .mapToObj(n -> new Row(id, n, random.nextInt(KEYS), random.nextInt(bound), random.nextInt(AMOUNTS)))
                .toList();
    }
}
