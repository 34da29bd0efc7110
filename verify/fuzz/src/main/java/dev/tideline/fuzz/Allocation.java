package dev.tideline.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;

/** Fails if the process allocates more, until this is closed, than a small input can justify. */
final class Allocation implements AutoCloseable {
    private static final long MOST_BYTES = 512 << 20;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();

    private final long classesBefore = CLASSES.getTotalLoadedClassCount();
    private final long before = THREADS.getTotalThreadAllocatedBytes();

    @Override
    public void close() {
        long bytes = THREADS.getTotalThreadAllocatedBytes() - before;
        // Jazzer rewrites each class as it is loaded, and that is not the input's doing.
        if (bytes > MOST_BYTES && CLASSES.getTotalLoadedClassCount() == classesBefore) {
            throw new AssertionError("One input allocated " + (bytes >> 20) + " MB");
        }
    }
}
