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
        return apply(rowCounts, 0, Integer.MAX_VALUE, ranges);
    }

    /** Likewise, but tells only of the splits from {@code first} to before {@code end}, and spends no time on the others. */
    public int apply(int[] rowCounts, int first, int end, Ranges ranges) {
        int splits = 0;
        long room = 0;
        for (int segment = 0; segment < rowCounts.length; segment++) {
            int rows = rowCounts[segment];
            if (rows > 0 && rows <= room) {
                if (splits > first && splits <= end) {
                    ranges.accept(segment, 0, rows, splits - 1);
                }
                room -= rows;
            } else if (rows > 0) {
                int after = splits + Math.ceilDiv(rows, splitRows);
                for (int split = Math.max(splits, first); split < Math.min(after, end); split++) {
                    long from = (long) (split - splits) * splitRows;
                    ranges.accept(segment, (int) from, (int) Math.min(from + splitRows, rows), split);
                }
                splits = after;
                room = joinedRows - (long) rows;
            }
        }
        return splits;
    }

    public int count(int[] rowCounts) {
        return apply(rowCounts, 0, 0, (_, _, _, _) -> {});
    }
}
