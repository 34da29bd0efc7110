package dev.tideline.server.handover;

import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.state.Footprint;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Tip;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;

/**
 * Earlier versions of the catalog, from which a read can start over. Any of the last half minute's is made again from a
 * checkpoint and the log. An older one is kept, with its files, while some gateway keeps asking for that. One thread
 * calls {@link #tick}, and any the rest.
 */
final class KeptSnapshots {
    private static final int TICKS_BETWEEN_CHECKPOINTS = 2;
    private static final int TICKS_KEPT = 30;

    private record Wish(List<Long> versions, long tick) {}

    private final int self;
    private final LocalCatalog copy;
    private final LongFunction<Runnable> pin;
    private final long mostBytes;
    private final Map<Integer, Wish> wishes = new ConcurrentHashMap<>();

    /** Checkpoints and wanted versions alike. */
    private final NavigableMap<Long, History> kept = new ConcurrentSkipListMap<>();

    /** When the catalog was last seen to be at each. */
    private final Map<Long, Long> checkpoints = new HashMap<>();

    private final Map<Long, Runnable> unpins = new HashMap<>();

    /** What each holds that a later one does not, by the two versions. */
    private Map<List<Long>, Long> weights = new HashMap<>();

    private volatile long ticks;

    /**
     * @param pin keeps a version's files, and gives what lets them go
     * @param mostBytes for what has since been dropped or replaced. Beyond it the oldest versions are given up.
     */
    KeptSnapshots(int self, LocalCatalog copy, LongFunction<Runnable> pin, long mostBytes) {
        this.self = self;
        this.copy = copy;
        this.pin = pin;
        this.mostBytes = mostBytes;
    }

    void wish(int gateway, List<Long> versions) {
        wishes.put(gateway, new Wish(versions, ticks));
    }

    /** It may apply some seconds of the log. */
    Optional<History> at(long version) {
        History latest = copy.history();
        if (latest.version() <= version) {
            return Optional.of(latest).filter(history -> history.version() == version);
        }
        return Optional.ofNullable(kept.floorEntry(version)).flatMap(floor -> copy.replay(floor.getValue(), version));
    }

    /** Whether {@link #at} would find it, once this node has caught up. */
    boolean has(long version) {
        Long floor = kept.floorKey(version);
        return version >= copy.version()
                || kept.containsKey(version)
                || (floor != null && copy.tip(floor + 1).isPresent());
    }

    Optional<Tip> tip(long version) {
        return copy.tip(version).or(() -> Optional.ofNullable(kept.get(version)).map(History::tip));
    }

    /** Call once a second. */
    void tick() {
        long now = ticks + 1;
        ticks = now;
        History latest = copy.history();
        if (now % TICKS_BETWEEN_CHECKPOINTS == 1 && latest.version() > 0) {
            kept.put(latest.version(), latest);
            checkpoints.put(latest.version(), now);
        }
        checkpoints.values().removeIf(seen -> now - seen > TICKS_KEPT);
        wishes.entrySet()
                .removeIf(wish -> wish.getKey() != self && now - wish.getValue().tick() > TICKS_KEPT);

        Set<Long> wanted = new HashSet<>();
        wishes.values().forEach(wish -> wanted.addAll(wish.versions()));
        for (long version : wanted) {
            if (!unpins.containsKey(version)) {
                at(version).ifPresent(history -> {
                    kept.put(version, history);
                    unpins.put(version, pin.apply(version));
                });
            }
        }
        unpins.forEach((version, unpin) -> {
            if (!wanted.contains(version)) {
                unpin.run();
            }
        });
        unpins.keySet().retainAll(wanted);
        kept.keySet().removeIf(version -> !wanted.contains(version) && !checkpoints.containsKey(version));
        keepWithinBudget(latest);
    }

    /** One that is given up stays among the pins, so that it is not made again every second. */
    private void keepWithinBudget(History latest) {
        Map<List<Long>, Long> weighed = new HashMap<>();
        long bytes = 0;
        History later = latest;
        for (History history :
                kept.headMap(latest.version(), false).descendingMap().values()) {
            List<Long> pair = List.of(history.version(), later.version());
            Long known = weights.get(pair);
            long weight = known != null ? known : Footprint.dropped(history.state(), later.state());
            if (bytes + weight > mostBytes) {
                kept.headMap(history.version(), true).clear();
                break;
            }
            weighed.put(pair, weight);
            bytes += weight;
            later = history;
        }
        weights = weighed;
    }
}
