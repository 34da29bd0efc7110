package dev.tideline.plan.place;

import dev.tideline.columns.Droppable;
import dev.tideline.columns.HexShapes;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Utf8Span;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.algorithm.locate.PointOnGeometryLocator;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryComponentFilter;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.operation.distance.IndexedFacetDistance;

/**
 * A stored shape, with the indexes that have been made of it. A join meets the same zones again and again, so all but
 * points are remembered, by their bytes. Thread-safe: threads that race make an index twice. Nobody may change the shape.
 */
public final class Place {
    private static final int DIGITS_OF_POINT = 50;
    private static final int SLOTS = 1 << 16;
    private static final int WAYS = 4;

    /** With its indexes, a shape takes about five times its digits. */
    private static final long MAX_REMEMBERED_DIGITS = Runtime.getRuntime().maxMemory() / 128;

    private record Memory(AtomicReferenceArray<@Nullable Place> slots, AtomicLong digits) {}

    private static final Droppable<Memory> MEMORY = new Droppable<>();

    private final Utf8Span hex;
    private final Geometry shape;
    private volatile @Nullable PointOnGeometryLocator locator;
    private volatile @Nullable PreparedGeometry prepared;
    private volatile @Nullable IndexedFacetDistance edges;
    private volatile @Nullable SphereShape onSphere;

    private Place(Utf8Span hex) {
        this.hex = hex;
        shape = HexShapes.readStored(hex);
    }

    public static Place of(Utf8Span hex) {
        if (hex.length() <= DIGITS_OF_POINT) {
            return new Place(hex);
        }
        Memory known = MEMORY.get(() -> new Memory(new AtomicReferenceArray<>(SLOTS), new AtomicLong()));
        int slot = hashOfSample(hex) & (SLOTS - WAYS);
        for (int last = slot + WAYS - 1; ; slot++) {
            Place place = known.slots.get(slot);
            if (place != null && place.hex.equals(hex)) {
                return place;
            }
            if (place == null || slot == last) {
                break;
            }
        }
        Place place = new Place(new Utf8Span(Arrays.copyOfRange(hex.bytes(), hex.from(), hex.to()), 0, hex.length()));
        // The library works these out on first use, with no lock.
        place.shape.apply((GeometryComponentFilter) Geometry::getEnvelopeInternal);
        known.slots.set(slot, place);
        if (known.digits.addAndGet(hex.length()) > MAX_REMEMBERED_DIGITS) {
            MEMORY.drop();
        }
        return place;
    }

    private static int hashOfSample(Utf8Span hex) {
        long hash = hex.length();
        int step = Math.max(Long.BYTES, hex.length() / 32);
        for (int at = hex.to() - Long.BYTES; at >= hex.from(); at -= step) {
            hash = RowHash.mix(hash + LittleEndian.getLong(hex.bytes(), at));
        }
        return (int) hash;
    }

    public Geometry shape() {
        return shape;
    }

    PointOnGeometryLocator locator() {
        PointOnGeometryLocator known = locator;
        if (known == null) {
            locator = known = PartsLocator.of(shape);
        }
        return known;
    }

    PreparedGeometry prepared() {
        PreparedGeometry known = prepared;
        if (known == null) {
            prepared = known = PreparedGeometryFactory.prepare(shape);
        }
        return known;
    }

    IndexedFacetDistance edges() {
        IndexedFacetDistance known = edges;
        if (known == null) {
            edges = known = new IndexedFacetDistance(shape);
        }
        return known;
    }

    /** Fails unless its coordinates are longitudes and latitudes. */
    public SphereShape onSphere() {
        SphereShape known = onSphere;
        if (known == null) {
            onSphere = known = new SphereShape(shape);
        }
        return known;
    }
}
