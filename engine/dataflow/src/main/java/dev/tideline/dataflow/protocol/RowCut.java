package dev.tideline.dataflow.protocol;

/**
 * How a run of segments is cut into splits. Whoever numbers such splits, or tells what is left of them, goes by this.
 *
 * @param splitRows a larger segment is cut into ranges of so many rows
 * @param joinedRows neighbouring segments share a split while they have no more rows than this together
 */
public record RowCut(int splitRows, int joinedRows) {
    /** For splits that are not cut by rows. */
    public static final RowCut NONE = new RowCut(0, 0);

    public RowCut {
        if (splitRows != 0) {
            ClaimedCounts.within(splitRows, SplitListing.Cut.MORSEL_ROWS, Integer.MAX_VALUE, "The size of a split");
        }
        ClaimedCounts.within(joinedRows, 0, splitRows, "The size of a split");
    }

    /** A range of one segment's rows, and the split that reads it. Segments and splits count from the run's first. */
    public interface Ranges {
        void accept(int segment, int fromRow, int toRow, int split);
    }

    /** Tells of every range in order, given each segment's number of rows. Returns the number of splits. */
    public int apply(int[] rowCounts, Ranges ranges) {
        int splits = 0;
        long room = 0;
        for (int segment = 0; segment < rowCounts.length; segment++) {
            int rows = rowCounts[segment];
            if (rows > 0 && rows <= room) {
                ranges.accept(segment, 0, rows, splits - 1);
                room -= rows;
                continue;
            }
            for (long from = 0; from < rows; from += splitRows) {
                ranges.accept(segment, (int) from, (int) Math.min(from + splitRows, rows), splits++);
                room = joinedRows - (long) rows;
            }
        }
        return splits;
    }

    public int count(int[] rowCounts) {
        return apply(rowCounts, (_, _, _, _) -> {});
    }
}
