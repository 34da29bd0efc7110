package dev.tideline.plan.place;

import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.algorithm.locate.PointOnGeometryLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.index.strtree.STRtree;

/** Asks each part of a multipolygon by itself. The library's locator counts crossings over all, so parts that overlap cancel out. Thread-safe. */
final class PartsLocator implements PointOnGeometryLocator {
    private final STRtree parts = new STRtree();

    private PartsLocator(Geometry area) {
        for (int index = 0; index < area.getNumGeometries(); index++) {
            Geometry part = area.getGeometryN(index);
            parts.insert(part.getEnvelopeInternal(), new IndexedPointInAreaLocator(part));
        }
        parts.build();
    }

    static PointOnGeometryLocator of(Geometry area) {
        return area.getNumGeometries() > 1 ? new PartsLocator(area) : new IndexedPointInAreaLocator(area);
    }

    @Override
    public int locate(Coordinate point) {
        int where = Location.EXTERIOR;
        for (Object part : parts.query(new Envelope(point))) {
            int inPart = ((PointOnGeometryLocator) part).locate(point);
            if (inPart == Location.INTERIOR) {
                return inPart;
            }
            where = inPart == Location.BOUNDARY ? inPart : where;
        }
        return where;
    }
}
