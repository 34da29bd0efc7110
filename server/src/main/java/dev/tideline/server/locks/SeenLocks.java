package dev.tideline.server.locks;

import dev.tideline.catalog.state.CatalogLock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One version of the catalog's locks, indexed once for all of a node's sessions. Immutable. */
final class SeenLocks {
    private final List<CatalogLock> all;
    private final Map<Long, CatalogLock> byId = new HashMap<>();
    private final Map<Long, List<CatalogLock>> stoppingWrites = new HashMap<>();

    SeenLocks(List<CatalogLock> all) {
        this.all = all;
        for (CatalogLock lock : all) {
            byId.put(lock.id(), lock);
            if (lock.stopsWritesTo(lock.key())) {
                stoppingWrites
                        .computeIfAbsent(lock.key(), _ -> new ArrayList<>())
                        .add(lock);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // To compare them would cost as much as to index them.
    boolean areOf(List<CatalogLock> locks) {
        return all == locks;
    }

    boolean has(long id) {
        return byId.containsKey(id);
    }

    boolean isGranted(long id) {
        CatalogLock lock = byId.get(id);
        return lock != null && lock.isGranted();
    }

    boolean isWaiting(long id) {
        return has(id) && !isGranted(id);
    }

    /** Those of other sessions, unless they have lapsed. */
    List<CatalogLock> stoppingWrites(Set<Long> tables, long session, long clockMillis) {
        return tables.stream()
                .flatMap(table -> stoppingWrites.getOrDefault(table, List.of()).stream())
                .filter(lock -> lock.session() != session && lock.untilMillis() >= clockMillis)
                .toList();
    }
}
