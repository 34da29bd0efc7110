package dev.tideline.columns;

import java.util.List;

/**
 * A share of a partition's keys: those whose {@linkplain RowHash#position positions} are from {@code from} up to, but
 * not including, {@code to}. Equal keys have equal positions in every table, so a range is complete for its keys.
 */
public record KeyRange(long from, long to) {
    /** Positions are from zero to one less than this. */
    public static final long POSITIONS = 1L << Integer.SIZE;

    public static final KeyRange ALL = new KeyRange(0, POSITIONS);

    public KeyRange {
        if (from < 0 || from >= to || to > POSITIONS) {
            throw new IllegalArgumentException("There is no key range from " + from + " to " + to);
        }
    }

    /** Each row's position, given the columns of its partition key. */
    public static long[] positions(List<Vector> keys, int count) {
        long[] positions = RowHash.of(keys, count);
        for (int row = 0; row < count; row++) {
            positions[row] = RowHash.position(positions[row]);
        }
        return positions;
    }

    /** One of {@code parts} ranges of about equal width that together make this one. */
    public KeyRange part(int index, int parts) {
        return new KeyRange(from + width() * index / parts, from + width() * (index + 1) / parts);
    }

    public long width() {
        return to - from;
    }

    /** Its part of an amount that is spread evenly over all keys. The parts of ranges that make up all keys add up exactly. */
    public long shareOf(long amount) {
        return before(to, amount) - before(from, amount);
    }

    /** The least range that contains both. */
    public KeyRange span(KeyRange other) {
        return new KeyRange(Math.min(from, other.from), Math.max(to, other.to));
    }

    public boolean isAll() {
        return width() == POSITIONS;
    }

    public boolean contains(long position) {
        return from <= position && position < to;
    }

    public boolean contains(KeyRange other) {
        return from <= other.from && other.to <= to;
    }

    public boolean overlaps(KeyRange other) {
        return from < other.to && other.from < to;
    }

    private static long before(long position, long amount) {
        return (long) ((double) position / POSITIONS * amount);
    }
}
