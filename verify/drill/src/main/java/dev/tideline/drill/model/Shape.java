package dev.tideline.drill.model;

import static dev.tideline.drill.model.Load.EVENTS;
import static dev.tideline.drill.model.Load.LINKS;
import static dev.tideline.drill.model.Load.NOTES;

import java.util.List;
import java.util.stream.Stream;

/** The queries that the drill asks. {@link Oracle} answers each of them without the engine. */
public enum Shape {
    /** A count and a checksum for each write, across tables. The answer spells out the snapshot that was read. */
    CENSUS("SELECT w, COUNT(*), SUM(amount * (n + 1) + a + b) FROM $table t GROUP BY w"),
    FILTER("SELECT w, n, b FROM $events e WHERE amount < $p", EVENTS),
    TOTALS(
            "SELECT a % 7, COUNT(*), SUM(amount), MAX(b) FROM (SELECT * FROM $events e UNION ALL SELECT * FROM $notes o) u"
                    + " GROUP BY a % 7",
            EVENTS, NOTES),
    DOUBLE_SUM("SELECT SUM(CAST(amount AS DOUBLE PRECISION) / 7) FROM $events e", EVENTS),
    /** Terms near the limits of BIGINT, of both signs. The total sometimes fits one. */
    HUGE_SUM("SELECT CAST(SUM((amount - 1000) * 9000000000000000) AS BIGINT) FROM $events e WHERE n = 0", EVENTS),
    DISTINCT("SELECT DISTINCT b % 5000 FROM $events e WHERE amount < $p", EVENTS),
    COUNT_DISTINCT("SELECT n % 3, COUNT(DISTINCT b) FROM $events e GROUP BY n % 3", EVENTS),
    THRESHOLD("SELECT b % 1000 FROM $events e WHERE amount < $p GROUP BY b % 1000 HAVING COUNT(*) > 1", EVENTS),
    BY_PARTITION_KEY("SELECT a, SUM(amount) FROM $events e GROUP BY a", EVENTS),
    MANY_GROUPS("SELECT b, COUNT(*), SUM(amount) FROM $events e GROUP BY b", EVENTS),
    TOP_GROUPS("SELECT b, SUM(amount) AS total FROM $events e GROUP BY b ORDER BY total DESC, b LIMIT 20", EVENTS),
    /** Its answer rightly repeats rows, so dropping a repeat is as wrong as adding one. */
    JOIN("SELECT e.a, l.a % 2 FROM $events e JOIN $links l ON l.b = e.a WHERE e.amount < $p", EVENTS, LINKS),
    LARGE_JOIN("SELECT COUNT(*), SUM(x.amount) FROM $events x JOIN $events y ON x.b = y.b", EVENTS),
    NOT_IN("SELECT DISTINCT a FROM $events e WHERE a NOT IN (SELECT b FROM $links l)", EVENTS, LINKS),
    REACH(
            "WITH RECURSIVE reach(place) AS (SELECT $p UNION SELECT l.b FROM reach r JOIN $links l ON l.a = r.place)"
                    + " SELECT place FROM reach",
            LINKS),
    TEXT_GROUPS("SELECT tag, COUNT(*), SUM(amount) FROM $events e GROUP BY tag", EVENTS),
    TEXT_JOIN(
            "SELECT e.tag, l.w, l.n FROM $events e JOIN $links l ON l.tag = e.tag WHERE e.amount < $p", EVENTS, LINKS),
    /** Both sides are partitioned by the key, so each partition joins its own rows. */
    PARTITION_JOIN(
            "SELECT x.a, COUNT(*), SUM(y.amount) FROM $events x JOIN $events y ON x.a = y.a WHERE x.amount < $p"
                    + " GROUP BY x.a",
            EVENTS),
    PARTITION_WINDOW("SELECT w, n, SUM(amount) OVER (PARTITION BY a ORDER BY w, n) FROM $events e", EVENTS),
    GLOBAL_WINDOW(
            "SELECT w, n, RANK() OVER (PARTITION BY b % 5 ORDER BY amount) FROM $events e WHERE amount < $p", EVENTS),
    VIEW("SELECT a % 7, COUNT(*), SUM(amount), MAX(b) FROM $cargo c GROUP BY a % 7", EVENTS, NOTES),
    FRESH_VIEW("SELECT k, SUM(c), SUM(s), MAX(m) FROM $totals t GROUP BY k", EVENTS, NOTES),
    SORTED("SELECT w, n FROM $events e WHERE amount < $p ORDER BY tag, w, n", EVENTS),
    /** With the base writes, its keys are more than a gateway sorts in memory. */
    SPILLED_SORT("SELECT w, n FROM $events e ORDER BY tag || repeat(' ', 600), w, n", EVENTS),
    SPILLED_SHUFFLE(Roads.SHUFFLE),
    SHUFFLED_JOIN("SELECT COUNT(*), SUM(y.b) FROM roads x JOIN roads y ON y.a = x.b"),
    SPREAD_REACH("WITH RECURSIVE reach(place) AS (SELECT CAST($p AS BIGINT)"
            + " UNION SELECT l.b FROM reach r JOIN roads l ON l.a = r.place) SELECT place FROM reach"),
    /** Its four million pairs outgrow the gateway, which starts over with rounds once some have left. */
    REACH_IN_ROUNDS("WITH RECURSIVE reach(origin, place) AS (SELECT b, b FROM roads WHERE a = 0"
            + " UNION SELECT origin, l.b FROM reach r JOIN roads l ON l.a = r.place)"
            + " SELECT origin, place FROM reach WHERE place % 401 = $p");

    /** Each takes much of a node's memory, so one client asks them in turn, and only if it is told to. */
    public static final List<Shape> HEAVY =
            List.of(SPILLED_SORT, SPILLED_SHUFFLE, SHUFFLED_JOIN, SPREAD_REACH, REACH_IN_ROUNDS);

    public static final List<Shape> ORDINARY = Stream.of(values())
            .filter(shape -> shape != CENSUS && shape != FRESH_VIEW && !HEAVY.contains(shape))
            .toList();

    /** No later write can make one of their rows false. */
    public static final List<Shape> SUBSCRIBABLE = List.of(FILTER, DISTINCT, THRESHOLD, JOIN, TEXT_JOIN, REACH);

    private final String template;
    private final List<String> tables;

    Shape(String template, String... tables) {
        this.template = template;
        this.tables = List.of(tables);
    }

    String template() {
        return template;
    }

    List<String> tables() {
        return tables;
    }

    /** A row from the wire, in the oracle's form. Where order matters, that includes its position. */
    public String line(int position, String[] values) {
        if (this == SORTED || this == SPILLED_SORT) {
            return position + "|" + String.join("|", values);
        }
        return this == DOUBLE_SUM && values[0] != null
                ? Double.valueOf(values[0]).toString()
                : String.join("|", values);
    }
}
