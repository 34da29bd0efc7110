package dev.tideline.bench.tally;

import static dev.tideline.bench.tally.Shipments.CARRIERS;
import static dev.tideline.bench.tally.Shipments.CUSTOMERS;
import static dev.tideline.bench.tally.Shipments.DELIVERED;
import static dev.tideline.bench.tally.Shipments.DEPOTS;
import static dev.tideline.bench.tally.Shipments.HELD;
import static dev.tideline.bench.tally.Shipments.STATUSES;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The mix's sums over shipment_events. */
final class ShipmentSums {
    private ShipmentSums() {}

    static List<OnePassTally<Shipments>> all(int[] regionOfDepot) {
        return List.of(byCarrier(), byDay(), topCustomers(), busyDepots(), byRegion(regionOfDepot), everyColumn());
    }

    private static OnePassTally<Shipments> byCarrier() {
        Cube cents = Cube.ofSums(CARRIERS, 201);
        Cube events = Cube.ofSums(CARRIERS, 201);
        return new OnePassTally<>(
                "sum_by_carrier",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        cents.add(rows.carrier()[row], rows.pieces()[row], rows.cents()[row]);
                        events.add(rows.carrier()[row], rows.pieces()[row], 1);
                    }
                },
                (parameters, out) -> {
                    for (int carrier = 0; carrier < CARRIERS; carrier++) {
                        long count = events.above(carrier, parameters.number());
                        if (count != Cube.EMPTY) {
                            out.row("carrier-" + carrier, money(cents.above(carrier, parameters.number())), count);
                        }
                    }
                });
    }

    private static OnePassTally<Shipments> byDay() {
        long firstDay = LocalDate.of(2026, 1, 1).toEpochDay();
        Cube pieces = Cube.ofSums(90, 5001);
        return new OnePassTally<>(
                "sum_by_day",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        pieces.add(
                                rows.time()[row] / SensorTallies.DAY_MICROS - firstDay,
                                rows.depot()[row],
                                rows.pieces()[row]);
                    }
                },
                (parameters, out) -> {
                    for (int day = 0; day < pieces.groups(); day++) {
                        long sum = pieces.below(day, parameters.number());
                        if (sum != Cube.EMPTY) {
                            out.row(LocalDate.ofEpochDay(firstDay + day), sum);
                        }
                    }
                });
    }

    private static OnePassTally<Shipments> topCustomers() {
        Cube cents = Cube.ofSums(CUSTOMERS, 201);
        return new OnePassTally<>(
                "top_customers",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        cents.add(rows.customer()[row], rows.pieces()[row], rows.cents()[row]);
                    }
                },
                (parameters, out) -> {
                    long[] revenue = IntStream.range(0, CUSTOMERS)
                            .mapToLong(customer -> cents.below(customer, parameters.number()))
                            .toArray();
                    IntStream.range(0, CUSTOMERS)
                            .filter(customer -> revenue[customer] != Cube.EMPTY)
                            .boxed()
                            .sorted(Comparator.comparingLong((Integer customer) -> -revenue[customer])
                                    .thenComparingInt(customer -> customer))
                            .limit(20)
                            .forEach(customer -> out.row(customer, money(revenue[customer])));
                });
    }

    private static OnePassTally<Shipments> busyDepots() {
        long[] held = new long[DEPOTS];
        return new OnePassTally<>(
                "busy_depots",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        if (rows.status()[row] == HELD) {
                            held[(int) rows.depot()[row]]++;
                        }
                    }
                },
                (parameters, out) -> IntStream.range(0, DEPOTS)
                        .filter(depot -> held[depot] > parameters.number())
                        .forEach(out::row));
    }

    private static OnePassTally<Shipments> byRegion(int[] regionOfDepot) {
        int regions = 24;
        DoubleCube kilograms = new DoubleCube(regions, 201);
        return new OnePassTally<>(
                "sum_by_region",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        if (rows.status()[row] == DELIVERED) {
                            kilograms.add(
                                    regionOfDepot[(int) rows.depot()[row]], rows.pieces()[row], rows.kilograms()[row]);
                        }
                    }
                },
                (parameters, out) -> {
                    for (int region = 0; region < regions; region++) {
                        if (kilograms.countAbove(region, parameters.number()) != Cube.EMPTY) {
                            out.row("region-" + region, kilograms.quotientAbove(region, parameters.number(), 1));
                        }
                    }
                });
    }

    /** Not in the mix: see {@link ExpectedAnswers#EVERY_COLUMN}. */
    private static OnePassTally<Shipments> everyColumn() {
        int groups = CARRIERS * STATUSES.size();
        Cube sums = Cube.ofSums(groups, 6);
        Cube maxima = Cube.ofMaxima(groups, 2);
        return new OnePassTally<>(
                ExpectedAnswers.EVERY_COLUMN.name(),
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        int group = rows.status()[row] * CARRIERS + rows.carrier()[row];
                        sums.add(group, 0, rows.shipment()[row]);
                        sums.add(group, 1, rows.customer()[row]);
                        sums.add(group, 2, rows.depot()[row]);
                        sums.add(group, 3, rows.pieces()[row]);
                        sums.add(group, 4, rows.cents()[row]);
                        sums.add(
                                group,
                                5,
                                Double.isNaN(rows.kilograms()[row]) ? 0 : rows.kilograms()[row] > 100 ? 1 : 0);
                        maxima.add(group, 0, rows.time()[row]);
                        maxima.add(group, 1, rows.delay()[row]);
                    }
                },
                (_, out) -> {
                    for (int group = 0; group < groups; group++) {
                        if (sums.at(group, 0) != Cube.EMPTY) {
                            out.row(
                                    STATUSES.get(group / CARRIERS),
                                    "carrier-" + group % CARRIERS,
                                    sums.at(group, 0),
                                    sums.at(group, 1),
                                    sums.at(group, 2),
                                    sums.at(group, 3),
                                    money(sums.at(group, 4)),
                                    sums.at(group, 5),
                                    Columns.timestamp(maxima.at(group, 0)),
                                    Columns.nullable(maxima.at(group, 1)));
                        }
                    }
                });
    }

    private static String money(long cents) {
        return BigDecimal.valueOf(cents, 2).toPlainString();
    }
}
