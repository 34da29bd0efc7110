package dev.tideline.plan.place;

import dev.tideline.columns.HexShapes;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** A cell of the earth that each bit halves, by longitude and by latitude in turn. */
public final class Geohash {
    private static final String DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";
    private static final int BITS = 5;
    private static final int OF_A_POINT = 20;
    private static final int MAX_LENGTH = 1000;

    /** The least and the greatest longitude, and then latitude. */
    private final double[] edges = {-180, 180, -90, 90};

    private int halvings;

    private Geohash() {}

    /** Of the middle of the shape's box. Without a length, it is the longest whose cell holds the box. Null for an empty shape. */
    public static @Nullable String of(Geometry shape, long length) {
        if (shape.isEmpty()) {
            return null;
        }
        Envelope box = shape.getEnvelopeInternal();
        if (!new Envelope(-180, 180, -90, 90).covers(box) || length > MAX_LENGTH) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "A geohash needs degrees, and has at most " + MAX_LENGTH + " characters.");
        }
        double[] middle = {box.getMinX() + box.getWidth() / 2, box.getMinY() + box.getHeight() / 2};
        Geohash cell = new Geohash();
        StringBuilder hash = new StringBuilder();
        for (long left = length > 0 ? length : lengthThatHolds(box); left > 0; left--) {
            int digit = 0;
            for (int bit = 0; bit < BITS; bit++) {
                boolean isUpper = middle[cell.axis()] >= cell.middle(cell.axis());
                digit = digit << 1 | (isUpper ? 1 : 0);
                cell.halve(isUpper);
            }
            hash.append(DIGITS.charAt(digit));
        }
        return hash.toString();
    }

    public static Utf8Span middleOf(String hash, long length) {
        Geohash cell = cell(hash, length);
        return HexShapes.point(cell.middle(0), cell.middle(1), 0);
    }

    public static Utf8Span boxOf(String hash, long length) {
        double[] edges = cell(hash, length).edges;
        return PlaneFunctions.box(edges[0], edges[2], edges[1], edges[3], 0);
    }

    private static Geohash cell(String hash, long length) {
        Geohash cell = new Geohash();
        String lower = hash.toLowerCase(Locale.ROOT);
        for (int at = 0; at < lower.length() && (length < 0 || at < length); at++) {
            int digit = DIGITS.indexOf(lower.charAt(at));
            if (digit < 0) {
                throw new SqlException(SqlState.INVALID_PARAMETER, "A geohash has only the characters " + DIGITS);
            }
            for (int bit = BITS - 1; bit >= 0; bit--) {
                cell.halve((digit >> bit & 1) == 1);
            }
        }
        return cell;
    }

    private static int lengthThatHolds(Envelope box) {
        if (box.getWidth() == 0 && box.getHeight() == 0) {
            return OF_A_POINT;
        }
        double[] own = {box.getMinX(), box.getMaxX(), box.getMinY(), box.getMaxY()};
        Geohash cell = new Geohash();
        while (cell.halvings < BITS * OF_A_POINT) {
            int axis = cell.axis();
            boolean isUpper = own[2 * axis] > cell.middle(axis);
            if (!isUpper && own[2 * axis + 1] >= cell.middle(axis)) {
                break;
            }
            cell.halve(isUpper);
        }
        return cell.halvings / BITS;
    }

    private int axis() {
        return halvings % 2;
    }

    private double middle(int axis) {
        return (edges[2 * axis] + edges[2 * axis + 1]) / 2;
    }

    private void halve(boolean keepsUpper) {
        edges[2 * axis() + (keepsUpper ? 0 : 1)] = middle(axis());
        halvings++;
    }
}
