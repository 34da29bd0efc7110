package dev.tideline.bench.workload;

import static dev.tideline.bench.workload.Draws.numbered;
import static dev.tideline.bench.workload.Generator.doubles;
import static dev.tideline.bench.workload.Generator.longs;
import static dev.tideline.bench.workload.Generator.oneOf;
import static dev.tideline.bench.workload.Generator.texts;

import java.time.LocalDate;
import java.util.List;

/** A wide log of requests, stored by site and in visits of a few rows, and scans of parcels whose keys are evenly spread. */
public final class CustomerPortal {
    private static final long FIRST_DAY = LocalDate.of(2026, 3, 1).toEpochDay();
    private static final List<String> SYLLABLES = List.of(
            "ka", "mo", "ri", "ten", "ста", "lu", "vor", "ne", "shi", "da", "пол", "ex", "bri", "on", "ul", "fa", "go");

    private final long rows;
    private final Draws draws;

    private CustomerPortal(long rows, long seed) {
        this.rows = rows;
        this.draws = new Draws(seed);
    }

    /** With this many requests, scans and parcels. */
    public static Workload workload(long rows, long seed) {
        CustomerPortal data = new CustomerPortal(rows, seed);
        return Workload.read(
                "portal", rows, List.of(data.requests(), data.scans(), data.docks(), data.cages(), data.parcels()));
    }

    /** The same tables, with a query for each of many features. */
    public static Workload features(long rows, long seed) {
        return workload(rows, seed).with(Workload.readTemplates("portal/features.sql"));
    }

    private GeneratedTable requests() {
        return new GeneratedTable(
                "requests",
                rows,
                List.of(
                        longs(i -> wide(i, 1)),
                        longs(i -> (day(i) * 86_400 + draws.below(visit(i), 3, 85_000) + draws.below(i, 4, 1400))
                                * 1_000_000),
                        longs(this::day),
                        longs(i -> (long) Math.pow(3000, (double) i / rows)),
                        longs(i -> 10 + draws.below(account(i), 5, 2e9)),
                        longs(i -> draws.zipf(account(i), 6, 5000)),
                        longs(i -> wide(account(i), 7)),
                        longs(i -> draws.uniform(i, 8) < 0.99 ? 0 : 1 + draws.zipf(i, 9, 20)),
                        longs(i -> 800 + 16L * draws.zipf(account(i), 10, 120)),
                        texts(i ->
                                draws.uniform(account(i), 11) < 0.94 ? "" : "model " + draws.zipf(account(i), 12, 150)),
                        longs(i -> isSearch(i) ? 1 + draws.zipf(i, 13, 60) : 0),
                        texts(i -> isSearch(i) ? words(popular(i, 14), " ") : ""),
                        texts(i -> url(popular(i, 16))),
                        texts(i -> draws.uniform(i, 18) < 0.2 ? "" : url(popular(visit(i), 19))),
                        texts(i -> words(popular(i, 16) / 3, " ") + " - " + words(popular(i, 16) % 5000, " ")),
                        longs(i -> wide(popular(i, 16), 21)),
                        longs(i -> draws.uniform(i, 22) < 0.07 ? 1 : 0),
                        longs(i -> draws.uniform(i, 23) < 0.08 ? 1 : 0),
                        longs(i -> draws.zipf(visit(i), 24, 10))));
    }

    private GeneratedTable scans() {
        return new GeneratedTable(
                "scans",
                rows,
                List.of(
                        oneOf(numbered("hub-", 100), i -> (int) draws.below(i, 30, 100)),
                        oneOf(numbered("lane-", 100), i -> (int) draws.below(i, 31, 100)),
                        texts(i -> label(draws.below(i, 32, rows / 100.0))),
                        longs(i -> draws.below(i, 33, 100)),
                        longs(i -> draws.below(i, 34, 100)),
                        longs(i -> draws.below(i, 35, rows / 100.0)),
                        longs(i -> 1 + draws.below(i, 36, 5)),
                        longs(i -> 1 + draws.below(i, 37, 15)),
                        measure(38),
                        longs(i -> i * 1_000_003 % rows)));
    }

    private GeneratedTable docks() {
        return new GeneratedTable(
                "docks", 100, List.of(longs(i -> i + 10), texts(i -> "dock " + words(i, "")), measure(40)));
    }

    private GeneratedTable cages() {
        return new GeneratedTable(
                "cages",
                rows / 100,
                List.of(
                        longs(i -> i + rows / 1000),
                        texts(i -> label(i + rows / 1000)),
                        oneOf(numbered("maker-", 30), i -> draws.zipf(i, 41, 30)),
                        measure(42)));
    }

    private GeneratedTable parcels() {
        return new GeneratedTable(
                "parcels",
                rows,
                List.of(
                        longs(i -> i * 7_000_003 % rows + rows / 10),
                        oneOf(numbered("service-", 12), i -> draws.zipf(i, 43, 12)),
                        measure(44),
                        longs(i -> draws.below(i, 45, 50_000))));
    }

    private Generator measure(int salt) {
        return doubles(i -> Draws.round(1 + 99 * draws.uniform(i, salt), 1e6));
    }

    private long visit(long row) {
        return (row + draws.below(row / 8, 25, 4)) / 4;
    }

    private long account(long row) {
        return draws.uniform(visit(row), 26) < 0.3 ? -draws.zipf(visit(row), 27, 100_000) : visit(row);
    }

    private long day(long row) {
        return FIRST_DAY + draws.below(visit(row), 2, 31);
    }

    private boolean isSearch(long row) {
        return draws.uniform(row, 28) < 0.14;
    }

    /** A few values are very common, and about a third are met only once. */
    private long popular(long row, int salt) {
        return draws.zipf(row, salt, 500_000_000);
    }

    private long wide(long key, int salt) {
        return (draws.below(key, salt, 0x1p53) << 10) | (key & 1023);
    }

    private static String label(long number) {
        return "L" + (10_000_000_000L + number);
    }

    private String url(long rank) {
        return "https://" + words(draws.zipf(rank, 17, 20_000), "") + ".example/" + words(rank, "/") + "?session="
                + wide(rank, 29);
    }

    private static String words(long rank, String between) {
        StringBuilder text = new StringBuilder(SYLLABLES.get((int) (rank % SYLLABLES.size())));
        for (long rest = rank / SYLLABLES.size(); rest > 0; rest /= SYLLABLES.size()) {
            text.append(between).append(SYLLABLES.get((int) (rest % SYLLABLES.size())));
        }
        return text.toString();
    }
}
