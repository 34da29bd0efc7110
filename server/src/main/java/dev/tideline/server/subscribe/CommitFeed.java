package dev.tideline.server.subscribe;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.KeptPast;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.protocol.Errors;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Tells this node's subscriptions of commits, a few at a time, so that all of them take the same steps and can share what
 * they read. It also ends those that nobody reads. It does nothing while there are none. Thread-safe.
 */
public final class CommitFeed {
    /** A commit that comes after a pause is passed on at once. */
    private static final Duration BETWEEN_STEPS = Duration.ofMillis(50);

    private static final Duration BETWEEN_CHECKS = Duration.ofMillis(500);

    /** A version of the catalog, and the promise of a later one. */
    private record Step(CatalogState state, CountDownLatch isPast) {}

    private final Catalog catalog;
    private final Set<Subscription> subscriptions = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean started = new AtomicBoolean();
    private volatile Step latest = new Step(CatalogState.EMPTY, new CountDownLatch(1));
    private volatile long heardNanos;

    public CommitFeed(Catalog catalog) {
        this.catalog = catalog;
    }

    void add(Subscription subscription) {
        // It has just read the catalog.
        heardNanos = System.nanoTime();
        subscriptions.add(subscription);
        catalog.followClosely();
        if (!started.getAndSet(true)) {
            Thread publisher = Thread.ofPlatform().name("commit-feed").daemon().start(this::publish);
            catalog.onChange(() -> {
                if (!subscriptions.isEmpty()) {
                    LockSupport.unpark(publisher);
                }
            });
            Thread.ofPlatform().name("subscription-checks").daemon().start(this::check);
        }
    }

    /** Has the cluster keep what a subscription that begins after this call needs in order to resume elsewhere. */
    public void keepPast() {
        if (KeptPast.needsAsking(catalog.local())
                && !(catalog.submit(new Command.KeepPast()) instanceof Outcome.Saved)) {
            throw new SqlException(
                    SqlState.UNREACHABLE,
                    "The catalog has no leader, so it cannot keep the commits that resuming needs.");
        }
    }

    void remove(Subscription subscription) {
        subscriptions.remove(subscription);
    }

    /** The columns of a table that any subscription reads, in rising order. */
    List<Integer> wantedColumns(long table) {
        return subscriptions.stream()
                .flatMap(each -> each.scans().stream())
                .filter(scan -> scan.table().id() == table)
                .flatMap(scan -> scan.ordinals().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Waits at most so long for a later version. */
    Optional<CatalogState> after(long version, Duration patience) {
        Step seen = latest;
        try {
            if (seen.state.version() <= version && seen.isPast.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
                seen = latest;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The statement was interrupted.");
        }
        return Optional.of(seen.state).filter(state -> state.version() > version);
    }

    /** Silence must mean that nothing has happened, and not that this node is cut off. */
    void requireNews(Duration deadline) {
        if (System.nanoTime() - heardNanos
                > deadline.plus(BETWEEN_CHECKS.multipliedBy(2)).toNanos()) {
            throw new SqlException(
                    SqlState.UNREACHABLE,
                    "This node has not reached the catalog within tideline.partition_deadline, so it may be missing commits.");
        }
    }

    private void publish() {
        try {
            while (true) {
                CatalogState state = subscriptions.isEmpty() ? CatalogState.EMPTY : catalog.local();
                Step last = latest;
                if (state.version() == last.state.version()) {
                    LockSupport.parkNanos(BETWEEN_CHECKS.toNanos());
                } else {
                    heardNanos = System.nanoTime();
                    latest = new Step(state, new CountDownLatch(1));
                    last.isPast.countDown();
                    Thread.sleep(BETWEEN_STEPS);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void check() {
        while (true) {
            LockSupport.parkNanos(BETWEEN_CHECKS.toNanos());
            try {
                subscriptions.forEach(Subscription::endIfUnread);
                if (!subscriptions.isEmpty()) {
                    catalog.followClosely();
                }
                if (!subscriptions.isEmpty() && System.nanoTime() - heardNanos > BETWEEN_CHECKS.toNanos()) {
                    catalog.readUnhurried();
                    heardNanos = System.nanoTime();
                }
                if (subscriptions.stream().anyMatch(Subscription::reportsProgress)) {
                    keepPast();
                }
            } catch (RuntimeException | OutOfMemoryError failure) {
                // Each subscription has its own deadline for that.
                Errors.forClient("Checking subscriptions", failure);
            }
        }
    }
}
