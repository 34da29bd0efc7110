package dev.tideline.server.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A new process interprets its code, and then spends longer compiling it than running it. So in its spare time a node
 * runs common shapes of query on a {@link MockCluster}, and throws the rows away. A node with many cores does so at once,
 * however busy it is: that takes one or two, whereas a loop that is not yet optimised stalls all those that share it.
 */
public final class Rehearsal {
    /** The system property that asks for one. */
    public static final String PROPERTY = "tideline.rehearse";

    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

    /** Enough for loops over rows to be optimised. A method that each query calls once waits for real profiles. */
    private static final int QUERIES = 700;

    private static final long LEAST_HEAP_FOR_LARGE_TABLES = 6L << 30;

    private record ThisMachine(OperatingSystemMXBean system, LongSupplier activity) implements SpareTime.Machine {
        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        public long processorNanos() {
            return system.getProcessCpuTime();
        }

        @Override
        public long queryActivity() {
            return activity.getAsLong();
        }

        @Override
        public void sleep(long nanos) {
            LockSupport.parkNanos(nanos);
        }
    }

    private Rehearsal() {}

    /**
     * Returns at once.
     *
     * @param queryActivity changes whenever the node does anything for a real query
     */
    public static void start(LongSupplier queryActivity) {
        SpareTime spare = new SpareTime(
                new ThisMachine(ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class), queryActivity),
                Runtime.getRuntime().availableProcessors());
        Thread.ofPlatform()
                .name("rehearsal")
                .stackSize(DeepStack.BYTES)
                .daemon()
                .start(() -> run(spare));
    }

    /** In each, a question mark stands for a number from 10 to 99. */
    static List<String> shapes() {
        try (InputStream in = requireNonNull(Rehearsal.class.getResourceAsStream("rehearsal.sql"))) {
            return new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("--"))
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Engines as on nodes of one core. */
    static MockCluster smallCluster(MockTables tables) {
        return new MockCluster(tables, 1, Sizes.USUAL.with(memoryFor(tables)));
    }

    /** Engines as on large nodes, with limits so low that the tables pass for large ones. */
    static MockCluster largeCluster(MockTables tables) {
        Sizes sizes = new Sizes(1 << 16, 1 << 22, 1 << 22, 2048, 20_000, 50_000, 40_000, 4 << 20, memoryFor(tables));
        return new MockCluster(tables, Host.LEAST_CORES_OF_LARGE, sizes);
    }

    private static Memory memoryFor(MockTables tables) {
        return Memory.of(tables.bytesPerEngine(), 1);
    }

    private static void run(SpareTime spare) {
        UntouchedHeap heap = new UntouchedHeap();
        boolean isLarge = Runtime.getRuntime().availableProcessors() >= Host.LEAST_CORES_OF_LARGE;
        Runnable turn = isLarge ? () -> {} : spare::await;
        Runnable beforeQuery = () -> {
            turn.run();
            heap.touchSome();
        };
        try {
            MockTables small = new MockTables(MockTables.Size.SMALL, turn);
            // Code that is optimised for one kind of data is thrown away at the first of another, so they take turns.
            if (isLarge && Runtime.getRuntime().maxMemory() >= LEAST_HEAP_FOR_LARGE_TABLES) {
                MockTables large = new MockTables(MockTables.Size.LARGE, turn);
                try (MockCluster first = smallCluster(small);
                        MockCluster second = largeCluster(large);
                        MockCluster third = smallCluster(large)) {
                    rehearse(List.of(first, second, first, third), beforeQuery);
                }
            } else {
                try (MockCluster only = smallCluster(small)) {
                    rehearse(List.of(only), beforeQuery);
                }
            }
            do {
                spare.await();
            } while (heap.touchSome());
            LOG.info("This node has warmed up");
        } catch (SqlException failure) {
            LOG.info("This node has stopped warming up: {}", failure.getMessage());
        } catch (OutOfMemoryError failure) {
            LOG.info(
                    "This node has stopped warming up: {}",
                    Heap.survive(failure).getMessage());
        }
    }

    private static void rehearse(List<MockCluster> clusters, Runnable beforeQuery) {
        List<String> shapes = shapes();
        for (int round = 0, number = 0; number < QUERIES; round++) {
            clusters.forEach(MockCluster::emptyCache);
            for (int shape = 0; shape < shapes.size(); shape++, number++) {
                beforeQuery.run();
                clusters.get((round + shape) % clusters.size())
                        .run(shapes.get(shape).replace("?", Integer.toString(10 + number * 37 % 89)));
            }
        }
    }
}
