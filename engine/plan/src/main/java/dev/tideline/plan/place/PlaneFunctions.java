package dev.tideline.plan.place;

import static dev.tideline.columns.Geometries.FACTORY;

import dev.tideline.columns.ByteStrings;
import dev.tideline.columns.Geometries;
import dev.tideline.columns.HexShapes;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;

/** Functions of GEOMETRY, which lies on a plane. */
public final class PlaneFunctions {
    private PlaneFunctions() {}

    public static boolean intersects(Place one, Place other) {
        requireOneSrid(one, other);
        boolean isLarger = one.shape().getNumPoints() >= other.shape().getNumPoints();
        Place large = isLarger ? one : other;
        Place small = isLarger ? other : one;
        if (!large.shape().getEnvelopeInternal().intersects(small.shape().getEnvelopeInternal())) {
            return false;
        }
        return (large.shape() instanceof Polygonal && small.shape() instanceof Point point)
                ? large.locator().locate(point.getCoordinate()) != Location.EXTERIOR
                : large.prepared().intersects(small.shape()) || hasInParts(large, small) || hasInParts(small, large);
    }

    /** For shapes whose edges do not meet. The library misses one that lies where two parts overlap. */
    private static boolean hasInParts(Place outer, Place inner) {
        return outer.shape() instanceof MultiPolygon
                && members(inner.shape())
                        .anyMatch(member -> !member.isEmpty()
                                && outer.locator().locate(member.getCoordinate()) != Location.EXTERIOR);
    }

    /** The library takes a collection for the union of its members, but trusts a multipolygon's not to overlap. */
    private static Geometry asUnion(Geometry shape) {
        return shape instanceof MultiPolygon && shape.getNumGeometries() > 1
                ? FACTORY.createGeometryCollection(members(shape).toArray(Geometry[]::new))
                : shape;
    }

    private static Stream<Geometry> members(Geometry shape) {
        return IntStream.range(0, shape.getNumGeometries()).mapToObj(shape::getGeometryN);
    }

    /** If the boundary counts, this is ST_Covers, and otherwise ST_Contains. */
    public static boolean holds(Place outer, Place inner, boolean boundaryCounts) {
        requireOneSrid(outer, inner);
        if (!outer.shape().getEnvelopeInternal().covers(inner.shape().getEnvelopeInternal())) {
            return false;
        }
        if (outer.shape() instanceof Polygonal && inner.shape() instanceof Point point) {
            int where = outer.locator().locate(point.getCoordinate());
            return where == Location.INTERIOR || (boundaryCounts && where == Location.BOUNDARY);
        }
        return RelateNG.relate(
                asUnion(outer.shape()),
                asUnion(inner.shape()),
                boundaryCounts ? RelatePredicate.covers() : RelatePredicate.contains());
    }

    /** Null if either is empty. */
    public static @Nullable Double distance(Place one, Place other) {
        requireOneSrid(one, other);
        if (one.shape().isEmpty() || other.shape().isEmpty()) {
            return null;
        }
        if (one.shape() instanceof Point from && other.shape() instanceof Point to) {
            double x = from.getX() - to.getX();
            double y = from.getY() - to.getY();
            return Math.sqrt(x * x + y * y);
        }
        if (intersects(one, other)) {
            return 0.0;
        }
        return one.shape().getNumPoints() >= other.shape().getNumPoints()
                ? one.edges().distance(other.shape())
                : other.edges().distance(one.shape());
    }

    public static boolean isWithin(Place one, Place other, double limit) {
        if (limit < 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "Tolerance cannot be less than zero");
        }
        Double distance = distance(one, other);
        return distance != null && distance <= limit;
    }

    public static @Nullable Double coordinate(Place place, boolean isX) {
        if (!(place.shape() instanceof Point point)) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "ST_X and ST_Y take a point. Try ST_Centroid.");
        }
        return point.isEmpty() ? null : (Double) (isX ? point.getX() : point.getY());
    }

    public static @Nullable Double edge(Place place, boolean isX, boolean isLeast) {
        Envelope box = place.shape().getEnvelopeInternal();
        if (box.isNull()) {
            return null;
        }
        return isX ? (isLeast ? box.getMinX() : box.getMaxX()) : (isLeast ? box.getMinY() : box.getMaxY());
    }

    /** Of lines. A polygon has none. */
    public static double length(Place place) {
        return place.shape() instanceof Polygonal ? 0 : place.shape().getLength();
    }

    /** Without an SRID, it keeps its own. */
    public static Utf8Span stored(Geometry shape, @Nullable Long srid) {
        return HexShapes.write(srid == null ? shape : Geometries.withSrid(shape, srid));
    }

    /** Plain WKB, as a BYTEA. */
    public static String binary(Utf8Span stored) {
        Utf8Span hex = HexShapes.withSrid(stored, 0);
        return ByteStrings.fromHex(hex.bytes(), hex.from(), hex.to());
    }

    public static Utf8Span box(double left, double bottom, double right, double top, long srid) {
        Geometries.requireFinite(left, bottom);
        Geometries.requireFinite(right, top);
        Geometry box = FACTORY.createPolygon(new Coordinate[] {
            new Coordinate(left, bottom),
            new Coordinate(left, top),
            new Coordinate(right, top),
            new Coordinate(right, bottom),
            new Coordinate(left, bottom)
        });
        return HexShapes.write(Geometries.withSrid(box, srid));
    }

    public static Utf8Span line(Place from, Place to) {
        requireOneSrid(from, to);
        if (!(from.shape() instanceof Point start && to.shape() instanceof Point end)
                || start.isEmpty()
                || end.isEmpty()) {
            throw SqlException.notSupported("ST_MakeLine of anything but two points");
        }
        Geometry line = FACTORY.createLineString(new Coordinate[] {start.getCoordinate(), end.getCoordinate()});
        return HexShapes.write(Geometries.withSrid(line, start.getSRID()));
    }

    public static Utf8Span centroid(Place place) {
        Point centre = place.shape().getCentroid();
        if (!centre.isEmpty()) {
            Geometries.requireFinite(centre.getX(), centre.getY());
        }
        return HexShapes.write(Geometries.withSrid(centre, place.shape().getSRID()));
    }

    private static void requireOneSrid(Place one, Place other) {
        if (one.shape().getSRID() != other.shape().getSRID()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "Operation on mixed SRID geometries (%d and %d). Give both the same one, with ST_SetSRID."
                            .formatted(one.shape().getSRID(), other.shape().getSRID()));
        }
    }
}
