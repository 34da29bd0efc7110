package dev.tideline.columns;

import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryComponentFilter;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;

/** Reads places, and says which are allowed: points, lines, polygons and their multiples, in two dimensions. */
public final class Geometries {
    public static final GeometryFactory FACTORY = new GeometryFactory();

    /** The SRID of longitudes and latitudes. */
    public static final int WGS84 = 4326;

    /** The library's algorithms cannot be cancelled. */
    public static final int MAX_POINTS = 100_000;

    private static final int MAX_SRID = 999_999;
    private static final int MAX_TEXT_BYTES = 64 * MAX_POINTS;
    private static final Pattern WITH_SRID = Pattern.compile("(?i)SRID=(-?\\d{1,9});");
    private static final Pattern START = Pattern.compile("\\s*+[A-Z]++\\s*+(?:\\(|EMPTY)");
    private static final Pattern OTHER_KINDS =
            Pattern.compile("COLLECTION|CURVE|CIRCULAR|SURFACE|TRIANGLE|TIN\\b|(?:Z|M)\\s*(?:\\(|EMPTY)");

    private Geometries() {}

    /** From WKT, perhaps after an SRID, from WKB in hexadecimal, or from GeoJSON. */
    public static Geometry parse(Utf8Span written) {
        Utf8Span text = JsonCursor.trimmed(written);
        if (text.length() > 0 && text.first() == '0') {
            return HexShapes.read(text);
        }
        return text.length() > 0 && text.first() == '{' ? fromGeoJson(text, 0) : fromText(text);
    }

    /** One that names no {@code crs} gets the usual SRID. */
    public static Geometry fromGeoJson(Utf8Span text, int usualSrid) {
        return checked(() -> GeoJsonReader.read(JsonCursor.trimmed(JsonNormalizer.check(bounded(text))), usualSrid));
    }

    public static Geometry fromText(Utf8Span written) {
        String text = bounded(written).toString().strip().toUpperCase(Locale.ROOT);
        var srid = WITH_SRID.matcher(text);
        boolean hasSrid = srid.lookingAt();
        String body = text.substring(hasSrid ? srid.end() : 0);
        if (OTHER_KINDS.matcher(body).find()) {
            throw otherKind();
        }
        if ((body.contains("RING") && !body.contains("STRING")) || body.contains("#") || !isOneShape(body)) {
            throw invalid("it is not WKT, such as POINT(13.4 52.5)");
        }
        Geometry shape = checked(() -> {
            try {
                return new WKTReader(FACTORY).read(body);
            } catch (ParseException e) {
                throw invalid(String.valueOf(e.getMessage()));
            }
        });
        return withSrid(shape, hasSrid ? Long.parseLong(srid.group(1)) : 0);
    }

    /** The library's reader stops after the first, and ignores the rest. */
    private static boolean isOneShape(String text) {
        var start = START.matcher(text);
        if (!start.lookingAt()) {
            return false;
        }
        int at = start.end();
        int depth = text.charAt(at - 1) == '(' ? 1 : 0;
        for (; depth > 0 && at < text.length(); at++) {
            depth += text.charAt(at) == '(' ? 1 : text.charAt(at) == ')' ? -1 : 0;
        }
        return depth == 0 && at == text.length();
    }

    /** Changes the shape. A negative one means none. */
    public static Geometry withSrid(Geometry shape, long srid) {
        shape.setSRID(checkedSrid(srid));
        return shape;
    }

    public static int checkedSrid(long srid) {
        if (srid > MAX_SRID) {
            throw invalid("an SRID may be at most " + MAX_SRID);
        }
        return (int) Math.max(0, srid);
    }

    /** Changes the shape into a GEOGRAPHY's. */
    public static Geometry onEarth(Geometry shape) {
        requireDegrees(shape);
        return withSrid(shape, WGS84);
    }

    public static void requireDegrees(Geometry shape) {
        if (shape.getSRID() != 0 && shape.getSRID() != WGS84) {
            throw SqlException.notSupported("A place on the earth with an SRID other than 4326");
        }
        Envelope box = shape.getEnvelopeInternal();
        if (!box.isNull()
                && (box.getMinX() < -180 || box.getMaxX() > 180 || box.getMinY() < -90 || box.getMaxY() > 90)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "A longitude must lie between -180 and 180, and a latitude between -90 and 90. The longitude comes first.");
        }
    }

    /** Builds a shape, and refuses it if it is not sound. */
    static Geometry checked(Supplier<Geometry> builder) {
        Geometry shape;
        try {
            shape = builder.get();
        } catch (IllegalArgumentException malformed) {
            throw invalid(String.valueOf(malformed.getMessage()));
        }
        requireFewPoints(shape.getNumPoints());
        for (Coordinate point : shape.getCoordinates()) {
            requireFinite(point.x, point.y);
            if (!Double.isNaN(point.getZ())) {
                throw otherKind();
            }
        }
        shape.apply((GeometryComponentFilter) part -> {
            if (part instanceof LinearRing ring && ring.getNumPoints() == 3) {
                throw invalid("a ring needs four points");
            }
        });
        return shape;
    }

    public static void requireFinite(double x, double y) {
        if (!Double.isFinite(x) || !Double.isFinite(y)) {
            throw invalid("its coordinates must be finite");
        }
    }

    static void requireFewPoints(long points) {
        if (points > MAX_POINTS) {
            throw new ValueTooLargeException("A place may have at most %,d points.".formatted(MAX_POINTS));
        }
    }

    private static Utf8Span bounded(Utf8Span text) {
        if (text.length() > MAX_TEXT_BYTES) {
            throw new ValueTooLargeException(
                    "The text of a place may have at most %,d bytes.".formatted(MAX_TEXT_BYTES));
        }
        return text;
    }

    static SqlException otherKind() {
        return SqlException.notSupported("A place with a third dimension, curves or members of several kinds");
    }

    static SqlException invalid(String why) {
        return new SqlException(SqlState.INVALID_TEXT, "invalid geometry: " + why);
    }
}
