package dev.tideline.server.locks;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.RowHash;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews the locks of this node's sessions in one command, and wakes each waiter when its own turn has come. Thread-safe. */
public final class NodeLocks {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLocks.class);
    private static final long RENEWAL_NANOS = 1_500_000_000;
    private static final long NUDGE_NANOS = 1_000_000_000;
    private static final Duration BRIEFLY = Duration.ofSeconds(1);

    private static final int GATES = 16;

    final Catalog catalog;

    /** By the lock's key, so that a crowd for one lock seldom delays a request for another. */
    private final List<CommandGate> requests = Stream.generate(() -> new CommandGate(System::nanoTime))
            .limit(GATES)
            .toList();

    private final CommandGate releases = new CommandGate(System::nanoTime);
    private final Map<Thread, BooleanSupplier> sleepers = new ConcurrentHashMap<>();
    private final AtomicBoolean isListening = new AtomicBoolean();
    private final AtomicLong nudgedNanos = new AtomicLong(System.nanoTime());
    private volatile SeenLocks seen = new SeenLocks(List.of());

    /** By id, whether each is to be renewed just now. */
    private final Map<Long, BooleanSupplier> wanted = new HashMap<>();

    private boolean isRenewing;

    public NodeLocks(Catalog catalog) {
        this.catalog = catalog;
    }

    Outcome take(CatalogLock lock, boolean waits) {
        return requests.get(Math.floorMod(RowHash.mix(lock.key()), GATES))
                .pass(() -> catalog.submit(new Command.TakeLock(lock, waits, true)));
    }

    synchronized void add(long id, BooleanSupplier isWanted) {
        // Most end before they need it.
        long sinceNanos = System.nanoTime();
        wanted.put(id, () -> System.nanoTime() - sinceNanos > RENEWAL_NANOS && isWanted.getAsBoolean());
        if (!isRenewing) {
            Thread.ofPlatform().name("locks").daemon().start(this::renew);
            isRenewing = true;
        }
    }

    /** If the catalog cannot be told, they lapse. */
    void release(List<Long> ids) {
        synchronized (this) {
            ids.forEach(wanted::remove);
        }
        if (!ids.isEmpty()) {
            Cancellation.withoutStopping(() -> releases.pass(() -> tell(new Command.KeepLocks(List.of(), ids))));
        }
    }

    /** Likewise for locks that nobody asked for. A ROLLBACK should not wait long for their sake. */
    void releaseUnasked(List<Long> ids) {
        synchronized (this) {
            ids.forEach(wanted::remove);
        }
        releaseSoon(ids.stream().filter(id -> seen().has(id)).toList());
    }

    /** Waits only briefly for the catalog. */
    void releaseSoon(List<Long> ids) {
        try {
            var _ = ids.isEmpty()
                    || Thread.startVirtualThread(() -> release(ids)).join(BRIEFLY);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Those of this node's copy of the catalog. */
    SeenLocks seen() {
        List<CatalogLock> locks = catalog.local().locks();
        SeenLocks known = seen;
        if (!known.areOf(locks)) {
            known = new SeenLocks(locks);
            seen = known;
        }
        return known;
    }

    /**
     * Sleeps until a condition on {@link #seen} holds.
     *
     * @param isOver other threads ask it too
     * @param meanwhile is run now and then, and may end the wait by throwing
     */
    void await(BooleanSupplier isOver, Runnable meanwhile) {
        if (!isListening.getAndSet(true)) {
            catalog.onChange(this::wake);
        }
        long startNanos = System.nanoTime();
        sleepers.put(Thread.currentThread(), isOver);
        try {
            while (!isOver.getAsBoolean()) {
                meanwhile.run();
                catalog.followClosely();
                long waitedMillis =
                        Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
                LockSupport.parkNanos(Duration.ofMillis(CommandGate.pollMillis(sleepers.size(), waitedMillis))
                        .toNanos());
            }
        } finally {
            sleepers.remove(Thread.currentThread());
        }
    }

    /** Only commands move the clock by which a dead node's locks lapse. One a second does for all who wait. */
    void moveClock() {
        long last = nudgedNanos.get();
        if (System.nanoTime() - last > NUDGE_NANOS && nudgedNanos.compareAndSet(last, System.nanoTime())) {
            var _ = catalog.submit(new Command.KeepLocks(List.of(), List.of()));
        }
    }

    private void wake() {
        sleepers.forEach((thread, isOver) -> {
            if (isOver.getAsBoolean()) {
                LockSupport.unpark(thread);
            }
        });
    }

    private void renew() {
        do {
            LockSupport.parkNanos(RENEWAL_NANOS);
            List<Long> ids = stillWanted();
            if (!ids.isEmpty()) {
                tell(new Command.KeepLocks(ids, List.of()));
            }
        } while (goesOn());
    }

    private synchronized List<Long> stillWanted() {
        return wanted.entrySet().stream()
                .filter(lock -> lock.getValue().getAsBoolean())
                .map(Map.Entry::getKey)
                .toList();
    }

    private synchronized boolean goesOn() {
        isRenewing = !wanted.isEmpty();
        return isRenewing;
    }

    private Outcome tell(Command command) {
        try {
            return catalog.submit(command);
        } catch (RuntimeException | OutOfMemoryError failure) {
            LOG.debug("Could not renew or release locks", failure);
            return new Outcome.Unknown("this node failed to tell the catalog");
        }
    }
}
