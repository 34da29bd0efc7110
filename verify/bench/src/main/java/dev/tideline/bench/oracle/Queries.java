package dev.tideline.bench.oracle;

import dev.tideline.bench.workload.Freight;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** What analysts ask. Each query follows from the seed and a number, so a record of a run need not hold its text. */
public record Queries(DayData data, long seed) {
    private static final int PANELS = 400;
    private static final List<Kind> PANEL_KINDS =
            List.of(Kind.SUM, Kind.MAXIMUM, Kind.SUM, Kind.DISTINCT, Kind.SUM, Kind.FILTER, Kind.CHAINED);
    private static final List<Integer> PANEL_DAYS = List.of(7, 1, 30, 7, 14);

    /** Consecutive numbers take the kinds in turn. */
    public static Kind adHocKind(long number) {
        return Kind.values()[Math.floorMod(number, Kind.values().length)];
    }

    /** A new shape. A third read all days, a third the latest, and a third some days in the past. */
    public Query adHoc(long number) {
        RandomGenerator random = random(number);
        int days = random.nextInt(1, 60);
        List<Range> dates = switch (random.nextInt(3)) {
            case 0 -> List.of();
            case 1 -> List.of(dates(days, 0));
            default -> List.of(dates(days, random.nextInt(1, Freight.DAYS - days)));
        };
        return new QueryShapes(data, random, dates).draw(adHocKind(number));
    }

    /** One of a fixed set of panels, some far more popular than others. Half the time it runs up to now, and otherwise its dates are moved back. */
    public Query dashboard(long number) {
        RandomGenerator random = random(number);
        int panel = (int) (PANELS * Math.pow(random.nextDouble(), 2));
        Range dates = dates(
                PANEL_DAYS.get(panel % PANEL_DAYS.size()), random.nextBoolean() ? 0 : 1 + (int) skewed(random, 30));
        return new QueryShapes(data, random(~panel), List.of(dates)).draw(PANEL_KINDS.get(panel % PANEL_KINDS.size()));
    }

    /** One shipment's events. Half are of any shipment, and half crowd on those that are still under way. */
    public Query lookup(long number) {
        RandomGenerator random = random(number);
        long newest = Freight.newestShipment(data.settledRows());
        long shipment = random.nextBoolean() ? random.nextLong(newest + 1) : newest - skewed(random, newest);
        return Query.rows(
                List.of(Range.equal(Field.SHIPMENT, shipment)),
                List.of(Field.TIME, Field.DEPOT, Field.STATUS, Field.CHARGE));
    }

    /** Totals that every event counts in. */
    public static Query audit() {
        return Query.grouped(
                List.of(Range.atLeast(Field.PIECES, 0)),
                List.of(Field.CARRIER),
                List.of(Measure.COUNT, Measure.sum(Field.CHARGE), Measure.sum(Field.DEPOT)));
    }

    private static Range dates(int days, int daysAgo) {
        long end = Freight.FIRST_SECOND + (Freight.DAYS - daysAgo) * 86_400L;
        return new Range(Field.TIME, end - days * 86_400L, daysAgo == 0 ? Long.MAX_VALUE : end);
    }

    /** Below the bound, each about as likely as one over its rank. */
    private static long skewed(RandomGenerator random, long bound) {
        return (long) Math.pow(bound + 1.0, random.nextDouble()) - 1;
    }

    private RandomGenerator random(long number) {
        return new SplittableRandom(new SplittableRandom(seed).nextLong() ^ number);
    }
}
