package dev.tideline.storage.ingest;

import dev.tideline.columns.table.Segment;
import dev.tideline.storage.shipping.Replicas;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks nodes whether they still have the files that they stored earlier. A load can take an hour,
 * disks are lost in that time, and nothing repairs a segment before it is committed.
 */
final class Confirmation {
    private static final long LEAST_PATIENCE_MILLIS = 300;
    private static final long MOST_PATIENCE_MILLIS = 2000;
    private static final long COPIED_BYTES_PER_MILLI = 100_000;

    private Confirmation() {}

    /** The same segments, each with only the replicas that vouched for it. */
    static List<Segment> of(List<Segment> segments, Replicas replicas) {
        Map<Integer, List<Segment>> byNode = new HashMap<>();
        for (Segment segment : segments) {
            segment.replicas()
                    .forEach(node ->
                            byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(segment));
        }
        Map<Integer, CompletableFuture<Set<Long>>> answers = new HashMap<>();
        byNode.forEach(
                (node, held) -> answers.put(node, replicas.confirm(node, held).exceptionally(_ -> Set.of())));
        CompletableFuture.allOf(byNode.keySet().stream()
                        .map(node -> answers.get(node)
                                .copy()
                                .completeOnTimeout(null, patienceMillis(byNode.get(node)), TimeUnit.MILLISECONDS))
                        .toArray(CompletableFuture[]::new))
                .join();

        List<Segment> confirmed = new ArrayList<>();
        for (Segment segment : segments) {
            List<Integer> prompt = segment.replicas().stream()
                    .filter(node -> answers.get(node).getNow(Set.of()).contains(segment.id()))
                    .toList();
            // A slow node is worth waiting for only if there is no other to copy from.
            confirmed.add(segment.withReplicas(
                    !prompt.isEmpty()
                            ? prompt
                            : segment.replicas().stream()
                                    .filter(node -> answers.get(node).join().contains(segment.id()))
                                    .toList()));
        }
        return confirmed;
    }

    /** About as long as it would take to copy the node's files again, which is what follows if it stays silent. */
    private static long patienceMillis(List<Segment> held) {
        long copying = held.size() + held.stream().mapToLong(Segment::bytes).sum() / COPIED_BYTES_PER_MILLI;
        return Math.min(LEAST_PATIENCE_MILLIS + copying, MOST_PATIENCE_MILLIS);
    }
}
