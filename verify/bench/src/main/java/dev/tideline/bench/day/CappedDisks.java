package dev.tideline.bench.day;

import dev.tideline.bench.run.PageCache;
import dev.tideline.bench.run.ReadCaps;
import dev.tideline.bench.run.SmallPageCache;
import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives local nodes slow disks and a small system cache, from outside their processes, and counts what they read. */
final class CappedDisks implements AutoCloseable {
    private static final int SLOWNESS = 20;
    private static final Duration TRIM_PAUSE = Duration.ofMillis(40);

    /** A cap is for a node and a device, so a node's disks must be on different devices. */
    private record Disk(int node, Path folder, String device) {}

    private final DiskOptions options;
    private final @Nullable ReadCaps caps;
    private final List<ProcessHandle> processes;

    /** Those that are to be slow come first. */
    private final List<Disk> disks = new ArrayList<>();

    private final List<AtomicLong> peaks = new ArrayList<>();
    private final List<Thread> trimmers = new ArrayList<>();
    private final AtomicReference<@Nullable Exception> trimFailure = new AtomicReference<>();
    private final List<DiskUse> uses = new ArrayList<>();
    private long beganNanos;
    private long readBefore;

    /** @param cacheBytes the system's, for each node */
    CappedDisks(
            LocalNodes nodes,
            LocalCluster cluster,
            DiskOptions options,
            @Nullable ReadCaps caps,
            long cacheBytes,
            long seed)
            throws IOException {
        this.options = options;
        this.caps = caps;
        this.processes = cluster.nodes().stream()
                .map(node -> cluster.process(node).orElseThrow())
                .toList();
        for (int node : cluster.nodes()) {
            List<Path> folders = nodes.foldersOf(cluster, node);
            for (Path folder : folders) {
                disks.add(new Disk(node, folder, caps == null ? "" : ReadCaps.deviceOf(folder)));
                PageCache.evict(folder);
            }
            if (caps != null) {
                caps.add(node, processes.get(node));
            }
            AtomicLong peak = new AtomicLong();
            peaks.add(peak);
            trimmers.add(Thread.ofPlatform().daemon().start(() -> trim(new SmallPageCache(folders, cacheBytes), peak)));
        }
        Collections.shuffle(disks, new SplittableRandom(seed));
        cap();
    }

    /** So that warming up takes seconds. */
    void uncap() throws IOException {
        setRates(_ -> 1_000_000_000_000L);
    }

    void cap() throws IOException {
        slowDown(0);
    }

    void begin(DayPhase phase) throws IOException {
        slowDown(slowIn(phase));
        if (phase == DayPhase.SLOW_DISK_REPAIR) {
            loseFiles(disks.subList(0, slowIn(phase)));
        }
        peaks.forEach(peak -> peak.set(0));
        readBefore = readBytes();
        beganNanos = System.nanoTime();
    }

    void end(DayPhase phase) throws IOException {
        Exception failure = trimFailure.get();
        if (failure != null) {
            throw new IOException("The system's cache was not kept small: " + failure.getMessage(), failure);
        }
        double fastDisks = disks.size() - slowIn(phase) + (double) slowIn(phase) / SLOWNESS;
        uses.add(new DiskUse(
                phase,
                (System.nanoTime() - beganNanos) / 1e9,
                readBytes() - readBefore,
                caps == null ? Double.NaN : fastDisks * options.megabytesPerSecond * 1e6,
                peaks.stream().mapToLong(AtomicLong::get).sum()));
        cap();
    }

    /** How many analysts it takes to saturate them. */
    int scanners() {
        return options.scanners;
    }

    List<DiskUse> uses() {
        return List.copyOf(uses);
    }

    @Override
    public void close() {
        trimmers.forEach(Thread::interrupt);
    }

    /** The node finds each gone when a query or the scrub comes to it. */
    private void loseFiles(List<Disk> slow) throws IOException {
        int node = disks.stream()
                .mapToInt(Disk::node)
                .filter(candidate -> slow.stream().noneMatch(disk -> disk.node() == candidate))
                .findFirst()
                .orElseThrow(() -> new IOException("Every node has a slow disk."));
        for (Disk disk : disks) {
            for (Path file : disk.node() == node ? PageCache.filesIn(disk.folder()) : List.<Path>of()) {
                if (file.toString().endsWith(".segment")) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    private int slowIn(DayPhase phase) {
        return phase.slowsDisks() ? Math.min(options.slowDisks, disks.size()) : 0;
    }

    private void slowDown(int count) throws IOException {
        setRates(place -> options.megabytesPerSecond * 1_000_000L / (place < count ? SLOWNESS : 1));
    }

    private void setRates(IntToLongFunction bytesPerSecond) throws IOException {
        for (int place = 0; caps != null && place < disks.size(); place++) {
            Disk disk = disks.get(place);
            caps.cap(disk.node(), disk.device(), bytesPerSecond.applyAsLong(place));
        }
    }

    private void trim(SmallPageCache cache, AtomicLong peak) {
        try {
            while (true) {
                peak.accumulateAndGet(cache.trim(), Math::max);
                Thread.sleep(TRIM_PAUSE);
            }
        } catch (InterruptedException _) {
            // The day is over.
        } catch (IOException | RuntimeException failure) {
            trimFailure.set(failure);
        }
    }

    /** By Linux's count, so upkeep and reading ahead are in it. */
    private long readBytes() {
        return processes.stream().mapToLong(CappedDisks::readBytes).sum();
    }

    private static long readBytes(ProcessHandle process) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/io"))) {
            return lines.filter(line -> line.startsWith("read_bytes: "))
                    .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                    .sum();
        } catch (IOException failure) {
            throw new UncheckedIOException("A node has ended.", failure);
        }
    }
}
