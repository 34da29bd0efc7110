package dev.tideline.columns.table;

import java.util.BitSet;

/**
 * The bounds of a page's segments, or of a table's pages, in one numeric column, each as a mark on a ruler from the least
 * value of all to the greatest. Marks never fall as values rise, so different marks settle a comparison without unpacking anything.
 */
public final class ZoneMaps {
    /** For a column that has no ruler. */
    static final ZoneMaps NONE = new ZoneMaps(0, 0, null, null);

    private final double origin;
    private final double scale;
    private final char[] minimums;
    private final char[] maximums;

    private ZoneMaps(double origin, double scale, char[] minimums, char[] maximums) {
        this.origin = origin;
        this.scale = scale;
        this.minimums = minimums;
        this.maximums = maximums;
    }

    static ZoneMaps of(ColumnStatistics page, ColumnStatistics[] segments) {
        if (!(page.minimum() instanceof Number least && page.maximum() instanceof Number greatest)) {
            return NONE;
        }
        double scale = Character.MAX_VALUE / (greatest.doubleValue() - least.doubleValue());
        if (!Double.isFinite(scale) || scale <= 0) {
            return NONE;
        }
        ZoneMaps marks = new ZoneMaps(least.doubleValue(), scale, new char[segments.length], new char[segments.length]);
        for (int index = 0; index < segments.length; index++) {
            if (!segments[index].hasValues() || !segments[index].hasBounds()) {
                return NONE;
            }
            marks.minimums[index] = marks.mark(segments[index].minimum());
            marks.maximums[index] = marks.mark(segments[index].maximum());
        }
        return marks;
    }

    /**
     * Strikes off the segments that lie wholly on the wrong side of a constant.
     *
     * @param keepAbove whether the values wanted are those above it
     * @return false if some were too close to call, and have been left in
     */
    public boolean strikeOff(Object constant, boolean keepAbove, BitSet chosen) {
        if (this == NONE) {
            return false;
        }
        char[] bounds = keepAbove ? maximums : minimums;
        int mark = mark(constant);
        int sign = keepAbove ? 1 : -1;
        boolean settled = true;
        long[] kept = new long[Math.ceilDiv(bounds.length, Long.SIZE)];
        for (int index = 0; index < bounds.length; index++) {
            int margin = sign * (bounds[index] - mark);
            kept[index / Long.SIZE] |= (long) (~margin >>> 31) << index;
            settled &= margin != 0;
        }
        chosen.and(BitSet.valueOf(kept));
        return settled;
    }

    /** NaN exceeds all else. */
    private char mark(Object value) {
        double place = (((Number) value).doubleValue() - origin) * scale;
        return Double.isNaN(place) ? Character.MAX_VALUE : (char) Math.clamp(place, 0, Character.MAX_VALUE);
    }
}
