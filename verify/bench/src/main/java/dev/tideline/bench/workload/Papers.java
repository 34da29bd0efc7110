package dev.tideline.bench.workload;

import static dev.tideline.bench.workload.Generator.longs;
import static dev.tideline.bench.workload.Generator.texts;

import java.util.List;

/**
 * A made-up index of research, for joins of many tables. Papers and people are ranked by fame. The famous have far more
 * rows in every table that refers to them, and differ in their years, kinds, topics and names, so no two filters are independent.
 */
public final class Papers {
    private static final int TOPICS = 50_000;
    private static final int FUNDERS = 80_000;
    private static final int FACT_TYPES = 60;
    private static final int ROLES = 12;
    private static final int KINDS = 7;
    /** A prime, so that an id says nothing of its rank. */
    private static final long STRIDE = 1_000_000_007;

    private static final List<String> SYLLABLES = List.of(
            "an", "ber", "cor", "dal", "el", "fin", "gor", "hal", "is", "jun", "kel", "lor", "mar", "nov", "ost",
            "pel");

    private final long rows;
    private final long papers;
    private final long people;
    private final Draws draws;

    private Papers(long rows, long seed) {
        this.rows = rows;
        this.papers = rows / 8;
        this.people = rows / 6;
        this.draws = new Draws(seed);
    }

    /** With this many authorships. */
    public static Workload workload(long rows, long seed) {
        return Workload.read("papers", rows, new Papers(rows, seed).tables());
    }

    private List<GeneratedTable> tables() {
        return List.of(
                table(
                        "authorships",
                        rows,
                        paper(1),
                        longs(i -> id(author(i), people)),
                        longs(i -> author(i) % 3 == 0 ? 1 : draws.zipf(i, 3, ROLES)),
                        texts(i -> "(" + word(draws.zipf(i, 4, 4000)) + ")").nullWhere(i -> draws.uniform(i, 5) < 0.6)),
                table(
                        "paper_facts",
                        rows / 2,
                        paper(10),
                        longs(i -> draws.zipf(i, 11, FACT_TYPES)),
                        texts(i -> word(draws.zipf(i, 11, FACT_TYPES)) + ": " + word(byFame(i, 10, 12, 20_000)))),
                table("paper_topics", rows / 4, paper(20), longs(i -> byFame(i, 20, 21, TOPICS))),
                table(
                        "fundings",
                        rows / 8,
                        paper(30),
                        longs(i -> byFame(i, 30, 31, FUNDERS)),
                        longs(i -> draws.zipf(i, 32, KINDS)),
                        texts(i -> "(" + year(rank(i, 30, papers)) + ") " + country(byFame(i, 30, 31, FUNDERS)))),
                table("citations", rows / 16, paper(40), paper(41), longs(i -> draws.zipf(i, 42, KINDS))),
                table(
                        "papers",
                        papers,
                        longs(i -> id(i, papers)),
                        texts(i -> word(draws.zipf(i, 50, (int) Math.min(60_000, 20 + i))) + " of " + word(i)),
                        longs(i -> i < papers / 20 ? 0 : draws.zipf(i, 51, KINDS)),
                        longs(this::year)),
                table(
                        "people",
                        people,
                        longs(i -> id(i, people)),
                        texts(this::name),
                        texts(i -> i % 3 == 0 ? "f" : "m").nullWhere(i -> draws.uniform(i, 60) < (double) i / people)),
                table(
                        "aliases",
                        rows / 24,
                        longs(i -> id(rank(i, 70, people), people)),
                        texts(i -> name(rank(i, 70, people)) + " " + word(i % 200))),
                table(
                        "person_facts",
                        rows / 8,
                        longs(i -> id(rank(i, 80, people), people)),
                        longs(i -> FACT_TYPES - 1L - draws.zipf(i, 81, 20)),
                        texts(i -> word(draws.zipf(i, 82, 100_000)))),
                table("funders", FUNDERS, longs(i -> i), texts(i -> word(i) + " trust"), texts(this::country)),
                names("topics", TOPICS),
                names("fact_types", FACT_TYPES),
                names("roles", ROLES),
                names("kinds", KINDS));
    }

    private static GeneratedTable table(String name, long rows, Generator... columns) {
        return new GeneratedTable(name, rows, List.of(columns));
    }

    private static GeneratedTable names(String table, long rows) {
        return table(table, rows, longs(i -> i), texts(Papers::word));
    }

    private Generator paper(int salt) {
        return longs(i -> id(rank(i, salt, papers), papers));
    }

    /** Half of a paper's authors are about as famous as it is. */
    private long author(long row) {
        return row % 2 == 0 ? rank(row, 2, people) : (rank(row, 1, papers) + draws.below(row, 2, 500)) % people;
    }

    /** The more famous a row's paper, the fewer values it chooses from. */
    private int byFame(long row, int paperSalt, int salt, int values) {
        return draws.zipf(row, salt, (int) Math.min(values, 50 + rank(row, paperSalt, papers)));
    }

    private long rank(long row, int salt, long count) {
        return (long) (count * Math.pow(draws.uniform(row, salt), 1.5));
    }

    private static long id(long rank, long count) {
        return rank * STRIDE % count;
    }

    private long year(long rank) {
        return 2026L - draws.below(rank, 52, 15 + 85.0 * rank / papers);
    }

    private String name(long rank) {
        return word(draws.zipf(rank, 61, 60_000)) + ", " + word(rank % 3 + 3L * draws.zipf(rank, 62, 1000));
    }

    private String country(long funder) {
        return "[" + word(draws.zipf(funder, 90, (int) Math.min(200, 3 + funder))) + "]";
    }

    /** A syllable for each hexadecimal digit. */
    private static String word(long number) {
        return (number < 16 ? "" : word(number / 16)) + SYLLABLES.get((int) (number % 16));
    }
}
