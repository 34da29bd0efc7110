package dev.tideline.plan.place;

import org.locationtech.jts.geom.Coordinate;

/** A vector from the earth's centre. One of length 1 is a point on the sphere. Every node gets the same bits. */
public record Direction(double x, double y, double z) {
    /** Above the rounding error of a determinant, as a share of the product of its rows' lengths. */
    private static final double DETERMINANT_ERROR = 16 * Math.ulp(1.0);

    static Direction of(Coordinate degrees) {
        double longitude = Math.toRadians(degrees.x);
        double latitude = Math.toRadians(degrees.y);
        double fromAxis = StrictMath.cos(latitude);
        return new Direction(
                fromAxis * StrictMath.cos(longitude), fromAxis * StrictMath.sin(longitude), StrictMath.sin(latitude));
    }

    double longitude() {
        return Math.toDegrees(StrictMath.atan2(y, x));
    }

    double latitude() {
        return Math.toDegrees(StrictMath.atan2(z, Math.sqrt(x * x + y * y)));
    }

    double dot(Direction other) {
        return x * other.x + y * other.y + z * other.z;
    }

    Direction cross(Direction other) {
        return new Direction(y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
    }

    /** As {@link #cross}, but precise for points that are close together. */
    Direction normalWith(Direction other) {
        return cross(other.plus(this, -1));
    }

    /** 1 if the point is left of the great circle from here to the end, -1 if right, and 0 if rounding could have decided that. */
    int sideOf(Direction end, Direction point) {
        Direction along = end.plus(this, -1);
        Direction toPoint = point.plus(this, -1);
        double turn = cross(along).dot(toPoint);
        double squaredError = DETERMINANT_ERROR * DETERMINANT_ERROR * along.dot(along) * toPoint.dot(toPoint);
        return turn * turn <= squaredError ? 0 : turn > 0 ? 1 : -1;
    }

    Direction plus(Direction other, double times) {
        return new Direction(x + times * other.x, y + times * other.y, z + times * other.z);
    }

    double length() {
        return Math.sqrt(dot(this));
    }

    Direction unit() {
        double length = length();
        return length == 0 ? this : new Direction(x / length, y / length, z / length);
    }

    /** Straight through the sphere. */
    double chordTo(Direction other) {
        return other.plus(this, -1).length();
    }

    double angleTo(Direction other) {
        return StrictMath.atan2(normalWith(other).length(), dot(other));
    }
}
