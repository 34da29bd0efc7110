package dev.tideline.catalog.state;

import dev.tideline.catalog.state.CatalogLock.Claim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The locks on one subject that somebody waits for. They are granted in the order in which they were asked for, but as in
 * PostgreSQL, a session that has some lock on the subject goes ahead. Each is looked at only a few times, however many wait.
 */
final class LockQueue {
    /** Some of the locks, by claim and by session. */
    private static final class Claims {
        private final Map<Claim, Map<Long, List<CatalogLock>>> all = new HashMap<>();

        void add(CatalogLock lock) {
            all.computeIfAbsent(lock.claim(), _ -> new HashMap<>())
                    .computeIfAbsent(lock.session(), _ -> new ArrayList<>())
                    .add(lock);
        }

        boolean has(long session) {
            return all.values().stream().anyMatch(sessions -> sessions.containsKey(session));
        }

        boolean stop(CatalogLock waiter) {
            return against(waiter)
                    .anyMatch(sessions -> sessions.size() > (sessions.containsKey(waiter.session()) ? 1 : 0));
        }

        void removeThoseThatStop(CatalogLock waiter, Consumer<CatalogLock> removed) {
            for (var ofClaim : all.entrySet()) {
                if (ofClaim.getKey().conflictsWith(waiter.claim())) {
                    Map<Long, List<CatalogLock>> own = new HashMap<>();
                    ofClaim.getValue().forEach((session, locks) -> {
                        if (session == waiter.session()) {
                            own.put(session, locks);
                        } else {
                            locks.forEach(removed);
                        }
                    });
                    ofClaim.setValue(own);
                }
            }
        }

        private Stream<Map<Long, List<CatalogLock>>> against(CatalogLock waiter) {
            return all.entrySet().stream()
                    .filter(ofClaim -> ofClaim.getKey().conflictsWith(waiter.claim()))
                    .map(Map.Entry::getValue);
        }
    }

    private final List<CatalogLock> holders = new ArrayList<>();
    private final List<CatalogLock> waiters = new ArrayList<>();
    private final Set<Long> holdingSessions = new HashSet<>();
    private final Map<Long, Integer> places = new HashMap<>();

    /** For each claim that {@link #newBlockersOf} has been asked about, how many waiters it has gone through. */
    private final Map<Claim, Integer> searched = new HashMap<>();

    private LockQueue() {}

    static Map<CatalogLock.Subject, LockQueue> bySubject(List<CatalogLock> locks) {
        Map<CatalogLock.Subject, LockQueue> queues = new HashMap<>();
        for (CatalogLock lock : locks) {
            if (!lock.isGranted()) {
                LockQueue queue = queues.computeIfAbsent(lock.subject(), _ -> new LockQueue());
                queue.places.put(lock.id(), queue.waiters.size());
                queue.waiters.add(lock);
            }
        }
        for (CatalogLock lock : queues.isEmpty() ? List.<CatalogLock>of() : locks) {
            LockQueue queue = queues.get(lock.subject());
            if (lock.isGranted() && queue != null) {
                queue.holders.add(lock);
                queue.holdingSessions.add(lock.session());
            }
        }
        return queues;
    }

    /** Names each waiter that only lapsed locks stand in the way of, and those locks. */
    void serve(long clockMillis, Consumer<CatalogLock> granted, Consumer<CatalogLock> removed) {
        Claims live = new Claims();
        Claims lapsed = new Claims();
        Claims ahead = new Claims();
        holders.forEach(lock -> (lock.hasLapsedAt(clockMillis) ? lapsed : live).add(lock));
        for (CatalogLock waiter : waiters) {
            if (live.stop(waiter)
                    || (ahead.stop(waiter) && !live.has(waiter.session()) && !lapsed.has(waiter.session()))) {
                ahead.add(waiter);
            } else {
                lapsed.removeThoseThatStop(waiter, removed);
                live.add(waiter);
                granted.accept(waiter);
            }
        }
    }

    /** Names the other sessions that stand in a waiter's way. */
    void blockersOf(CatalogLock waiter, LongConsumer sessions) {
        Stream.concat(holders.stream(), waiters.subList(0, placeOf(waiter)).stream())
                .filter(lock ->
                        lock.session() != waiter.session() && lock.claim().conflictsWith(waiter.claim()))
                .forEach(lock -> sessions.accept(lock.session()));
    }

    /** Likewise, but it passes over those that it has named for a like waiter, and may name the waiter's own. */
    void newBlockersOf(CatalogLock waiter, LongConsumer sessions) {
        Integer before = searched.get(waiter.claim());
        int from = before == null ? 0 : before;
        int to = Math.max(from, placeOf(waiter));
        searched.put(waiter.claim(), to);
        Stream.concat(before == null ? holders.stream() : Stream.empty(), waiters.subList(from, to).stream())
                .filter(lock -> lock.claim().conflictsWith(waiter.claim()))
                .forEach(lock -> sessions.accept(lock.session()));
    }

    private int placeOf(CatalogLock waiter) {
        return holdingSessions.contains(waiter.session()) ? 0 : places.getOrDefault(waiter.id(), 0);
    }
}
