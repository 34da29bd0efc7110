package dev.tideline.columns.table;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The statistics of a wide segment that is not in a page yet, in about a sixth of the memory that their objects would
 * take. Every node holds those of a whole commit at once.
 */
final class PackedStatistics extends AbstractList<ColumnStatistics> implements RandomAccess {
    static final int FEWEST_COLUMNS = 64;

    private final int rows;
    private final byte[] packed;
    private final int[] starts;

    private PackedStatistics(int rows, List<ColumnStatistics> statistics) {
        this.rows = rows;
        this.starts = new int[statistics.size()];
        WireWriter out = new WireWriter();
        for (int column = 0; column < starts.length; column++) {
            starts[column] = out.size();
            StatisticsFormat.write(out, statistics.get(column), ColumnStatistics.EMPTY, rows);
        }
        this.packed = out.toBytes();
    }

    /** It is never stopped, since a decoder would take whatever a constructor throws for damage. */
    static PackedStatistics of(int rows, List<ColumnStatistics> statistics) {
        return Cancellation.withoutStopping(() -> new PackedStatistics(rows, statistics));
    }

    long bytes() {
        return packed.length + (long) Integer.BYTES * starts.length;
    }

    @Override
    public ColumnStatistics get(int column) {
        WireReader in = new WireReader(packed);
        in.skip(starts[column]);
        return StatisticsFormat.read(in, ColumnStatistics.EMPTY, rows);
    }

    @Override
    public int size() {
        return starts.length;
    }
}
