package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Gathers a command's changes to existing segments, so that each page is packed again only once. */
final class Edits {
    private final Tables before;

    /** By table, partition and id. */
    private final Map<Long, Map<Integer, Map<Long, Optional<Segment>>>> changes = new HashMap<>();

    private final Map<Long, Optional<Segment>> successors = new HashMap<>();

    Edits(Tables before) {
        this.before = before;
    }

    /** A segment that was there before, as it is now. Null if there is none. */
    Segment segment(long id) {
        return successors.containsKey(id)
                ? successors.get(id).filter(segment -> segment.id() == id).orElse(null)
                : before.segment(id);
    }

    long table(Segment segment) {
        return before.owner(segment.id()).orElseThrow().table().id();
    }

    void replace(Segment old, Optional<Segment> successor) {
        successors.put(old.id(), successor);
        changes.computeIfAbsent(table(old), _ -> new HashMap<>())
                .computeIfAbsent(old.partition(), _ -> new HashMap<>())
                .put(old.id(), successor);
    }

    Tables after() {
        Tables after = before;
        for (var table : changes.entrySet()) {
            after = after.with(before.byId().get(table.getKey()).replace(table.getValue()));
        }
        return after;
    }
}
