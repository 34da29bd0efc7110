package dev.tideline.plan.source;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** So many whole numbers, at least one, in equal steps. The last must fit their type. */
public record SeriesSource(long start, long step, long count) implements TableSource {

    private static final long FIRST_SPLIT_ROWS = 1 << 16;

    /** Later splits are ever larger, so that the longest series has few, and yet a LIMIT soon has its rows. */
    private static final int SPLITS_OF_EACH_SIZE = 1024;

    public static Table table(String name, Type type) {
        return new Table(0, name, List.of(new Column(name, type, false)), List.of(), 1);
    }

    @Override
    public Optional<TableStatistics> statistics(Table table, Snapshot snapshot) {
        return Optional.of(new Part(this, 0, count));
    }

    @Override
    public ScanInput splits(Table table, Snapshot snapshot) {
        List<SourceSplit> splits = new ArrayList<>();
        for (long from = 0; from < count; from += splits.getLast().rows()) {
            long rows = FIRST_SPLIT_ROWS << splits.size() / SPLITS_OF_EACH_SIZE;
            splits.add(new Part(this, from, Math.min(rows, count - from)));
        }
        return new ScanInput.Anywhere(splits);
    }

    /** The second column is a row's place. A product may wrap round, but then the sum wraps back. */
    private long value(int column, long place) {
        return column == 0 ? start + place * step : place;
    }

    public record Part(SeriesSource series, long from, long rows) implements SourceSplit, TableStatistics {

        @Override
        public ColumnStatistics statistics(int column) {
            long first = series.value(column, from);
            long last = series.value(column, from + rows - 1);
            return new ColumnStatistics(Math.min(first, last), Math.max(first, last), rows, 0, rows);
        }

        @Override
        public int parts() {
            return 1;
        }

        /**
         * Gives the same rows on any node and at any attempt, in batches that the caller may keep.
         *
         * @param ordinals the columns that are wanted, of which one may be {@link Table#PLACE}
         */
        public void read(List<Integer> ordinals, Consumer<Batch> out) {
            for (long done = 0; done < rows; done += Batch.USUAL_ROWS) {
                int size = (int) Math.min(Batch.USUAL_ROWS, rows - done);
                long first = from + done;
                out.accept(new Batch(
                        size,
                        ordinals.stream()
                                .map(column -> vector(column, first, size))
                                .toList()));
            }
        }

        private Vector vector(int column, long first, int size) {
            long[] values = new long[size];
            Arrays.setAll(values, row -> series.value(column, first + row));
            return new LongVector(values, null, size);
        }
    }
}
