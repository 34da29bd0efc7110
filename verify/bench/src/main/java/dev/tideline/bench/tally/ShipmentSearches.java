package dev.tideline.bench.tally;

import static dev.tideline.bench.tally.Columns.nullable;
import static dev.tideline.bench.tally.Columns.timestamp;
import static dev.tideline.bench.tally.Shipments.CARRIERS;
import static dev.tideline.bench.tally.Shipments.CUSTOMERS;
import static dev.tideline.bench.tally.Shipments.DAMAGED;
import static dev.tideline.bench.tally.Shipments.DELIVERED;
import static dev.tideline.bench.tally.Shipments.DEPOTS;
import static dev.tideline.bench.tally.Shipments.HELD;
import static dev.tideline.bench.tally.Shipments.LOST;
import static dev.tideline.bench.tally.Shipments.STATUSES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The mix's filters, maxima, distinct values and chains over shipment_events. */
final class ShipmentSearches {
    private record Event(long shipment, long time, long depot, int status, double kilograms) {
        static Event at(Shipments rows, int row) {
            return new Event(
                    rows.shipment()[row],
                    rows.time()[row],
                    rows.depot()[row],
                    rows.status()[row],
                    rows.kilograms()[row]);
        }
    }

    private ShipmentSearches() {}

    /** @param worstShocks must be complete before the first row is added */
    static List<OnePassTally<Shipments>> all(BitSet lookedUp, byte[] worstShocks, List<String> goldNames) {
        return List.of(
                lost(),
                oneShipment(lookedUp),
                maximumByDepot(),
                distinctCustomers(),
                countDistinct(),
                shockToCustomer(worstShocks, goldNames),
                chainOfGroupings());
    }

    private static OnePassTally<Shipments> lost() {
        List<Event> lost = new ArrayList<>();
        return new OnePassTally<>(
                "filter_lost",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        if (rows.status()[row] == LOST) {
                            lost.add(Event.at(rows, row));
                        }
                    }
                },
                (parameters, out) -> {
                    int least = parameters.number();
                    lost.stream()
                            .filter(event -> event.kilograms > least)
                            .forEach(event -> out.row(event.shipment, timestamp(event.time), event.depot));
                });
    }

    private static OnePassTally<Shipments> oneShipment(BitSet lookedUp) {
        List<Event> found = new ArrayList<>();
        return new OnePassTally<>(
                "filter_one_shipment",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        if (lookedUp.get((int) rows.shipment()[row])) {
                            found.add(Event.at(rows, row));
                        }
                    }
                },
                (parameters, out) -> found.stream()
                        .filter(event -> event.shipment == parameters.number())
                        .forEach(event -> out.row(timestamp(event.time), event.depot, STATUSES.get(event.status))));
    }

    private static OnePassTally<Shipments> maximumByDepot() {
        Cube delays = Cube.ofMaxima(DEPOTS, CARRIERS);
        return new OnePassTally<>(
                "max_by_depot",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        delays.add(rows.depot()[row], rows.carrier()[row], rows.delay()[row]);
                    }
                },
                (parameters, out) -> {
                    for (int depot = 0; depot < DEPOTS; depot++) {
                        long worst = delays.at(depot, parameters.number());
                        if (worst != Cube.EMPTY) {
                            out.row(depot, nullable(worst));
                        }
                    }
                });
    }

    private static OnePassTally<Shipments> distinctCustomers() {
        long[] leastDepot = new long[CUSTOMERS];
        Arrays.fill(leastDepot, Long.MAX_VALUE);
        return new OnePassTally<>(
                "distinct_customers",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        if (rows.status()[row] == DAMAGED) {
                            int customer = (int) rows.customer()[row];
                            leastDepot[customer] = Math.min(leastDepot[customer], rows.depot()[row]);
                        }
                    }
                },
                (parameters, out) -> IntStream.range(0, CUSTOMERS)
                        .filter(customer -> leastDepot[customer] < parameters.number())
                        .forEach(out::row));
    }

    private static OnePassTally<Shipments> countDistinct() {
        Cube mostPieces = Cube.ofMaxima(CUSTOMERS, CARRIERS);
        return new OnePassTally<>(
                "count_distinct",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        if (rows.status()[row] == DELIVERED) {
                            mostPieces.add(rows.customer()[row], rows.carrier()[row], rows.pieces()[row]);
                        }
                    }
                },
                (parameters, out) -> {
                    int least = parameters.number();
                    for (int carrier = 0; carrier < CARRIERS; carrier++) {
                        int customers = 0;
                        for (int customer = 0; customer < CUSTOMERS; customer++) {
                            customers += mostPieces.at(customer, carrier) > least ? 1 : 0;
                        }
                        if (customers > 0) {
                            out.row("carrier-" + carrier, customers);
                        }
                    }
                });
    }

    private static OnePassTally<Shipments> shockToCustomer(byte[] byShipment, List<String> goldNames) {
        int[] byCustomer = new int[CUSTOMERS];
        return new OnePassTally<>(
                "chain_shock_to_customer",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        int shock = byShipment[(int) rows.shipment()[row]];
                        if (shock > 0) {
                            int customer = (int) rows.customer()[row];
                            byCustomer[customer] = Math.max(byCustomer[customer], shock);
                        }
                    }
                },
                (parameters, out) -> IntStream.range(0, CUSTOMERS)
                        .filter(customer ->
                                goldNames.get(customer) != null && byCustomer[customer] > parameters.number())
                        .mapToObj(goldNames::get)
                        .distinct()
                        .forEach(out::row));
    }

    private static OnePassTally<Shipments> chainOfGroupings() {
        Cube delays = Cube.ofMaxima(CARRIERS, 201);
        return new OnePassTally<>(
                "chain_of_groupings",
                rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                        if (rows.status()[row] == HELD) {
                            delays.add(rows.carrier()[row], rows.pieces()[row], rows.delay()[row]);
                        }
                    }
                },
                (parameters, out) -> {
                    for (int carrier = 0; carrier < CARRIERS; carrier++) {
                        long worst = delays.above(carrier, parameters.number());
                        if (worst != Cube.EMPTY) {
                            out.row("carrier-" + carrier, nullable(worst));
                        }
                    }
                });
    }
}
