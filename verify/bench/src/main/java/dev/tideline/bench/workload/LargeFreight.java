package dev.tideline.bench.workload;

import static dev.tideline.bench.workload.Generator.longs;

import java.util.List;
import java.util.stream.Stream;

/**
 * Freight with large partitions. At scale 1 it has 400 million events, 200 million readings, 40 million invoices and a
 * graph of 100 million links.
 */
public record LargeFreight(double scale, long seed, int partitions) {
    /** What the queries of {@link #holdingState} keep for each event. */
    public static final int STATE_BYTES_PER_EVENT = 56;

    private static final int REGION = 10_000;

    public long events() {
        return Math.round(400e6 * scale);
    }

    public long readings() {
        return events() / 2;
    }

    /** All the tables, with the freight mix. */
    public Workload mix() {
        Workload freight = Freight.workload(events(), readings(), seed);
        return new Workload(
                events(),
                (freight.schema() + Workload.resource("large/schema.sql"))
                        .replace("PARTITIONS 800", "PARTITIONS " + partitions),
                Stream.concat(freight.tables().stream(), Stream.of(invoices(), links()))
                        .toList(),
                freight.templates());
    }

    public List<Template> heavy() {
        return read("large/heavy.sql", "{half of the readings}", readings() / 2);
    }

    /** A query for each kind of operator, over about this share of the events. */
    public List<Template> holdingState(double share) {
        long shipments = events() / 8 + events() / 240;
        return read("large/state.sql", "{shipments}", (long) Math.ceil(share * shipments));
    }

    /** The tables that the queries by the partition key read, and those queries, with a suffix on each table's name. */
    public Workload byPartitionKey(String suffix) {
        String names = "\\b(shipment_events|sensor_events|invoices)\\b";
        Workload all = mix();
        List<GeneratedTable> tables = all.tables().stream()
                .filter(table -> table.name().matches(names))
                .toList();
        return new Workload(
                events(),
                String.join(
                                ";",
                                tables.stream()
                                        .map(table -> all.definition(table.name()))
                                        .toList())
                        .replaceAll(names, "$1" + suffix),
                tables.stream()
                        .map(table -> new GeneratedTable(table.name() + suffix, table.rows(), table.slices()))
                        .toList(),
                heavy().stream()
                        .filter(query -> query.kind().equals("local"))
                        .map(query -> query.withText(query.text().replaceAll(names, "$1" + suffix)))
                        .toList());
    }

    private static List<Template> read(String file, String placeholder, long value) {
        return Workload.readTemplates(file).stream()
                .map(query -> query.withText(query.text().replace(placeholder, Long.toString(value))))
                .toList();
    }

    private GeneratedTable invoices() {
        Draws draws = new Draws(seed);
        return new GeneratedTable(
                "invoices",
                events() / 10,
                List.of(
                        longs(i -> i * 5 / 4 + draws.below(i, 50, events() / 240.0)),
                        longs(i -> draws.zipf(i, 51, 1_000_000))));
    }

    /** Four links for each place. One in ten is a long haul, and a tenth of those go to hubs. */
    private GeneratedTable links() {
        Draws draws = new Draws(seed);
        int places = (int) (events() / 16);
        return new GeneratedTable(
                "links",
                events() / 4,
                List.of(
                        longs(i -> draws.below(i, 60, places)),
                        longs(i -> {
                            double reach = draws.uniform(i, 61);
                            if (reach < 0.1) {
                                return reach < 0.01 ? draws.zipf(i, 62, places) : draws.below(i, 62, places);
                            }
                            long first = draws.below(i, 60, places) / REGION * REGION;
                            return first + draws.below(i, 62, Math.min(REGION, places - first));
                        }),
                        longs(i -> 20 + draws.below(i, 63, 100)),
                        longs(i -> draws.uniform(i, 61) < 0.1 ? 1 : 0)));
    }
}
