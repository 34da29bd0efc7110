package dev.tideline.columns.segment;

import dev.tideline.columns.KeyRange;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;

/**
 * Where each tile of a segment is. A segment covers one stretch of time. Its tiles divide the positions of the partition
 * key into equal {@linkplain KeyRange ranges} and follow one another, each with its rows in arrival order. A segment that
 * was never tiled is one tile.
 */
public final class TileIndex {
    /** Builds before this {@linkplain dev.tideline.columns.wire.Versions#REVISION revision} cannot read a tiled segment. */
    public static final int REVISION = 1;

    public static final int MOST_TILES = 1 << 16;

    /**
     * The rows of the tiles that a key range touches.
     *
     * @param exact whether all of them are in the range
     */
    public record Span(int fromRow, int toRow, boolean exact) {
        /** If it has none of those rows, the result begins and ends at zero, and so touches no stripe. */
        public Span within(int from, int to) {
            int first = Math.max(from, fromRow);
            int end = Math.min(to, toRow);
            return first < end ? new Span(first, end, exact) : new Span(0, 0, exact);
        }
    }

    /** Each tile's first row, and then the segment's end. */
    private final int[] starts;

    /** Takes a power of two of tiles. */
    public TileIndex(int... rowsOfEachTile) {
        if (Integer.bitCount(rowsOfEachTile.length) != 1) {
            throw new MalformedException("A segment cannot have " + rowsOfEachTile.length + " tiles");
        }
        starts = new int[rowsOfEachTile.length + 1];
        for (int tile = 0; tile < rowsOfEachTile.length; tile++) {
            starts[tile + 1] = starts[tile] + rowsOfEachTile[tile];
        }
    }

    public static int tileOf(long position, int tiles) {
        return (int) (position * tiles / KeyRange.POSITIONS);
    }

    static TileIndex read(WireReader in, int rows) {
        int[] counts = new int[in.readBelow(MOST_TILES + 1)];
        int left = rows;
        for (int tile = 0; tile < counts.length; tile++) {
            counts[tile] = in.readBelow(left + 1);
            left -= counts[tile];
        }
        if (left != 0) {
            throw new MalformedException("Some rows are in no tile");
        }
        return new TileIndex(counts);
    }

    public int tiles() {
        return starts.length - 1;
    }

    public Span span(KeyRange keys) {
        long width = KeyRange.POSITIONS / tiles();
        return new Span(
                starts[tileOf(keys.from(), tiles())],
                starts[tileOf(keys.to() - 1, tiles()) + 1],
                keys.from() % width == 0 && keys.to() % width == 0);
    }

    int rows() {
        return starts[tiles()];
    }

    void write(WireWriter out) {
        out.writeUnsigned(tiles());
        for (int tile = 0; tile < tiles(); tile++) {
            out.writeUnsigned(starts[tile + 1] - starts[tile]);
        }
    }
}
