package dev.tideline.bench.oracle;

import static dev.tideline.bench.oracle.Field.CARRIER;
import static dev.tideline.bench.oracle.Field.CHARGE;
import static dev.tideline.bench.oracle.Field.CUSTOMER;
import static dev.tideline.bench.oracle.Field.DAY;
import static dev.tideline.bench.oracle.Field.DELAY;
import static dev.tideline.bench.oracle.Field.DEPOT;
import static dev.tideline.bench.oracle.Field.PIECES;
import static dev.tideline.bench.oracle.Field.REGION;
import static dev.tideline.bench.oracle.Field.SHIPMENT;
import static dev.tideline.bench.oracle.Field.STATUS;
import static dev.tideline.bench.oracle.Field.TIER;
import static dev.tideline.bench.oracle.Field.TIME;
import static dev.tideline.bench.oracle.Field.WEIGHT;

import dev.tideline.bench.workload.Freight;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws a query of a given kind over given dates: its form, keys, measures, joins and conditions. */
record QueryShapes(DayData data, RandomGenerator random, List<Range> dates) {
    private static final List<Field> FEW_VALUES = List.of(CARRIER, DAY, STATUS, REGION, TIER);
    private static final List<Field> MANY_VALUES = List.of(CUSTOMER, DEPOT);
    private static final List<Measure> TOTALS =
            List.of(Measure.COUNT, Measure.sum(CHARGE), Measure.sum(PIECES), Measure.sum(DELAY));
    private static final List<Measure> EXTREMES = List.of(
            Measure.max(DELAY), Measure.max(WEIGHT), Measure.max(CHARGE), Measure.min(CHARGE), Measure.max(TIME));

    Query draw(Kind kind) {
        return switch (kind) {
            case FILTER -> filter();
            case SUM -> sum();
            case MAXIMUM -> maximum();
            case DISTINCT -> distinct();
            case REACHABILITY ->
                Query.reach(data, random.nextInt(Freight.DEPOTS), random.nextInt(150, 400), random.nextInt(3) > 0);
            case CHAINED -> chained();
        };
    }

    private Query filter() {
        List<Range> rare = switch (random.nextInt(3)) {
            case 0 -> where(status("lost"), Range.atLeast(WEIGHT, random.nextLong(10_000, 150_000)));
            case 1 -> where(Range.atLeast(DELAY, random.nextLong(1500, 6000)), broad());
            default -> where(Range.below(CHARGE, -random.nextLong(480_000, 498_000)), broad());
        };
        List<Field> details = some(List.of(TIME, CUSTOMER, CARRIER, DEPOT, WEIGHT, CHARGE, DELAY, REGION), 4);
        return Query.rows(
                rare, Stream.concat(Stream.of(SHIPMENT), details.stream()).toList());
    }

    private Query sum() {
        return switch (random.nextInt(4)) {
            case 0 -> Query.top(where(broad()), any(MANY_VALUES), any(TOTALS), random.nextInt(5, 100));
            case 1 ->
                Query.keysAbove(
                        where(status("held"), broad()), any(MANY_VALUES), Measure.COUNT, random.nextLong(5, 100));
            default -> Query.grouped(where(broad()), some(FEW_VALUES, 2), some(TOTALS, 3));
        };
    }

    private Query maximum() {
        return switch (random.nextInt(4)) {
            case 0 ->
                Query.grouped(
                        where(carrier(), Range.below(DEPOT, random.nextLong(500, 10_000))),
                        List.of(DEPOT),
                        some(EXTREMES, 2));
            case 1 -> Query.keysAbove(where(broad()), any(MANY_VALUES), Measure.max(DELAY), random.nextLong(500, 3000));
            case 2 ->
                Query.keysAbove(where(trouble(), broad()), SHIPMENT, Measure.max(DELAY), random.nextLong(100, 500));
            default -> Query.grouped(where(broad()), some(FEW_VALUES, 2), some(EXTREMES, 2));
        };
    }

    private Query distinct() {
        return switch (random.nextInt(3)) {
            case 0 -> Query.distinct(where(status("damaged"), broad()), List.of(any(MANY_VALUES)));
            case 1 -> Query.distinct(where(status("lost"), broad()), List.of(any(FEW_VALUES), any(MANY_VALUES)));
            default -> Query.countDistinct(where(trouble(), broad()), any(FEW_VALUES), any(MANY_VALUES));
        };
    }

    private Query chained() {
        List<Range> conditions = where(trouble(), broad());
        return random.nextBoolean()
                ? Query.regrouped(
                        conditions, any(FEW_VALUES), any(MANY_VALUES), any(random.nextBoolean() ? TOTALS : EXTREMES))
                : Query.amongDelayed(
                        conditions,
                        any(FEW_VALUES),
                        any(TOTALS),
                        any(List.of(CUSTOMER, DEPOT, SHIPMENT)),
                        random.nextLong(30, 500));
    }

    /** A condition that between a fiftieth and four fifths of the events meet. */
    private Range broad() {
        return switch (random.nextInt(6)) {
            case 0 -> Range.atLeast(PIECES, random.nextLong(3, 100));
            case 1 -> Range.below(DEPOT, random.nextLong(20, 5000));
            case 2 -> Range.atLeast(WEIGHT, random.nextLong(100, 50_000));
            case 3 -> Range.below(CHARGE, random.nextLong(200, 50_000));
            case 4 -> Range.atLeast(DELAY, random.nextLong(-8, 20));
            default -> carrier();
        };
    }

    private Range carrier() {
        return Range.equal(CARRIER, random.nextInt(1 + random.nextInt(12)));
    }

    private Range trouble() {
        return status(random.nextBoolean() ? "held" : "damaged");
    }

    private static Range status(String name) {
        return Range.equal(STATUS, Freight.STATUSES.indexOf(name));
    }

    private List<Range> where(Range... conditions) {
        return Stream.concat(dates.stream(), Stream.of(conditions)).toList();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private <T> List<T> some(List<T> choices, int most) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, random);
        return List.copyOf(shuffled.subList(0, 1 + random.nextInt(most)));
    }
}
