package dev.tideline.fuzz;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.ThreadMXBean;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Fails if the process allocates more, until this is closed, than a small input can justify.
 *
 * <p>The JVM's count of what threads have allocated reads their buffers' pointers without a lock. If a thread is just
 * changing buffers, the count jumps by an address in the heap. So it is believed only if the heap bears it out.
 */
final class Allocation implements AutoCloseable {
    private static final long MOST_BYTES = 512 << 20;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();
    private static final List<GarbageCollectorMXBean> COLLECTORS =
            ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);

    private final long classesBefore = CLASSES.getTotalLoadedClassCount();
    private final long usedBefore = usedBytes();
    private final long[] collectionsBefore = COLLECTORS.stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionCount)
            .toArray();

    private final LongSupplier count;
    private final long before;

    Allocation() {
        this(THREADS::getTotalThreadAllocatedBytes);
    }

    Allocation(LongSupplier count) {
        this.count = count;
        this.before = count.getAsLong();
    }

    @Override
    public void close() {
        long bytes = count.getAsLong() - before;
        // Jazzer rewrites each class as it is loaded, and that is not the input's doing.
        if (bytes > MOST_BYTES && CLASSES.getTotalLoadedClassCount() == classesBefore && heapBearsItOut()) {
            throw new AssertionError("One input allocated " + (bytes >> 20) + " MB");
        }
    }

    private boolean heapBearsItOut() {
        long bytes = usedBytes() - usedBefore;
        for (int collector = 0; collector < collectionsBefore.length; collector++) {
            long collections = COLLECTORS.get(collector).getCollectionCount() - collectionsBefore[collector];
            if (collections > 1) {
                // Only the last is on record, and the heap does not fill twice for nothing.
                return true;
            }
            if (collections == 1) {
                GcInfo last = COLLECTORS.get(collector).getLastGcInfo();
                bytes += usedBytes(last.getMemoryUsageBeforeGc()) - usedBytes(last.getMemoryUsageAfterGc());
            }
        }
        return bytes > MOST_BYTES;
    }

    private static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private static long usedBytes(Map<String, MemoryUsage> pools) {
        return pools.values().stream().mapToLong(MemoryUsage::getUsed).sum();
    }
}
