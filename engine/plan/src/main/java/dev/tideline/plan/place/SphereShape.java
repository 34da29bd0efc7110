package dev.tideline.plan.place;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Geometries;
import dev.tideline.columns.SqlException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/** A shape whose edges are arcs of great circles. Immutable. */
public final class SphereShape {
    /** The nearest points of two shapes. */
    record Gap(Direction from, Direction to) {
        double chord() {
            return from.chordTo(to);
        }

        Gap orNearer(Gap other) {
            return other.chord() < chord() ? other : this;
        }
    }

    /** A polygon's ring, with the middle of a hemisphere that holds it. */
    private record Ring(List<Direction> points, Direction middle) {
        boolean surrounds(Direction point) {
            if (middle.dot(point) <= 0) {
                return false;
            }
            // Count the edges that cross half of a great circle, from the point to its antipode. That one is outside.
            Direction across = point.cross(Math.abs(point.z()) < 0.5 ? new Direction(0, 0, 1) : new Direction(1, 0, 0));
            Direction along = across.cross(point);
            boolean isInside = false;
            for (int at = 1; at < points.size(); at++) {
                Direction from = points.get(at - 1);
                Direction to = points.get(at);
                double before = across.dot(from);
                double after = across.dot(to);
                // The crossing lies on the edge even if that runs along the circle, and rounding gives these their
                // signs.
                isInside ^= (before > 0) != (after > 0)
                        && Math.abs(after) * along.dot(from) + Math.abs(before) * along.dot(to) > 0;
            }
            return isInside;
        }
    }

    /** The points of each line and ring. A lone point is a list of one. */
    private final List<List<Direction>> paths = new ArrayList<>();

    private final List<List<Ring>> polygons = new ArrayList<>();
    private final Direction middle;
    private final double reach;

    SphereShape(Geometry shape) {
        Geometries.requireDegrees(shape);
        for (int member = 0; member < shape.getNumGeometries(); member++) {
            Geometry part = shape.getGeometryN(member);
            if (part instanceof Polygon polygon && !part.isEmpty()) {
                List<Ring> rings = new ArrayList<>(List.of(ring(polygon.getExteriorRing())));
                for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
                    rings.add(ring(polygon.getInteriorRingN(hole)));
                }
                polygons.add(rings);
                rings.forEach(ring -> paths.add(ring.points()));
            } else {
                paths.add(pointsOf(part));
            }
        }
        paths.removeIf(List::isEmpty);
        List<Direction> all = paths.size() == 1
                ? paths.getFirst()
                : paths.stream().flatMap(List::stream).toList();
        middle = middleOf(all);
        reach = reachOf(all, middle);
    }

    /** The whole shape lies within {@link #reach} of this, in a straight line. */
    public Direction middle() {
        return middle;
    }

    public double reach() {
        return reach;
    }

    boolean isEmpty() {
        return paths.isEmpty();
    }

    /** Neither may be empty. */
    Gap gapTo(SphereShape other) {
        Gap nearest =
                new Gap(paths.getFirst().getFirst(), other.paths.getFirst().getFirst());
        if (hasStartOf(other) || other.hasStartOf(this)) {
            return new Gap(nearest.from(), nearest.from());
        }
        for (List<Direction> own : paths) {
            for (int at = Math.min(1, own.size() - 1); at < own.size(); at++) {
                Cancellation.check();
                nearest = nearest.orNearer(other.gapFrom(own.get(Math.max(0, at - 1)), own.get(at)));
            }
        }
        return nearest;
    }

    private Gap gapFrom(Direction start, Direction end) {
        Gap nearest = new Gap(start, paths.getFirst().getFirst());
        for (List<Direction> path : paths) {
            for (int at = Math.min(1, path.size() - 1); at < path.size(); at++) {
                Direction from = path.get(Math.max(0, at - 1));
                Direction to = path.get(at);
                nearest = nearest.orNearer(new Gap(start, nearestOnArc(from, to, start)));
                if (!start.equals(end)) {
                    if (cross(start, end, from, to)) {
                        return new Gap(start, start);
                    }
                    nearest = nearest.orNearer(new Gap(end, nearestOnArc(from, to, end)))
                            .orNearer(new Gap(nearestOnArc(start, end, from), from))
                            .orNearer(new Gap(nearestOnArc(start, end, to), to));
                }
            }
        }
        return nearest;
    }

    /** Whether the first point of any of its paths is inside. If none is, the two overlap only where edges meet. */
    private boolean hasStartOf(SphereShape other) {
        for (List<Ring> rings : polygons) {
            for (List<Direction> path : other.paths) {
                Cancellation.check();
                if (rings.getFirst().surrounds(path.getFirst())
                        && rings.stream().skip(1).noneMatch(hole -> hole.surrounds(path.getFirst()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static Direction nearestOnArc(Direction from, Direction to, Direction point) {
        Direction normal = from.normalWith(to).unit();
        if (normal.cross(from).dot(point.plus(from, -1)) > 0 && to.cross(normal).dot(point.plus(to, -1)) > 0) {
            return point.plus(normal, -normal.dot(point)).unit();
        }
        return from.chordTo(point) <= to.chordTo(point) ? from : to;
    }

    /** Only if that is certain. Arcs that might cross within rounding have an end that is as near to the other arc. */
    private static boolean cross(Direction start, Direction end, Direction from, Direction to) {
        int side = start.sideOf(end, to);
        return side != 0
                && start.sideOf(end, from) == -side
                && from.sideOf(to, start) == side
                && from.sideOf(to, end) == -side;
    }

    private static Ring ring(Geometry line) {
        List<Direction> points = pointsOf(line);
        Direction middle = middleOf(points);
        if (reachOf(points, middle) >= 1) {
            throw SqlException.notSupported("A polygon on the earth that reaches over 60 degrees from its middle");
        }
        return new Ring(points, middle);
    }

    private static List<Direction> pointsOf(Geometry part) {
        return Arrays.stream(part.getCoordinates()).map(Direction::of).toList();
    }

    private static Direction middleOf(List<Direction> points) {
        Direction sum = new Direction(0, 0, 0);
        for (Direction point : points) {
            sum = sum.plus(point, 1);
        }
        return sum.unit();
    }

    /** Only within a hemisphere does an arc stay as near as its ends. */
    private static double reachOf(List<Direction> points, Direction middle) {
        double reach = 0;
        for (Direction point : points) {
            reach = Math.max(reach, middle.dot(point) > 0 ? middle.chordTo(point) : 2);
        }
        return reach;
    }
}
