package dev.tideline.operators.join;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.place.Direction;
import dev.tideline.plan.place.EarthFunctions;
import dev.tideline.plan.place.Place;
import dev.tideline.plan.place.SphereShape;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.locationtech.jts.geom.Envelope;

/**
 * Two places must be near each other, so their boxes overlap once each has its margin. On the earth those have three axes.
 * A pair on which the condition would fail must not be ruled out, so a row that could be in one matches anything.
 *
 * @param usualSrid the first that either input has shown. Of two places with different ones, at least one lacks it.
 */
record PlaceBound(Side left, Side right, boolean isOnEarth, AtomicInteger usualSrid) implements Bound {
    private static final int NONE_YET = -1;

    /** More than rounding can take from a distance. */
    private static final double SLACK = 1e-9;

    /** Both read only one input's own columns. */
    record Side(Expression place, Expression margin) {}

    PlaceBound(Side left, Side right, boolean isOnEarth) {
        this(left, right, isOnEarth, new AtomicInteger(NONE_YET));
    }

    @Override
    public int dimensions() {
        return isOnEarth ? 6 : 4;
    }

    @Override
    public Keys keys(boolean ofLeft) {
        Evaluator placeOf = Evaluator.of((ofLeft ? left : right).place());
        Evaluator marginOf = Evaluator.of((ofLeft ? left : right).margin());
        double[] box = new double[dimensions()];
        return (rows, keys, first) -> {
            Vector places = placeOf.evaluate(rows);
            DoubleVector margins = (DoubleVector) marginOf.evaluate(rows);
            for (int row = 0; row < rows.size(); row++) {
                long without = Bound.hopeless(ofLeft);
                boolean hasBox = false;
                if (!places.isNull(row) && !margins.isNull(row)) {
                    Place place = Place.of(Utf8Span.of(places, row));
                    if (margins.values()[row] >= 0 && hasUsualSrid(place)) {
                        hasBox = findBox(place, margins.values()[row], box);
                    } else {
                        without = ~without;
                    }
                }
                for (int low = 0; low < box.length; low += 2) {
                    long least = Bound.ordered(box[low]);
                    long greatest = Bound.ordered(box[low + 1]);
                    keys[first + low][row] = !hasBox ? without : ofLeft ? greatest : least;
                    keys[first + low + 1][row] = !hasBox ? without : ~(ofLeft ? least : greatest);
                }
            }
        };
    }

    /** On the earth, no SRID is the same as 4326, and any other fails by itself. */
    private boolean hasUsualSrid(Place place) {
        int srid = isOnEarth ? 0 : place.shape().getSRID();
        if (usualSrid.get() == NONE_YET) {
            usualSrid.compareAndSet(NONE_YET, srid);
        }
        return usualSrid.get() == srid;
    }

    /** Writes the least and the greatest value on each axis, or gives false for an empty place. */
    private boolean findBox(Place place, double margin, double[] box) {
        if (place.shape().isEmpty()) {
            return false;
        }
        double reach = margin;
        if (isOnEarth) {
            SphereShape shape = place.onSphere();
            Direction middle = shape.middle();
            reach = shape.reach() + reach / EarthFunctions.LEAST_RADIUS;
            Arrays.fill(box, 0, 2, middle.x());
            Arrays.fill(box, 2, 4, middle.y());
            Arrays.fill(box, 4, 6, middle.z());
        } else {
            Envelope edges = place.shape().getEnvelopeInternal();
            box[0] = edges.getMinX();
            box[1] = edges.getMaxX();
            box[2] = edges.getMinY();
            box[3] = edges.getMaxY();
        }
        for (int low = 0; low < box.length; low += 2) {
            double more = reach + SLACK * (1 + reach + Math.abs(box[low]) + Math.abs(box[low + 1]));
            box[low] -= more;
            box[low + 1] += more;
        }
        return true;
    }
}
