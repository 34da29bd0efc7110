package dev.tideline.bench.tally;

import dev.tideline.columns.Batch;
import java.util.List;

/** Some rows of shipment_events. */
record Shipments(
        int size,
        long[] shipment,
        long[] time,
        long[] customer,
        int[] carrier,
        long[] depot,
        int[] status,
        long[] pieces,
        double[] kilograms,
        long[] cents,
        long[] delay) {
    static final List<String> STATUSES = List.of("lost", "damaged", "held", "delivered", "picked_up", "in_transit");
    static final int LOST = 0;
    static final int DAMAGED = 1;
    static final int HELD = 2;
    static final int DELIVERED = 3;

    static final int CARRIERS = 40;
    static final int DEPOTS = 50_000;
    static final int CUSTOMERS = 200_000;

    static Shipments of(Batch batch) {
        Columns in = new Columns(batch);
        return new Shipments(
                batch.size(),
                in.longs(0),
                in.longs(1),
                in.longs(2),
                in.numbered(3, Columns::suffix),
                in.longs(4),
                in.numbered(5, STATUSES::indexOf),
                in.longs(6),
                in.doubles(7),
                in.longs(8),
                in.longs(9));
    }
}
