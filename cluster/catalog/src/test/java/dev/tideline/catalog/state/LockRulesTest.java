package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.CatalogLock.Kind;
import dev.tideline.catalog.state.CatalogLock.Mode;
import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LockRulesTest {
    private CatalogState state = CatalogState.EMPTY;
    private long clock;
    private long ids;

    /** Logs are replayed, so the queues must decide just as the rules did that compared every pair. */
    @Test
    void theQueuesAgreeWithThePlainRules() {
        Random random = new Random(1);
        List<CatalogLock> plain = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        for (int step = 0; step < 30_000; step++) {
            clock += random.nextInt(10) == 0 ? random.nextInt(5000) : 0;
            if (plain.isEmpty() || random.nextInt(5) < 3) {
                CatalogLock lock = lock(
                        random.nextInt(8),
                        Kind.TABLE,
                        random.nextInt(3),
                        List.of(Mode.values()).get(random.nextInt(Mode.values().length)),
                        1,
                        random.nextInt(4) == 0);
                boolean waits = random.nextInt(4) > 0;
                List<CatalogLock> after = new ArrayList<>(plain);
                after.add(lock.with(false, clock));
                settle(after);
                String expected = after.getLast().isGranted()
                        ? ""
                        : !waits
                                ? "55P03"
                                : awaited(after, after.getLast(), new HashSet<>())
                                                .contains(lock.session())
                                        ? "40P01"
                                        : "";
                assertThat(apply(new Command.TakeLock(lock, waits, true))).isEqualTo(expected);
                plain = expected.isEmpty() ? after : plain;
                seen.add(expected);
            } else {
                long released = plain.get(random.nextInt(plain.size())).id();
                List<Long> renewed = plain.stream()
                        .map(CatalogLock::id)
                        .filter(_ -> random.nextInt(3) == 0)
                        .toList();
                plain.removeIf(lock -> lock.id() == released);
                plain.replaceAll(lock -> renewed.contains(lock.id()) ? lock.with(lock.isGranted(), clock) : lock);
                settle(plain);
                apply(new Command.KeepLocks(renewed, List.of(released)));
            }
            assertThat(state.locks()).isEqualTo(plain);
        }
        assertThat(seen).hasSize(3);
    }

    /** By pairs, this would take hours. Each waiter holds another lock, so each is searched for a deadlock. */
    @Test
    void thousandsCanWaitForOneLock() {
        for (int session = 0; session < 2000; session++) {
            assertThat(take(session, Kind.ADVISORY, 1 + session, 1) + take(session, Kind.ADVISORY, 0, 1))
                    .isEmpty();
        }
        assertThat(take(0, Kind.ADVISORY, 2000, 1)).isEqualTo(SqlState.DEADLOCK.code());
    }

    @Test
    void oneUserLeavesLocksForOthersAndForTables() {
        int taken = 0;
        while (take(1, Kind.ADVISORY, taken, 1).isEmpty()) {
            taken++;
        }
        assertThat(taken).isEqualTo(4096);
        assertThat(take(2, Kind.ADVISORY, -1, 2)).isEmpty();
        assertThat(take(1, Kind.TABLE, 1, 1)).isEmpty();
    }

    @Test
    void everyUserGetsALock() {
        for (long user = 1; user <= 20; user++) {
            int taken = 0;
            while (take(user, Kind.ADVISORY, ids, user).isEmpty()) {
                taken++;
            }
            assertThat(taken).as("locks of user " + user).isGreaterThanOrEqualTo(LockRules.RESERVED_FOR_A_USER);
        }
        // What earlier builds have logged is refused as it was.
        assertThat(apply(new Command.TakeLock(lock(21, Kind.ADVISORY, -1, Mode.EXCLUSIVE, 21, false), true, false)))
                .isEqualTo(SqlState.RESOURCE_LIMIT.code());
    }

    @Test
    void aCommandIsRefusedOnceItsSessionHasLostALock() {
        take(1, Kind.ADVISORY, 1, 1);
        Command command = new Command.UnderLocks(List.of(ids), new Command.DropTable(List.of("t"), true, false));
        assertThat(apply(command)).isEmpty();
        clock += 60_000;
        take(2, Kind.ADVISORY, 1, 1);
        assertThat(apply(command)).isEqualTo(SqlState.CONCURRENT_CHANGE.code());
    }

    private void settle(List<CatalogLock> locks) {
        locks.removeIf(lock -> clock - lock.untilMillis() > (lock.isGranted() ? 3_600_000 : 0));
        for (CatalogLock waiter :
                locks.stream().filter(lock -> !lock.isGranted()).toList()) {
            List<CatalogLock> blockers = blockers(locks, waiter);
            if (blockers.stream().allMatch(lock -> lock.untilMillis() < clock)) {
                locks.removeAll(blockers);
                locks.set(locks.indexOf(waiter), waiter.with(true, clock));
            }
        }
    }

    private static List<CatalogLock> blockers(List<CatalogLock> locks, CatalogLock waiter) {
        List<CatalogLock> queue =
                locks.stream().filter(lock -> lock.key() == waiter.key()).toList();
        boolean goesFirst = queue.stream().anyMatch(lock -> lock.isGranted() && lock.session() == waiter.session());
        return queue.stream()
                .filter(lock -> lock.isGranted() || (!goesFirst && queue.indexOf(lock) < queue.indexOf(waiter)))
                .filter(lock ->
                        lock.session() != waiter.session() && lock.claim().conflictsWith(waiter.claim()))
                .toList();
    }

    private static Set<Long> awaited(List<CatalogLock> locks, CatalogLock waiter, Set<Long> sessions) {
        for (CatalogLock blocker : blockers(locks, waiter)) {
            if (sessions.add(blocker.session())) {
                locks.stream()
                        .filter(lock -> !lock.isGranted() && lock.session() == blocker.session())
                        .forEach(lock -> awaited(locks, lock, sessions));
            }
        }
        return sessions;
    }

    private String take(long session, Kind kind, long key, long user) {
        return apply(new Command.TakeLock(lock(session, kind, key, Mode.EXCLUSIVE, user, false), true, true));
    }

    private CatalogLock lock(long session, Kind kind, long key, Mode mode, long user, boolean isUnasked) {
        return new CatalogLock(++ids, session, 0, kind, key, mode, false, 0, Optional.of(user), isUnasked);
    }

    /** The SQLSTATE of its refusal, if any. */
    private String apply(Command command) {
        CatalogState.Step step = state.apply(command, clock);
        state = step.state();
        return step.outcome() instanceof Outcome.Refused refused
                ? refused.state().code()
                : "";
    }
}
