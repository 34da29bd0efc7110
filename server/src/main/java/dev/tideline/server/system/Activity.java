package dev.tideline.server.system;

import com.sun.management.OperatingSystemMXBean;
import dev.tideline.catalog.ReplicatedCatalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.Ignorable;
import dev.tideline.dataflow.host.ComputeThreads;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What each node has done since it started. The difference between two readings shows where a query's work falls. */
public final class Activity {
    private static final Channel CHANNEL = Channel.bulk(37);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Codec<Usage> CODEC = Codec.of(Usage.class);

    /**
     * A row of {@code system.activity}.
     *
     * @param messages about queries, from other nodes
     * @param computeMillis the processor time of the threads that work on rows
     * @param queryBytes not a total, but the memory that queries hold now
     * @param lagMillis not a total either, but how late the network thread has lately run
     */
    public record Usage(
            int node,
            long messages,
            long messageBytes,
            long computeMillis,
            long processMillis,
            long collectorMillis,
            long diskReadBytes,
            long queryBytes,
            @Ignorable boolean canVote,
            double lagMillis,
            long clockMicros) {}

    private final ReplicatedCatalog catalog;
    private final Calls calls;
    private final MemoryBudget budget;
    private final LongAdder messages = new LongAdder();
    private final LongAdder messageBytes = new LongAdder();

    public Activity(ReplicatedCatalog catalog, Transport transport, MemoryBudget budget) {
        this.budget = budget;
        this.catalog = catalog;
        this.calls =
                new Calls(transport, CHANNEL, (_, _) -> CompletableFuture.supplyAsync(() -> CODEC.encode(local())));
    }

    /** How many it has had about queries. */
    public long messages() {
        return messages.sum();
    }

    public void received(byte[] message) {
        messages.increment();
        messageBytes.add(message.length);
    }

    /** A node that does not answer is left out. */
    Stream<Usage> everywhere() {
        List<CompletableFuture<byte[]>> answers = catalog.local().members().stream()
                .map(Member::number)
                .filter(node -> node != catalog.self() && catalog.isWithinReach(node))
                .map(node -> calls.call(node, new byte[0], PATIENCE).exceptionally(_ -> null))
                .toList();
        return Stream.concat(
                Stream.of(local()),
                answers.stream()
                        .map(CompletableFuture::join)
                        .filter(Objects::nonNull)
                        .map(CODEC::decode));
    }

    private Usage local() {
        return new Usage(
                catalog.self(),
                messages.sum(),
                messageBytes.sum(),
                ComputeThreads.cpuNanos() / 1_000_000,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1_000_000,
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                diskReadBytes(),
                budget.occupiedOnNode(),
                catalog.canVote(),
                catalog.transport().lag().meanNanos() / 1000 / 1000.0,
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    /** Only Linux says; elsewhere it stays 0. */
    private static long diskReadBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/self/io")).stream()
                    .filter(line -> line.startsWith("read_bytes: "))
                    .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}
