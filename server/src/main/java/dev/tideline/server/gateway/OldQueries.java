package dev.tideline.server.gateway;

import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.storage.Storage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Fails the queries whose snapshots have grown too old, so that an idle cursor keeps no deleted rows in its spill files. */
final class OldQueries {
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);

    /** The version of each one's snapshot. */
    private final Map<RunningQuery, Long> watched = new ConcurrentHashMap<>();

    OldQueries(Storage storage) {
        Thread.ofPlatform().name("old-queries").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
                watched.keySet().removeIf(RunningQuery::isOver);
                watched.forEach((query, version) -> {
                    try {
                        storage.requireRecent(version);
                    } catch (SqlException tooOld) {
                        query.cancel(tooOld);
                    }
                });
            }
        });
    }

    /** @param version 0 if it reads no table */
    RunningQuery watch(RunningQuery query, long version) {
        if (version > 0) {
            watched.put(query, version);
        }
        return query;
    }
}
