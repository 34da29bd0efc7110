package dev.tideline.columns;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.management.NotificationEmitter;

/** Tells how full the heap was around the last full collection. Only then is it known how much of it is alive. */
final class FullCollections {
    /**
     * @param usedBytes counts what is only softly reachable, too
     * @param oldBytes the size of the old generation. With more than this alive, every collection is a full one.
     * @param freeBytes what can be allocated without a collection
     */
    record Occupancy(long usedBytes, long oldBytes, long freeBytes) {}

    /** Null under a collector that nodes are not started with. */
    private final GarbageCollectorMXBean collector =
            ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                    .filter(candidate -> candidate.getName().contains("MarkSweep"))
                    .findAny()
                    .orElse(null);

    /** The listener runs on a thread of the runtime's, which falls far behind when collections follow each other closely. */
    void watch(Runnable listener) {
        if (collector instanceof NotificationEmitter emitter) {
            emitter.addNotificationListener((_, _) -> listener.run(), null, null);
        }
    }

    long count() {
        return collector == null ? 0 : collector.getCollectionCount();
    }

    /** How long all have taken together. */
    long nanos() {
        return collector == null ? 0 : TimeUnit.MILLISECONDS.toNanos(collector.getCollectionTime());
    }

    Optional<Occupancy> beforeLast() {
        return last().map(collection -> occupancy(collection.getMemoryUsageBeforeGc()));
    }

    Optional<Occupancy> afterLast() {
        return last().map(collection -> occupancy(collection.getMemoryUsageAfterGc()));
    }

    private Optional<GcInfo> last() {
        return Optional.ofNullable(collector).map(GarbageCollectorMXBean::getLastGcInfo);
    }

    private static Occupancy occupancy(Map<String, MemoryUsage> pools) {
        long used = 0;
        long old = 0;
        long free = 0;
        for (Map.Entry<String, MemoryUsage> pool : pools.entrySet()) {
            MemoryUsage usage = pool.getValue();
            if (pool.getKey().endsWith(" Gen")) {
                old = usage.getMax();
                free += old - usage.getUsed();
            } else if (pool.getKey().endsWith("Eden Space")) {
                free += usage.getCommitted() - usage.getUsed();
            } else if (!pool.getKey().endsWith("Survivor Space")) {
                continue;
            }
            used += usage.getUsed();
        }
        return new Occupancy(used, old, free);
    }
}
