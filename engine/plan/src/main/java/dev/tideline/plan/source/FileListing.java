package dev.tideline.plan.source;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.TableStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** One version of a foreign table's files. Its counts include deleted rows, and its bounds need not be reached. */
public final class FileListing implements TableStatistics {
    private final List<FileSplit> splits;
    private final long rows;
    private final List<ColumnStatistics> columns;

    public FileListing(List<FileSplit> splits, int width) {
        this.splits = splits;
        this.rows = splits.stream().mapToLong(FileSplit::rows).sum();
        this.columns = IntStream.range(0, width)
                .mapToObj(column -> splits.stream()
                        .map(split -> split.statistics(column))
                        .reduce(ColumnStatistics.EMPTY, ColumnStatistics::merge))
                .toList();
    }

    public List<FileSplit> splits() {
        return splits;
    }

    @Override
    public long rows() {
        return rows;
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return column < columns.size() ? columns.get(column) : FileSplit.unknown(rows);
    }

    @Override
    public int parts() {
        return Math.max(1, splits.size());
    }
}
