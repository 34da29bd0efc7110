package dev.tideline.server.dashboard;

import static java.util.Objects.requireNonNull;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Premise;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Threads;
import dev.tideline.storage.PinnedSnapshot;
import dev.tideline.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which panels this node keeps, and for how long. No reader waits for the first states: they are made beside the
 * readers, once a panel has run twice. While commits arrive, keeping it up to date may cost as much as one run since it was
 * last wanted. Thread-safe.
 */
final class PanelKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(PanelKeeper.class);
    private static final Duration KEPT_UNUSED = Duration.ofMinutes(5);
    private static final Duration TICK = Duration.ofSeconds(1);

    /** Panels take turns to be refreshed, so that a reader waits for about this many seconds' commits to be read, at worst. */
    private static final Duration REFRESH_AFTER = Duration.ofSeconds(10);

    private static final long REFRESH_COST_NANOS = Duration.ofMillis(15).toNanos();
    private static final int BUILD_LIMIT_PER_RUN = 4;
    private static final int MAX_RUNS_NEEDED = 256;
    private static final int MAX_PANELS = 4096;
    private static final int MAX_QUEUED = 64;
    private static final int THREADS = 8;
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /** More rows would not reach a gateway before it had started the query, unless it is told to wait. */
    private static final long MAX_PROMPT_BYTES = 64 << 10;

    /** For a plan's objects, which take more than its encoding. */
    private static final int BYTES_PER_PLAN_BYTE = 16;

    /** What is known of a panel, kept or not. The keeper guards it. */
    private static final class Demand {
        @Nullable
        KeptPanel kept;

        boolean isBusy;
        boolean hasServed;
        int runs;
        int runsNeeded = 2;
        long wantedNanos = System.nanoTime();
        long queryNanos;
        long planBytes;
        List<Premise.SameRows> lastRows = List.of();

        /** For how long after it was wanted it is worth refreshing. */
        long worthNanos;

        /** States that nobody used, as of a table that loses rows all the time, are made less and less often. */
        void giveUp() {
            if (kept != null) {
                kept.close();
            }
            kept = null;
            runsNeeded = hasServed ? 2 : Math.min(MAX_RUNS_NEEDED, 4 * runsNeeded);
            hasServed = false;
            runs = 0;
        }
    }

    private final Catalog catalog;
    private final Storage storage;
    private final PanelRuns runs;
    private final Executor answering = Threads.pool(THREADS, threads());
    private final Executor building = Threads.pool(2, threads());

    // Guarded by this. The longest unused comes first.
    private final Map<Panel.Name, Demand> panels = new LinkedHashMap<>(16, 0.75f, true);
    private int queued;
    private boolean isTending;

    PanelKeeper(Catalog catalog, Storage storage, PanelRuns runs) {
        this.catalog = catalog;
        this.storage = storage;
        this.runs = runs;
    }

    /** It does not block. */
    synchronized CompletableFuture<KeeperReply> answer(KeeperRequest.Ask ask) {
        Demand demand = panels.get(ask.panel());
        KeptPanel kept = demand == null ? null : demand.kept;
        if (demand == null || kept == null || kept.isGivenUp()) {
            return CompletableFuture.completedFuture(KeeperReply.NOT_KEPT);
        }
        demand.wantedNanos = System.nanoTime();
        Optional<MergedGroups> current = kept.current(ask.rows());
        boolean isAtHand = current.filter(groups -> ask.waits() || groups.rowBytes() <= MAX_PROMPT_BYTES)
                .isPresent();
        if (isAtHand || queued >= MAX_QUEUED) {
            return CompletableFuture.completedFuture(served(demand, current));
        }
        if (!ask.waits()) {
            return CompletableFuture.completedFuture(new KeeperReply.Behind(demand.queryNanos));
        }
        return inTurn(answering, () -> {
                    if (catalog.local().version() < ask.version()) {
                        catalog.followClosely();
                        catalog.readFromFew();
                    }
                    return kept.at(ask.version(), ask.rows());
                })
                .thenApply(groups -> served(demand, groups));
    }

    /** It does not block. */
    synchronized void note(KeeperRequest.Ran ran) {
        Demand demand = panels.computeIfAbsent(Panel.nameOf(ran.panel()), _ -> new Demand());
        long now = System.nanoTime();
        demand.queryNanos = ran.elapsedNanos();
        demand.worthNanos =
                Math.min(KEPT_UNUSED.toNanos() / REFRESH_AFTER.toNanos(), ran.processorNanos() / REFRESH_COST_NANOS)
                        * REFRESH_AFTER.toNanos();
        boolean wouldHaveServed = demand.lastRows.equals(ran.rows())
                || now - demand.wantedNanos < demand.worthNanos + REFRESH_AFTER.toNanos();
        demand.runs = wouldHaveServed ? demand.runs + 1 : 1;
        demand.wantedNanos = now;
        demand.lastRows = ran.rows();
        if (demand.runs >= demand.runsNeeded && demand.kept == null && !demand.isBusy && queued < MAX_QUEUED / 2) {
            demand.planBytes = (long) BYTES_PER_PLAN_BYTE * ran.panel().length;
            var _ = inTurn(building, () -> build(ran)).thenAccept(made -> built(demand, made));
            demand.isBusy = true;
        }
        if (panels.size() > MAX_PANELS) {
            Iterator<Demand> oldest = panels.values().iterator();
            oldest.next().giveUp();
            oldest.remove();
        }
        if (!isTending) {
            isTending = Threads.tryExecute(work -> threads().newThread(work).start(), () -> {
                do {
                    LockSupport.parkNanos(TICK.toNanos());
                } while (tend());
            });
        }
    }

    private synchronized KeeperReply served(Demand demand, Optional<MergedGroups> groups) {
        demand.hasServed |= groups.isPresent();
        return groups.<KeeperReply>map(found -> new KeeperReply.Groups(found.rows()))
                .orElse(KeeperReply.NOT_KEPT);
    }

    private Optional<KeptPanel> build(KeeperRequest.Ran ran) {
        Panel panel = Panel.CODEC.decode(ran.panel());
        Duration limit = REFRESH_AFTER.plusNanos(BUILD_LIMIT_PER_RUN * ran.elapsedNanos());
        try (PinnedSnapshot pinned = storage.pinSnapshot()) {
            CatalogState state = pinned.state();
            return panel.rowsIn(state)
                    .flatMap(_ -> runs.whole(panel, state.snapshot(), ran.user(), limit))
                    .map(groups -> new KeptPanel(panel, state, groups, runs, storage::pinVersion));
        }
    }

    private synchronized void built(Demand demand, Optional<KeptPanel> made) {
        demand.isBusy = false;
        demand.kept = made.orElse(null);
        if (made.isEmpty() || !panels.containsValue(demand)) {
            demand.giveUp();
        }
    }

    /** Returns whether there is still something to tend. */
    private boolean tend() {
        try {
            Map<Demand, KeptPanel> kept = forgetUnwanted();
            CatalogState local = catalog.local();
            Map<Demand, Duration> ages = new HashMap<>();
            kept.forEach((demand, states) -> ages.put(demand, states.tend(local)));
            // All fall behind at the same commit. Refreshed together, they would stall every query for a moment.
            ages.entrySet().stream()
                    .filter(age -> age.getValue().compareTo(REFRESH_AFTER.dividedBy(2)) >= 0)
                    .sorted(Map.Entry.<Demand, Duration>comparingByValue().reversed())
                    .limit(Math.ceilDiv(kept.size(), REFRESH_AFTER.dividedBy(TICK)))
                    .forEach(age -> refreshOrGiveUp(age.getKey(), requireNonNull(kept.get(age.getKey()))));
        } catch (RuntimeException | OutOfMemoryError failure) {
            report(failure);
        }
        synchronized (this) {
            isTending = !panels.isEmpty();
            return isTending;
        }
    }

    private synchronized Map<Demand, KeptPanel> forgetUnwanted() {
        Map<Demand, KeptPanel> kept = new HashMap<>();
        long bytes = 0;
        for (Demand demand : new ArrayList<>(panels.values()).reversed()) {
            KeptPanel states = demand.kept;
            if (states != null) {
                bytes += demand.planBytes + states.bytes();
                if (states.isGivenUp() || bytes > MAX_BYTES || isForgotten(demand)) {
                    demand.giveUp();
                } else {
                    kept.put(demand, states);
                }
            }
        }
        panels.values().removeIf(demand -> demand.kept == null && isForgotten(demand));
        return kept;
    }

    private static boolean isForgotten(Demand demand) {
        return System.nanoTime() - demand.wantedNanos > KEPT_UNUSED.toNanos();
    }

    private synchronized void refreshOrGiveUp(Demand demand, KeptPanel states) {
        if (demand.kept != states || demand.isBusy) {
            return;
        }
        if (System.nanoTime() - demand.wantedNanos > demand.worthNanos + TICK.toNanos() || queued >= MAX_QUEUED) {
            demand.giveUp();
            return;
        }
        demand.isBusy = true;
        var _ = inTurn(answering, () -> {
                    states.refresh(catalog.local());
                    return Optional.empty();
                })
                .thenRun(() -> {
                    synchronized (this) {
                        demand.isBusy = false;
                    }
                });
    }

    /** Whatever goes wrong, the readers run their queries as if nothing were kept. */
    private <T> CompletableFuture<Optional<T>> inTurn(Executor threads, Supplier<Optional<T>> work) {
        queued++;
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return Cancellation.call(() -> {}, work::get);
                    } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
                        report(failure);
                        return Optional.empty();
                    } finally {
                        synchronized (this) {
                            queued--;
                        }
                    }
                },
                threads);
    }

    private static void report(Throwable failure) {
        if (failure instanceof SqlException expected) {
            // Its message may quote a row.
            LOG.debug("Gave up a dashboard's states with {}", expected.state().code());
        } else {
            LOG.warn(
                    "Gave up a dashboard's states",
                    failure instanceof OutOfMemoryError full ? Heap.survive(full) : failure);
        }
    }

    private static ThreadFactory threads() {
        return Thread.ofPlatform()
                .name("dashboards")
                .stackSize(DeepStack.BYTES)
                .daemon()
                .factory();
    }
}
