package dev.tideline.dataflow.simulation;

import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.DiskLoad;
import dev.tideline.columns.segment.DiskQueue;
import dev.tideline.columns.segment.ReadGuard;
import dev.tideline.columns.segment.SegmentReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Real files for one simulated cluster, so that its scans miss the cache and read ahead. Clusters may share the folder. */
public final class SegmentFiles {
    private static final long USUAL_BYTES_PER_SECOND = 100_000_000;

    private final Path folder;
    private final long cacheBytes;
    private final int disks;
    private final Map<List<Integer>, DiskQueue> queues = new HashMap<>();
    private final Map<List<Integer>, Long> speeds = new HashMap<>();

    /** The cache and the disks are each node's. */
    public SegmentFiles(Path folder, long cacheBytes, int disks) {
        this.folder = folder;
        this.cacheBytes = cacheBytes;
        this.disks = disks;
    }

    /** It only says that it is slow. */
    public void slowDown(int node, int disk) {
        speeds.put(List.of(node, disk), USUAL_BYTES_PER_SECOND / 20);
    }

    /** Its clock stands still, so once shunned it stays so. */
    public DiskQueue queue(int node, int disk) {
        return queues.computeIfAbsent(List.of(node, disk), _ -> new DiskQueue(() -> 0));
    }

    DiskLoad load(int node) {
        return DiskLoad.ofAll(IntStream.range(0, disks)
                .mapToObj(disk -> new DiskLoad(0, speeds.getOrDefault(List.of(node, disk), USUAL_BYTES_PER_SECOND)))
                .toList());
    }

    void compareWith(int node, long usualBytesPerSecond) {
        speeds.forEach((disk, speed) -> {
            if (disk.getFirst() == node && new DiskLoad(0, speed).isSlowBeside(usualBytesPerSecond)) {
                queue(node, disk.getLast()).shun();
            }
        });
    }

    int disks() {
        return disks;
    }

    ChunkCache newCache() {
        return new ChunkCache(cacheBytes);
    }

    SegmentReader open(byte[] content, long checksum, ChunkCache cache, int node, int disk) {
        Path file = folder.resolve(Long.toHexString(checksum));
        try {
            if (!Files.exists(file)) {
                Path whole = Files.write(Files.createTempFile(folder, "new", ""), content);
                Files.move(whole, file, StandardCopyOption.ATOMIC_MOVE);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return SegmentReader.open(
                new ChunkCache.Key(file, checksum), ReadGuard.NONE, queue(node, disk), cache, () -> {});
    }
}
