package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** The rules for {@link CatalogLock}s. Every node runs them, so none may cost more than a few passes over all locks. */
final class LockRules {
    /** Of tables' locks, and as many advisory ones. A user may have no more of either than are left for the others. */
    static final int MOST_OF_A_KIND = 8192;

    /** Whatever is left, each user may have so many of a kind, out of a second stock as large. */
    static final int RESERVED_FOR_A_USER = 8;

    /** Of all together, in the logs of earlier releases. */
    private static final int MOST_WITHOUT_USERS = 4096;

    /** After so long, one that stands in nobody's way is removed too. */
    private static final long FORGOTTEN_MILLIS = 3_600_000;

    private final CatalogDraft draft;
    private final List<CatalogLock> locks;

    LockRules(CatalogDraft draft) {
        this.draft = draft;
        this.locks = new ArrayList<>(draft.registry.locks());
    }

    Outcome take(Command.TakeLock take) {
        CatalogLock asked = take.lock().with(false, draft.clockMillis);
        Refusal.require(locks.stream().noneMatch(lock -> lock.id() == asked.id()), "a lock's id is not its own");
        if (!hasRoomFor(asked, take.mayUseReserve())) {
            locks.removeIf(lock -> hasLapsed(lock) && (asked.user().isEmpty() || isOfSameStock(lock, asked)));
        }
        if (!hasRoomFor(asked, take.mayUseReserve())) {
            throw new Refusal(
                    SqlState.RESOURCE_LIMIT,
                    "This user holds or awaits as many locks as the cluster has left for all others. Release some.");
        }
        locks.add(asked);
        settle();
        boolean isWaiting = !locks.getLast().isGranted();
        if (isWaiting && !take.waits()) {
            throw new Refusal(SqlState.LOCK_NOT_AVAILABLE, "could not obtain lock: another session has it");
        }
        if (isWaiting && closesCircle(asked)) {
            throw new Refusal(
                    SqlState.DEADLOCK, "deadlock detected: the session that has this lock is waiting for one of yours");
        }
        return draft.saved(0);
    }

    Outcome keep(Command.KeepLocks keep) {
        Set<Long> renewed = Set.copyOf(keep.renewed());
        Set<Long> released = Set.copyOf(keep.released());
        locks.removeIf(lock -> released.contains(lock.id()));
        locks.replaceAll(lock -> renewed.contains(lock.id()) ? lock.with(lock.isGranted(), draft.clockMillis) : lock);
        settle();
        return draft.saved(0);
    }

    /** Refuses a commit that writes rows of a table which another session has locked. */
    static void check(List<TransactionStep> steps, CatalogDraft draft) {
        if (!draft.registry.locks().isEmpty()) {
            new LockRules(draft).check(ownLocks(steps), TransactionStep.tablesWritten(steps));
        }
    }

    /** Call once a commit's steps are taken. */
    static void finish(List<TransactionStep> steps, CatalogDraft draft) {
        Set<Long> own = draft.registry.locks().isEmpty() ? Set.of() : ownLocks(steps);
        if (!own.isEmpty()) {
            new LockRules(draft).finish(own, TransactionStep.tablesWritten(steps));
        }
    }

    private static Set<Long> ownLocks(List<TransactionStep> steps) {
        Set<Long> own = new HashSet<>();
        for (TransactionStep step : steps) {
            if (step instanceof TransactionStep.Expect(Premise.HoldsLock held)) {
                own.add(held.id());
            }
        }
        return own;
    }

    private void check(Set<Long> own, Set<Long> tables) {
        Set<CatalogLock> inTheWay = locks.stream()
                .filter(lock ->
                        !own.contains(lock.id()) && tables.contains(lock.key()) && lock.stopsWritesTo(lock.key()))
                .collect(Collectors.toSet());
        if (!inTheWay.stream().allMatch(this::hasLapsed)) {
            throw new Refusal(
                    SqlState.LOCK_NOT_AVAILABLE, "another session has locked a table that this one writes to");
        }
        if (locks.removeAll(inTheWay)) {
            settle();
        }
    }

    private void finish(Set<Long> own, Set<Long> tables) {
        for (CatalogLock lock : locks) {
            if (own.contains(lock.id())
                    && lock.user().isPresent()
                    && !lock.isUnasked()
                    && tables.contains(lock.key())
                    && lock.stopsWritesTo(lock.key())) {
                noteLockedWrite(lock.key());
            }
        }
        if (locks.removeIf(lock -> lock.isUnasked() && own.contains(lock.id()))) {
            settle();
        }
    }

    private void noteLockedWrite(long table) {
        Map<Long, Long> times = new HashMap<>(draft.registry.lockedWrites());
        times.put(table, Math.max(draft.clockMillis, times.getOrDefault(table, 0L) + 1));
        times.keySet().removeIf(id -> !draft.tables.byId().containsKey(id));
        draft.registry = draft.registry.withLockedWrites(times);
    }

    private boolean hasRoomFor(CatalogLock asked, boolean mayUseReserve) {
        if (asked.user().isEmpty()) {
            return locks.size() < MOST_WITHOUT_USERS;
        }
        int left = MOST_OF_A_KIND;
        int own = 0;
        for (CatalogLock lock : locks) {
            if (isOfSameStock(lock, asked)) {
                left--;
                own += lock.user().equals(asked.user()) ? 1 : 0;
            }
        }
        return own < left || (mayUseReserve && own < RESERVED_FOR_A_USER && left > -MOST_OF_A_KIND);
    }

    private static boolean isOfSameStock(CatalogLock one, CatalogLock other) {
        return (one.kind() == CatalogLock.Kind.TABLE) == (other.kind() == CatalogLock.Kind.TABLE);
    }

    private void settle() {
        locks.removeIf(lock -> draft.clockMillis - lock.untilMillis() > (lock.isGranted() ? FORGOTTEN_MILLIS : 0));
        Set<Long> granted = new HashSet<>();
        Set<Long> removed = new HashSet<>();
        LockQueue.bySubject(locks)
                .values()
                .forEach(queue ->
                        queue.serve(draft.clockMillis, lock -> granted.add(lock.id()), lock -> removed.add(lock.id())));
        locks.removeIf(lock -> removed.contains(lock.id()));
        locks.replaceAll(lock -> granted.contains(lock.id()) ? lock.with(true, draft.clockMillis) : lock);
        draft.registry = draft.registry.withLocks(List.copyOf(locks));
    }

    private boolean closesCircle(CatalogLock newest) {
        if (locks.stream().noneMatch(lock -> lock.session() == newest.session() && lock.id() != newest.id())) {
            // It is the last of its queue, so nobody waits for its session.
            return false;
        }
        Map<CatalogLock.Subject, LockQueue> queues = LockQueue.bySubject(locks);
        Map<Long, List<CatalogLock>> waiting =
                locks.stream().filter(lock -> !lock.isGranted()).collect(Collectors.groupingBy(CatalogLock::session));
        Set<Long> awaited = new HashSet<>();
        Deque<CatalogLock> waiters = new ArrayDeque<>();
        LongConsumer await = session -> {
            if (awaited.add(session)) {
                waiters.addAll(waiting.getOrDefault(session, List.of()));
            }
        };
        Objects.requireNonNull(queues.get(newest.subject())).blockersOf(newest, await);
        while (!waiters.isEmpty() && !awaited.contains(newest.session())) {
            CatalogLock waiter = waiters.remove();
            Objects.requireNonNull(queues.get(waiter.subject())).newBlockersOf(waiter, await);
        }
        return awaited.contains(newest.session());
    }

    private boolean hasLapsed(CatalogLock lock) {
        return lock.hasLapsedAt(draft.clockMillis);
    }
}
