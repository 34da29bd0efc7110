package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.List;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Every table, with an index of where each segment is. Immutable. */
record Tables(PSortedMap<Long, StoredTable> byId, PSortedMap<String, Long> ids, PSortedMap<Long, Place> places) {
    static final Tables EMPTY = new Tables(TreePMap.empty(), TreePMap.empty(), TreePMap.empty());

    record Place(long table, long place) {}

    Tables create(Table table) {
        return new Tables(byId.plus(table.id(), StoredTable.empty(table)), ids.plus(table.name(), table.id()), places);
    }

    Tables drop(long table) {
        StoredTable stored = byId.get(table);
        PSortedMap<Long, Place> remaining = places;
        for (Segment segment : stored.segments().values()) {
            remaining = remaining.minus(segment.id());
        }
        return new Tables(byId.minus(table), ids.minus(stored.table().name()), remaining);
    }

    /** Null if there is none. */
    Segment segment(long id) {
        Place place = places.get(id);
        return place == null ? null : byId.get(place.table()).segments().get(place.place());
    }

    Tables append(long table, List<Segment> added) {
        if (added.isEmpty()) {
            return this;
        }
        StoredTable stored = byId.get(table);
        PSortedMap<Long, Segment> segments = stored.segments();
        PSortedMap<Long, Place> index = places;
        long place = stored.nextPlace();
        for (Segment segment : added) {
            segments = segments.plus(place, segment);
            index = index.plus(segment.id(), new Place(table, place++));
        }
        return new Tables(byId.plus(table, stored.with(segments)), ids, index);
    }

    /** Puts a segment, or nothing if it is null, in the place of another. */
    Tables replace(long old, Segment segment) {
        Place place = places.get(old);
        StoredTable stored = byId.get(place.table());
        PSortedMap<Long, Segment> segments = segment == null
                ? stored.segments().minus(place.place())
                : stored.segments().plus(place.place(), segment);
        PSortedMap<Long, Place> index = places.minus(old);
        return new Tables(
                byId.plus(place.table(), stored.with(segments)),
                ids,
                segment == null ? index : index.plus(segment.id(), place));
    }
}
