package dev.tideline.columns.table;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gathers the rows that a statement deletes. For one thread.
 *
 * <p>An UPDATE or a MERGE is planned as a write to a {@linkplain #of wider table}. Each of its rows also says which stored
 * row it replaces, if any, and whether it is to be stored itself. Whoever makes the segments {@linkplain #split splits}
 * that off.
 */
public final class RowChanges {
    /** No user's column has an empty name. */
    private static final List<Column> EXTRA =
            List.of(Table.SEGMENT.orNull(), Table.POSITION.orNull(), new Column("", Type.BOOLEAN, false));

    /** Positions wait in an array until they outweigh their set, so that each is packed again only a few times. */
    private static final class Gathered {
        private static final int LEAST_PACKED = 8192;
        private static final int SHARE_WORTH_A_COPY = 1024;

        RowSet packed = RowSet.EMPTY;
        int[] waiting = new int[4];
        int count;

        void add(int position) {
            if (count == waiting.length && count >= Math.max(LEAST_PACKED, packed.encoded().length / 8)) {
                pack();
            } else if (count == waiting.length) {
                waiting = Arrays.copyOf(waiting, 2 * count);
            }
            waiting[count++] = position;
        }

        RowSet pack() {
            packed = packed.plus(RowSet.of(Arrays.stream(waiting, 0, count)));
            count = 0;
            return packed;
        }
    }

    private final Map<Long, Gathered> bySegment = new TreeMap<>();
    private long named;
    private long inserted;

    /** What a statement, or a part of one, has come to. It has named a row twice if it named more than it deletes. */
    public record Totals(List<DeletedRows> deleted, long named, long inserted) {
        public static final Totals NONE = new Totals(List.of(), 0, 0);

        public long deletedRows() {
            return deleted.stream().mapToLong(some -> some.rows().count()).sum();
        }
    }

    public static Table of(Table table) {
        return table.withColumns(
                Stream.concat(table.columns().stream(), EXTRA.stream()).toList());
    }

    public static boolean areOf(Table table) {
        return table.columns().getLast().equals(EXTRA.getLast());
    }

    /** The opposite of {@link #of}. */
    public static Table storedTable(Table changes) {
        return changes.withColumns(
                List.copyOf(changes.columns().subList(0, changes.columns().size() - EXTRA.size())));
    }

    /** Notes what these changes to a table delete. Returns the rows to store, with any columns that came after the changes'. */
    public Batch split(Batch changes, Table stored) {
        int width = stored.columns().size();
        delete(changes, width);
        List<Vector> columns = new ArrayList<>(changes.columns());
        columns.subList(width, width + EXTRA.size()).clear();
        Batch rows = new Batch(changes.size(), columns);
        long[] flags = ((LongVector) changes.column(width + 2)).values();
        int[] kept =
                IntStream.range(0, rows.size()).filter(row -> flags[row] != 0).toArray();
        return kept.length == rows.size() ? rows : rows.gather(kept, kept.length);
    }

    /** Takes segments from a column, and positions from the next. A row without them counts as inserted. */
    public void delete(Batch rows, int column) {
        LongVector segments = (LongVector) rows.column(column);
        long[] positions = ((LongVector) rows.column(column + 1)).values();
        for (int row = 0; row < rows.size(); ) {
            if (segments.isNull(row)) {
                inserted++;
                row++;
                continue;
            }
            long segment = segments.values()[row];
            Gathered gathered = bySegment.computeIfAbsent(segment, _ -> new Gathered());
            for (; row < rows.size() && segments.values()[row] == segment && !segments.isNull(row); row++) {
                gathered.add((int) positions[row]);
                named++;
            }
        }
    }

    public void add(Totals more) {
        named += more.named();
        inserted += more.inserted();
        for (DeletedRows some : more.deleted()) {
            Gathered gathered = bySegment.computeIfAbsent(some.segment(), _ -> new Gathered());
            if (some.rows().encoded().length > gathered.packed.encoded().length / Gathered.SHARE_WORTH_A_COPY) {
                gathered.packed = gathered.packed.plus(some.rows());
            } else {
                some.rows().stream().forEach(gathered::add);
            }
        }
    }

    public Totals totals() {
        List<DeletedRows> deleted = new ArrayList<>();
        bySegment.forEach((segment, gathered) -> deleted.add(new DeletedRows(segment, gathered.pack())));
        return new Totals(deleted, named, inserted);
    }
}
