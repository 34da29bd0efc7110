package dev.tideline.bench.workload;

import static dev.tideline.bench.workload.Draws.numbered;
import static dev.tideline.bench.workload.Draws.round;
import static dev.tideline.bench.workload.Generator.doubles;
import static dev.tideline.bench.workload.Generator.longs;
import static dev.tideline.bench.workload.Generator.oneOf;
import static dev.tideline.bench.workload.Generator.texts;

import java.time.LocalDate;
import java.util.List;

/**
 * Harrowgate Freight's data. Events arrive in time order over 90 days. Customers, depots and carriers
 * are heavily skewed, and ten sensors make a fifth of all readings.
 */
public final class Freight {
    public static final int DAYS = 90;
    public static final int DEPOTS = 50_000;
    public static final int CUSTOMERS = 200_000;
    public static final long FIRST_SECOND = LocalDate.of(2026, 1, 1).toEpochDay() * 86_400;
    private static final List<String> CARRIERS = numbered("carrier-", 40);
    public static final List<String> TIERS = List.of("gold", "silver", "standard");
    public static final List<String> STATUSES =
            List.of("lost", "damaged", "held", "delivered", "picked_up", "in_transit");
    private static final double[] STATUS_SHARES = {0.0002, 0.004, 0.03, 0.15, 0.28};
    private static final double[] TIER_SHARES = {0.02, 0.2};

    private final long rows;
    private final long readings;
    private final Draws draws;

    private Freight(long rows, long readings, long seed) {
        this.rows = rows;
        this.readings = readings;
        this.draws = new Draws(seed);
    }

    /** With this many rows in each of the two event tables. */
    public static Workload workload(long rows, long seed) {
        return workload(rows, rows, seed);
    }

    /** The readings cover the same days and shipments as the events, however many there are of each. */
    static Workload workload(long events, long readings, long seed) {
        return new Freight(events, readings, seed).workload();
    }

    /** Statements that delete about this share of both event tables, evenly from every segment. */
    public static List<String> scatteredDeletes(int percent) {
        return List.of(
                "DELETE FROM shipment_events WHERE (shipment_id + depot_id) % 100 < " + percent,
                "DELETE FROM sensor_events WHERE (shipment_id + sensor_id) % 100 < " + percent);
    }

    /** The rows of shipment_events, which go on past the last that {@link #workload} has, into the next day. */
    public static NumberedRows endlessEvents(long rows, long seed) {
        return (NumberedRows) workload(rows, seed).table("shipment_events").slices();
    }

    /** The shipment that has had half of its events when so many rows end. */
    public static long newestShipment(long rows) {
        return rows / 8 + rows / 480;
    }

    private Workload workload() {
        return Workload.read(
                "freight", rows, List.of(shipmentEvents(), sensorEvents(), routeLegs(), depots(), customers()));
    }

    private GeneratedTable shipmentEvents() {
        return new GeneratedTable(
                "shipment_events",
                rows,
                List.of(
                        longs(i -> shipment(i, 0)),
                        longs(i -> i < rows ? moment(i) : arrivalMoment(i)),
                        longs(i -> draws.zipf(shipment(i, 0), 1, CUSTOMERS)),
                        oneOf(CARRIERS, i -> draws.zipf(shipment(i, 0), 2, CARRIERS.size())),
                        longs(i -> draws.zipf(i, 3, DEPOTS)),
                        oneOf(STATUSES, i -> band(draws.uniform(i, 4), STATUS_SHARES)),
                        longs(i -> 1 + draws.zipf(shipment(i, 0), 5, 200)),
                        doubles(i -> round(Math.pow(20_000, draws.uniform(shipment(i, 0), 7)), 10))
                                .nullWhere(i -> draws.uniform(i, 6) < 0.01),
                        longs(i -> (draws.uniform(i, 8) < 0.02 ? -1 : 1)
                                * Math.round(100 * Math.pow(5000, draws.uniform(i, 9)))),
                        longs(i -> (long) (5 * draws.pareto(i, 11, 0.6)) - 15)
                                .nullWhere(i -> draws.uniform(i, 10) < 0.2)));
    }

    private GeneratedTable sensorEvents() {
        return new GeneratedTable(
                "sensor_events",
                readings,
                List.of(
                        longs(this::sensor),
                        longs(i -> moment(eventBeside(i))),
                        longs(i -> shipment(eventBeside(i), 21)),
                        oneOf(numbered("v", 12), i -> draws.zipf(sensor(i), 22, 12)),
                        doubles(i -> round(-25 + 40 * draws.uniform(sensor(i), 24) + draws.pareto(i, 25, 0.3), 100))
                                .nullWhere(i -> draws.uniform(i, 23) < 0.005),
                        doubles(i -> round(0.05 * draws.pareto(i, 26, 0.4), 1000)),
                        longs(i -> draws.below(i, 27, 101))));
    }

    /** Mostly short hops between neighbours and a few legs to hubs: cyclic, and dozens of hops deep. */
    private GeneratedTable routeLegs() {
        return new GeneratedTable(
                "route_legs",
                DEPOTS * 12,
                List.of(
                        longs(i -> draws.below(i, 30, DEPOTS)),
                        longs(i -> draws.uniform(i, 31) < 0.01
                                ? draws.zipf(i, 32, DEPOTS)
                                : (draws.below(i, 30, DEPOTS) + DEPOTS - 300 + draws.below(i, 33, 601)) % DEPOTS),
                        oneOf(CARRIERS, i -> draws.zipf(i, 34, CARRIERS.size())),
                        longs(i -> 20 + draws.below(i, 35, 600)),
                        longs(i -> draws.uniform(i, 36) < 0.9 ? 1 : 0)));
    }

    private GeneratedTable depots() {
        return new GeneratedTable(
                "depots",
                DEPOTS,
                List.of(longs(i -> i), texts(i -> "depot-" + i), texts(i -> "region-" + i * 24 / DEPOTS)));
    }

    private GeneratedTable customers() {
        return new GeneratedTable(
                "customers",
                CUSTOMERS,
                List.of(
                        longs(i -> i),
                        texts(i -> "customer-" + i),
                        oneOf(TIERS, i -> band(draws.uniform(i, 40), TIER_SHARES))));
    }

    private long shipment(long row, int salt) {
        return row / 8 + draws.below(row, salt, rows / 240.0);
    }

    private long eventBeside(long reading) {
        return readings == rows ? reading : reading * rows / readings;
    }

    private long sensor(long row) {
        return draws.uniform(row, 18) < 0.2 ? draws.below(row, 19, 10) : 10 + draws.below(row, 20, 500_000);
    }

    private long moment(long row) {
        return (FIRST_SECOND + (long) (row * 7_776_000.0 / rows)) * 1_000_000;
    }

    /** Events go on at 20,000 a second, and one in fifty is reported up to a week late. */
    private long arrivalMoment(long row) {
        long lateSeconds = draws.uniform(row, 12) < 0.02 ? draws.below(row, 13, 7 * 86_400) : 0;
        return (FIRST_SECOND + DAYS * 86_400L + (row - rows) / 20_000 - lateSeconds) * 1_000_000;
    }

    private static int band(double draw, double[] upperBounds) {
        int band = 0;
        while (band < upperBounds.length && draw >= upperBounds[band]) {
            band++;
        }
        return band;
    }
}
