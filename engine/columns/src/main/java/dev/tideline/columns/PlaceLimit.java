package dev.tideline.columns;

import java.util.List;

/**
 * What a type such as geometry(Point, 4326) asks of its values.
 *
 * @param shape its number in WKB, or zero for any
 * @param srid zero for any
 */
public record PlaceLimit(int shape, int srid) {
    public static final PlaceLimit NONE = new PlaceLimit(0, 0);

    private static final List<String> SHAPES =
            List.of("Geometry", "Point", "LineString", "Polygon", "MultiPoint", "MultiLineString", "MultiPolygon");
    private static final int LARGEST_SRID = 999_999;
    private static final int EARTH = 4326;

    /** From a shape's number and perhaps an SRID, as they stand after the type's name. */
    public static PlaceLimit of(Type type, List<Integer> modifiers) {
        if (modifiers.isEmpty()) {
            return NONE;
        }
        int srid = modifiers.size() > 1 ? Math.max(0, modifiers.get(1)) : 0;
        if (srid > LARGEST_SRID) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "An SRID may be at most " + LARGEST_SRID);
        }
        if (type.equals(Type.GEOGRAPHY) && srid != 0 && srid != EARTH) {
            throw SqlException.notSupported("A GEOGRAPHY with another SRID than " + EARTH);
        }
        return new PlaceLimit(modifiers.getFirst(), type.equals(Type.GEOGRAPHY) ? EARTH : srid);
    }

    public static int shapeNamed(String name) {
        for (int shape = 0; shape < SHAPES.size(); shape++) {
            if (SHAPES.get(shape).equalsIgnoreCase(name)) {
                return shape;
            }
        }
        throw SqlException.notSupported("The shape %s (choose from %s)".formatted(name, String.join(", ", SHAPES)));
    }

    public static PlaceLimit ofModifier(int modifier) {
        return new PlaceLimit((modifier >> 2) & 63, modifier >> 8);
    }

    /** As PostGIS packs it. */
    public int modifier() {
        return (srid << 8) | (shape << 2);
    }

    public boolean allowsAllOf(PlaceLimit other) {
        return (shape == 0 || shape == other.shape) && (srid == 0 || srid == other.srid);
    }

    /** A stored place, which gets the SRID if it has none. Fails if it has another, or another shape. */
    public Utf8Span fit(Utf8Span place) {
        PlaceLimit own = HexShapes.narrowestLimit(place);
        if (shape != 0 && own.shape != shape) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "Geometry type (%s) does not match column type (%s)"
                            .formatted(SHAPES.get(own.shape), SHAPES.get(shape)));
        }
        if (srid != 0 && own.srid != 0 && own.srid != srid) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "Geometry SRID (%d) does not match column SRID (%d)".formatted(own.srid, srid));
        }
        return srid == 0 || own.srid == srid ? place : HexShapes.withSrid(place, srid);
    }
}
