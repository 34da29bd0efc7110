package dev.tideline.drill.faults;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.clients.Gateways;
import dev.tideline.drill.history.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Looks at the disks themselves, once the clients have stopped. It damages files that no query will read, and waits
 * until the disks hold just what {@code system.replicas} says: three equal files for each segment, and no others.
 */
public record Inspector(LocalCluster cluster, Gateways gateways, List<Integer> nodes) {
    /** While a node is down, files are kept for five minutes. */
    private static final Duration LIMIT = Duration.ofMinutes(7);

    private static final String SUFFIX = ".segment";
    private static final int COPIES = 3;

    private record Copy(long segment, int node) {}

    public Event.Inspection damageAndInspect(Random random) throws IOException, InterruptedException {
        // Damage to a file that is about to be deleted would prove nothing.
        Event.Inspection before = awaitOrder(0);
        if (!isInOrder(before)) {
            return before;
        }
        int damaged = 0;
        for (int node :
                random.ints(0, nodes.size()).distinct().limit(2).map(nodes::get).toArray()) {
            damaged +=
                    Disks.flipBytes(new ArrayList<>(segmentFiles(node)), random).size();
        }
        return awaitOrder(damaged);
    }

    private static boolean isInOrder(Event.Inspection found) {
        return found.unsound().isEmpty() && found.leftOver().isEmpty();
    }

    private Event.Inspection awaitOrder(int damaged) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + LIMIT.toNanos();
        while (true) {
            Thread.sleep(1_000);
            Event.Inspection found = inspect(damaged);
            if (isInOrder(found) || System.nanoTime() - deadline > 0) {
                return found;
            }
        }
    }

    private Event.Inspection inspect(int damaged) throws IOException {
        Map<Long, Set<Integer>> holders = new HashMap<>();
        gateways.run(
                nodes.getFirst(),
                "",
                "SELECT segment, node FROM system.replicas",
                row -> holders.computeIfAbsent(Long.valueOf(row[0]), _ -> new HashSet<>())
                        .add(Integer.valueOf(row[1])));
        Map<Copy, Long> checksums = checksums();
        List<String> unsound = new ArrayList<>();
        holders.forEach((segment, listed) -> {
            List<Long> found = listed.stream()
                    .map(node -> checksums.remove(new Copy(segment, node)))
                    .toList();
            if (found.size() < COPIES || found.contains(null) || new HashSet<>(found).size() > 1) {
                unsound.add("segment %d on %s has checksums %s".formatted(segment, listed, found));
            }
        });
        return new Event.Inspection(
                damaged,
                unsound,
                checksums.keySet().stream().map(Copy::toString).toList());
    }

    private Map<Copy, Long> checksums() throws IOException {
        Map<Copy, Long> checksums = new HashMap<>();
        for (int node : nodes) {
            for (Path file : segmentFiles(node)) {
                try {
                    CRC32C checksum = new CRC32C();
                    checksum.update(Files.readAllBytes(file));
                    String id = file.getFileName().toString().split("-")[0];
                    checksums.put(new Copy(Long.parseUnsignedLong(id, 16), node), checksum.getValue());
                } catch (NoSuchFileException _) {
                    // The node has just deleted it.
                }
            }
        }
        return checksums;
    }

    private List<Path> segmentFiles(int node) throws IOException {
        return Disks.files(cluster.dataDirectory(node)).stream()
                .filter(file -> file.toString().endsWith(SUFFIX))
                .toList();
    }
}
