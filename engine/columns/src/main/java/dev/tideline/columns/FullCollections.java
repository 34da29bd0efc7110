package dev.tideline.columns;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Map;
import java.util.function.Consumer;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** Tells what each full collection left in the heap, a moment after it. Only then is that known. */
final class FullCollections {
    /**
     * @param liveBytes counts what is only softly reachable, too
     * @param oldBytes the size of the old generation. With more than this alive, every collection is a full one.
     * @param freeBytes what can be allocated before the next one
     */
    record Outcome(long liveBytes, long oldBytes, long freeBytes) {}

    private FullCollections() {}

    static void watch(Consumer<Outcome> listener) {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ((NotificationEmitter) collector).addNotificationListener((news, _) -> hear(news, listener), null, null);
        }
    }

    private static void hear(Notification news, Consumer<Outcome> listener) {
        GarbageCollectionNotificationInfo collection =
                GarbageCollectionNotificationInfo.from((CompositeData) news.getUserData());
        if (!collection.getGcAction().equals("end of major GC")) {
            return;
        }
        long live = 0;
        long old = 0;
        long free = 0;
        for (Map.Entry<String, MemoryUsage> pool :
                collection.getGcInfo().getMemoryUsageAfterGc().entrySet()) {
            MemoryUsage usage = pool.getValue();
            if (pool.getKey().endsWith(" Gen")) {
                old = usage.getMax();
                free += old - usage.getUsed();
            } else if (pool.getKey().endsWith("Eden Space")) {
                free += usage.getCommitted() - usage.getUsed();
            } else if (!pool.getKey().endsWith("Survivor Space")) {
                continue;
            }
            live += usage.getUsed();
        }
        if (old > 0) {
            listener.accept(new Outcome(live, old, free));
        }
    }
}
