package dev.tideline.columns.table;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Marks in a segment's statistics, which tell upkeep by which key it has been sorted. Queries go only by its bounds. */
public final class SortMarks {
    public static final int MOST_COLUMNS = 4;

    private static final int ALL = ColumnStatistics.SORTED * ((1 << MOST_COLUMNS) - 1);

    private SortMarks() {}

    /** Whether a segment, or every one of a page, is sorted by this key, or by one that begins with it. */
    public static boolean show(List<Integer> key, IntFunction<ColumnStatistics> statistics) {
        return IntStream.range(0, key.size())
                .allMatch(place -> statistics.apply(key.get(place)).has(ColumnStatistics.SORTED << place));
    }

    /** For a file that has just been sorted by the key. */
    public static Segment sorted(Segment segment, List<Integer> key) {
        return marked(segment, column -> key.contains(column) ? ColumnStatistics.SORTED << key.indexOf(column) : 0);
    }

    /** For a copy that has kept its original's order. */
    public static Segment carried(Segment copy, Segment original) {
        List<ColumnStatistics> before = original.statistics();
        return marked(
                copy, column -> column < before.size() ? before.get(column).features() & ALL : 0);
    }

    private static Segment marked(Segment segment, IntUnaryOperator marks) {
        List<ColumnStatistics> all = segment.statistics();
        return segment.withStatistics(IntStream.range(0, all.size())
                .mapToObj(column -> with(all.get(column), marks.applyAsInt(column)))
                .toList());
    }

    private static ColumnStatistics with(ColumnStatistics statistics, int marks) {
        return statistics.storedAs(statistics.textBytes(), (statistics.features() & ~ALL) | marks);
    }
}
