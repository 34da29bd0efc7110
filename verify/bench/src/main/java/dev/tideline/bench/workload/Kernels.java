package dev.tideline.bench.workload;

import static dev.tideline.bench.workload.Generator.doubles;
import static dev.tideline.bench.workload.Generator.longs;
import static dev.tideline.bench.workload.Generator.texts;

import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;

/** Evenly spread facts, in which each key has ten rows, and a log of clicks with skewed texts of uneven length. */
public final class Kernels {
    private static final long FIRST_DAY = LocalDate.of(2026, 1, 1).toEpochDay();
    private static final List<String> WORDS = List.of(
            "cargo",
            "Freight",
            "harbour",
            "rail",
            "pallet",
            "Zürich",
            "customs",
            "rates",
            "tracking",
            "груз",
            "depot",
            "express",
            "container",
            "quote",
            "cold",
            "chain",
            "air",
            "sea",
            "road",
            "insurance",
            "parcel",
            "returns");

    private final long rows;
    private final Draws draws;

    private Kernels(long rows, long seed) {
        this.rows = rows;
        this.draws = new Draws(seed);
    }

    /** With this many facts, and half as many clicks. */
    public static Workload workload(long rows, long seed) {
        Kernels data = new Kernels(rows, seed);
        return Workload.read("kernels", rows, List.of(data.facts(), data.weights(), data.clicks()));
    }

    private GeneratedTable facts() {
        double keys = Math.floor((double) rows / 10);
        return new GeneratedTable(
                "facts",
                rows,
                List.of(
                        longs(i -> draws.below(i, 1, 1_000_000)),
                        longs(i -> draws.below(i, 2, 100)),
                        longs(i -> sparse(draws.below(i, 3, keys))),
                        longs(i -> draws.below(i, 4, keys)),
                        texts(i -> "key" + (100_000_000 + draws.below(i, 5, keys / 10))),
                        texts(i -> address(draws.below(i, 6, keys))),
                        longs(i -> draws.below(i, 7, 1_000_000)),
                        longs(i -> 1 + draws.below(i, 8, 30))));
    }

    private GeneratedTable weights() {
        return new GeneratedTable("weights", rows / 10, List.of(longs(this::sparse), longs(i -> i % 1000)));
    }

    private GeneratedTable clicks() {
        int many = (int) (rows / 4);
        return new GeneratedTable(
                "clicks",
                rows / 2,
                List.of(
                        longs(i -> sparse(draws.below(i - draws.below(i, 20, 40), 21, many / 2.0))),
                        longs(i -> draws.zipf(i, 22, 12)),
                        longs(i -> draws.zipf(i / 8, 23, 4000)),
                        longs(i -> FIRST_DAY + i * 60 / rows),
                        texts(i -> page(draws.zipf(i, 24, 40 * many))),
                        texts(i -> draws.uniform(i, 25) < 0.2 ? "" : page(draws.zipf(i, 26, 40 * many))),
                        texts(i -> draws.uniform(i, 27) < 0.7 ? "" : words(draws.zipf(i, 28, 40 * many), " ")),
                        texts(i -> words(draws.zipf(i, 24, 40 * many), " ") + " | " + words(i % 7, " ")),
                        longs(i -> 320 + 8L * draws.zipf(i, 29, 200)),
                        doubles(i -> Draws.round(draws.pareto(i, 30, 0.6), 1000))));
    }

    private long sparse(long key) {
        return draws.below(key, 10, 0x1p53) << 9 | (key & 511);
    }

    private String address(long key) {
        return "https://example.org/" + HexFormat.of().toHexDigits(sparse(key))
                + HexFormat.of().toHexDigits(sparse(~key)) + "/index";
    }

    private String page(long rank) {
        int host = draws.zipf(rank, 11, 3000);
        return (host % 3 == 0 ? "http://" : "https://www.") + "site" + host + (host % 5 == 0 ? ".shop" : "")
                + ".example/" + words(rank, "/") + "?id=" + rank;
    }

    private String words(long rank, String between) {
        StringBuilder text = new StringBuilder(WORDS.get((int) draws.below(rank, 12, WORDS.size())));
        for (long rest = rank; rest > 0; rest /= WORDS.size()) {
            text.append(between).append(WORDS.get((int) (rest % WORDS.size())));
        }
        return text.toString();
    }
}
