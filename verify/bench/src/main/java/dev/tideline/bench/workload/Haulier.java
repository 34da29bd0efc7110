package dev.tideline.bench.workload;

import static dev.tideline.bench.workload.Draws.numbered;
import static dev.tideline.bench.workload.Generator.doubles;
import static dev.tideline.bench.workload.Generator.longs;
import static dev.tideline.bench.workload.Generator.oneOf;
import static dev.tideline.bench.workload.Generator.texts;

import java.time.LocalDate;
import java.util.List;

/** Two years of a haulier's trips, in the order of time, with NULLs, and with a few keys of each kind far busier than the rest. */
public final class Haulier {
    private static final long FIRST_SECOND = LocalDate.of(2025, 1, 1).toEpochDay() * 86_400;
    private static final long SECONDS = 730L * 86_400;
    private static final int TOWNS = 3000;
    private static final List<String> WORDS = List.of(
            "frozen", "steel", "boxed", "fish", "timber", "crème", "loose", "spare", "parts", "drums", "paper", "glass",
            "Käse");

    private final long rows;
    private final int clients;
    private final int trucks;
    private final Draws draws;

    private Haulier(long rows, long seed) {
        this.rows = rows;
        this.clients = (int) (rows / 5);
        this.trucks = (int) (rows / 60);
        this.draws = new Draws(seed);
    }

    /** With this many trips. */
    public static Workload workload(long rows, long seed) {
        Haulier data = new Haulier(rows, seed);
        return Workload.read("fleet", rows, List.of(data.trips(), data.clients(), data.trucks(), data.towns()));
    }

    private GeneratedTable trips() {
        return new GeneratedTable(
                "trips",
                rows,
                List.of(
                        longs(i -> 7_000_000_000L + 3 * i),
                        longs(i -> (FIRST_SECOND + i * SECONDS / rows + draws.below(i, 1, 7200)) * 1_000_000),
                        longs(this::truck),
                        texts(i -> "Driver " + Long.toString(truck(i) * 2_654_435_761L % 1_000_000_007, 36)),
                        longs(i -> draws.zipf(i, 3, TOWNS)),
                        longs(i -> draws.zipf(i, 4, TOWNS)),
                        longs(i -> client(i % 2 == 0 ? draws.zipf(i, 5, clients) : draws.below(i, 5, clients))),
                        texts(i -> cargo(draws.zipf(i, 6, 20_000_000))),
                        doubles(this::kilometres),
                        doubles(i -> Draws.round(kilometres(i) * (0.25 + draws.uniform(i, 8) / 5), 100))
                                .nullWhere(i -> draws.uniform(i, 9) < 0.15),
                        longs(i -> (long) (kilometres(i) * (90 + draws.below(i, 10, 120)))),
                        longs(i -> 1 + draws.zipf(i, 11, 33)),
                        longs(i -> draws.zipf(i, 12, 900)).nullWhere(i -> draws.uniform(i, 13) < 0.3),
                        oneOf(numbered("outcome-", 7), i -> draws.zipf(i, 14, 7))));
    }

    private GeneratedTable clients() {
        return new GeneratedTable(
                "clients",
                clients,
                List.of(
                        longs(Haulier::client),
                        texts(i -> "Company " + Long.toString(client(i), 36)),
                        oneOf(numbered("trade-", 40), i -> draws.zipf(i, 20, 40)),
                        longs(i -> draws.zipf(i, 21, TOWNS)),
                        longs(i -> FIRST_SECOND / 86_400 - draws.below(i, 22, 4000))));
    }

    private GeneratedTable trucks() {
        return new GeneratedTable(
                "trucks",
                trucks,
                List.of(
                        longs(i -> i),
                        oneOf(numbered("model-", 25), i -> draws.zipf(i, 30, 25)),
                        longs(i -> 2005 + draws.below(i, 31, 20)),
                        longs(i -> 2 + draws.below(i, 32, 4))));
    }

    private GeneratedTable towns() {
        return new GeneratedTable(
                "towns",
                TOWNS,
                List.of(
                        longs(i -> i),
                        texts(i -> "Town " + i),
                        oneOf(numbered("country-", 18), i -> draws.zipf(i, 40, 18))));
    }

    private long truck(long row) {
        return (long) (trucks * Math.pow(draws.uniform(row, 2), 2));
    }

    private double kilometres(long row) {
        return Draws.round(Math.min(4000, 20 * draws.pareto(row, 7, 0.8)), 10);
    }

    private static long client(long rank) {
        return 100_000_000 + rank * 1009;
    }

    private static String cargo(int rank) {
        StringBuilder text = new StringBuilder(WORDS.get(rank % WORDS.size()));
        for (int rest = rank / WORDS.size(); rest > 0; rest /= WORDS.size()) {
            text.append(' ').append(WORDS.get(rest % WORDS.size()));
        }
        return text.toString();
    }
}
