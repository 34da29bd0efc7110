package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.copy.RecentDeletions;
import dev.tideline.catalog.copy.RecentInsertions;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.liveness.FailedDisks;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Lineage;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Retirements;
import dev.tideline.catalog.state.Tip;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The real catalog's rules without its consensus, so that tests can lose and delay commands at will. */
final class SharedCatalog {
    /** Short, so that a window has several. */
    private static final int VERSIONS_IN_A_STRETCH = 5;

    final Set<Integer> up = ConcurrentHashMap.newKeySet();

    final Set<Integer> slow = ConcurrentHashMap.newKeySet();

    final Set<Integer> slowDisks = ConcurrentHashMap.newKeySet();

    /** Nodes whose local copy stands still unless they read or submit. */
    final Set<Integer> lagging = ConcurrentHashMap.newKeySet();

    /** Whether a node that has recorded the catalog's past is up. */
    volatile boolean isPastWithinReach = true;

    /** Given a node and its command, an outcome to report in place of applying it, or null. */
    volatile BiFunction<Integer, Command, Outcome> interceptor = (_, _) -> null;

    private final Map<Integer, List<IntConsumer>> restartListeners = new ConcurrentHashMap<>();
    private final Map<Integer, FailedDisks> failedDisks = new ConcurrentHashMap<>();
    private final RecentDeletions deletions = new RecentDeletions();
    private final NavigableMap<Long, List<Retirements.RetiredFile>> retiredBy = new ConcurrentSkipListMap<>();
    private volatile CatalogState state = CatalogState.EMPTY;

    /** The first version that each leadership logged. */
    private volatile PSortedMap<Long, Long> leaders = TreePMap.singleton(0L, 1L);

    /** As when the voters start again from an old copy of their folders. */
    synchronized void goBackTo(CatalogState earlier) {
        long leader = leaders.lastEntry().getValue() + 1;
        leaders = leaders.headMap(earlier.version(), true).plus(earlier.version() + 1, leader);
        retiredBy.tailMap(earlier.version(), false).clear();
        state = earlier;
    }

    void letTimePass(Duration time) {
        applyAfter(time, new Command.Nothing());
    }

    synchronized void applyAfter(Duration time, Command deletesNothing) {
        moveTo(state.apply(deletesNothing, state.clockMillis() + time.toMillis())
                .state());
        deletions.add(state.version(), List.of());
    }

    CatalogState state() {
        return state;
    }

    synchronized Outcome apply(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        deletions.add(step.state().version(), step.deletions());
        moveTo(step.state());
        return step.outcome();
    }

    private void moveTo(CatalogState next) {
        if (state.oldestKept() <= state.version()) {
            retiredBy.put(next.version(), Retirements.between(state, next));
        }
        state = next;
    }

    /** For one run of a node. */
    Catalog door(int node) {
        List<IntConsumer> listeners = new CopyOnWriteArrayList<>();
        if (restartListeners.put(node, listeners) != null) {
            restartListeners.values().forEach(some -> some.forEach(listener -> listener.accept(node)));
        }
        return new Catalog() {
            private CatalogState seen = CatalogState.EMPTY;

            @Override
            public int self() {
                return node;
            }

            @Override
            public synchronized CatalogState read() {
                seen = state;
                return seen;
            }

            @Override
            public synchronized CatalogState local() {
                return lagging.contains(node) ? seen : read();
            }

            @Override
            public Optional<Retirements> retiredAfter(long version, long latest) {
                long through = Math.min(latest, version + VERSIONS_IN_A_STRETCH);
                return Optional.of(new Retirements(
                                retiredBy.subMap(version, false, through, true).values().stream()
                                        .flatMap(List::stream)
                                        .toList(),
                                through))
                        .filter(_ -> isPastWithinReach);
            }

            @Override
            public Lineage lineage() {
                long version = local().version();
                return new Lineage(
                        new Tip(version, 0, leaders.floorEntry(version).getValue(), Position.EMPTY), leaders);
            }

            @Override
            public RecentDeletions recentDeletions() {
                return deletions;
            }

            @Override
            public RecentInsertions recentInsertions() {
                return new RecentInsertions();
            }

            @Override
            public Outcome submit(Command command) {
                Outcome intercepted = interceptor.apply(node, command);
                if (intercepted != null) {
                    return intercepted;
                }
                Outcome outcome = apply(command);
                read();
                return outcome;
            }

            @Override
            public boolean isUp(int other) {
                return up.contains(other);
            }

            @Override
            public boolean isSlow(int other) {
                return slow.contains(other);
            }

            @Override
            public FailedDisks failedDisks(int other) {
                return failedDisks.getOrDefault(other, FailedDisks.NONE);
            }

            @Override
            public void sayOfDisks(boolean areSlow, FailedDisks failed) {
                failedDisks.put(node, failed);
                if (areSlow) {
                    slowDisks.add(node);
                } else {
                    slowDisks.remove(node);
                }
            }

            @Override
            public OptionalInt leader() {
                return up.stream().mapToInt(Integer::intValue).min();
            }

            @Override
            public void onChange(Runnable listener) {}

            @Override
            public void onRestart(IntConsumer listener) {
                listeners.add(listener);
            }
        };
    }
}
