package dev.tideline.storage.trail;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.wire.WireWriter;
import java.util.List;

/** The order in which a rewrite took its parts' rows: so many of one part, then so many of another. Each is read from its start. */
public final class PartRuns {
    private final WireWriter runs = new WireWriter();

    public static PartRuns oneAfterAnother(List<Segment> parts) {
        PartRuns order = new PartRuns();
        for (int part = 0; part < parts.size(); part++) {
            order.add(part, parts.get(part).rows());
        }
        return order;
    }

    public PartRuns add(int part, int rows) {
        runs.writeUnsigned(part);
        runs.writeUnsigned(rows);
        return this;
    }

    byte[] encoded() {
        return runs.toBytes();
    }
}
