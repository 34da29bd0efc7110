package dev.tideline.storage.shipping;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Asks nodes to read files that they stored earlier, and to say which still match their checksums. A load can take an
 * hour, disks are lost or damaged in that time, and nothing repairs a segment before it is committed.
 */
public final class Confirmation {
    private static final long LEAST_PATIENCE_MILLIS = 300;
    private static final long MOST_PATIENCE_MILLIS = 2000;
    private static final long COPIED_BYTES_PER_MILLI = 100_000;
    private static final long POLL_MILLIS = 100;
    private static final int BATCH_FILES = 256;

    private Confirmation() {}

    /** The same segments, each with only the replicas that vouched for it. */
    public static List<Segment> of(List<Segment> segments, Replicas replicas) {
        Map<Integer, Inquiry> inquiries = new HashMap<>();
        for (Segment segment : segments) {
            for (int node : segment.replicas()) {
                inquiries
                        .computeIfAbsent(node, _ -> new Inquiry(node, replicas))
                        .add(segment);
            }
        }
        try {
            inquiries.values().forEach(inquiry -> inquiry.askFrom(0));
            var allEnded = CompletableFuture.allOf(
                    inquiries.values().stream().map(inquiry -> inquiry.ended).toArray(CompletableFuture[]::new));
            while (inquiries.values().stream().anyMatch(Inquiry::isWorthWaitingFor)) {
                await(allEnded.copy().completeOnTimeout(null, POLL_MILLIS, TimeUnit.MILLISECONDS));
            }
            List<Segment> confirmed = new ArrayList<>();
            for (Segment segment : segments) {
                // A slow node is worth waiting for only if there is no other to copy from.
                if (vouchers(segment, inquiries).isEmpty()) {
                    segment.replicas().forEach(node -> await(inquiries.get(node).ended));
                }
                confirmed.add(segment.withReplicas(vouchers(segment, inquiries)));
            }
            return confirmed;
        } finally {
            inquiries.values().forEach(inquiry -> inquiry.ended.complete(null));
        }
    }

    /**
     * Fetches the files side by side. For each it asks its replicas in turn, and does not wait long for one before it
     * asks the next. A file that none has is empty.
     */
    public static List<Optional<byte[]>> fetch(List<Segment> segments, Replicas replicas) {
        List<Download> downloads = segments.stream().map(Download::new).toList();
        long patienceMillis = LEAST_PATIENCE_MILLIS
                + segments.stream().mapToLong(Segment::bytes).sum() / COPIED_BYTES_PER_MILLI;
        while (downloads.stream().anyMatch(Download::canAskAnother)) {
            await(CompletableFuture.allOf(downloads.stream()
                            .filter(Download::canAskAnother)
                            .map(download -> download.askAnother(replicas))
                            .toArray(CompletableFuture[]::new))
                    .completeOnTimeout(null, patienceMillis, TimeUnit.MILLISECONDS));
        }
        return downloads.stream().map(Download::awaitFile).toList();
    }

    private static List<Integer> vouchers(Segment segment, Map<Integer, Inquiry> inquiries) {
        return segment.replicas().stream()
                .filter(node -> inquiries.get(node).sound.contains(segment.id()))
                .toList();
    }

    private static void await(CompletableFuture<?> event) {
        try {
            while (!event.isDone()) {
                Cancellation.checkBeforeWaiting();
                event.copy()
                        .completeOnTimeout(null, POLL_MILLIS, TimeUnit.MILLISECONDS)
                        .get();
            }
        } catch (ExecutionException impossible) {
            throw new IllegalStateException(impossible);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The write was cancelled. Nothing was saved.");
        }
    }

    /** The requests for one file. */
    private static final class Download {
        private final Segment segment;
        private final CompletableFuture<Optional<byte[]>> file = new CompletableFuture<>();
        private final List<CompletableFuture<?>> requests = new ArrayList<>();

        Download(Segment segment) {
            this.segment = segment;
        }

        boolean canAskAnother() {
            return !file.isDone() && requests.size() < segment.replicas().size();
        }

        /** Completes when that replica has answered, or any has given the file. */
        CompletableFuture<?> askAnother(Replicas replicas) {
            requests.add(replicas.fetch(segment.replicas().get(requests.size()), segment)
                    .handle((bytes, _) -> bytes != null && file.complete(Optional.of(bytes))));
            return CompletableFuture.anyOf(file, requests.getLast());
        }

        Optional<byte[]> awaitFile() {
            CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
                    .thenRun(() -> file.complete(Optional.empty()));
            await(file);
            return file.join();
        }
    }

    /** The questions to one node. They go a batch at a time, so that none takes long, however large the load. */
    private static final class Inquiry {
        final Set<Long> sound = ConcurrentHashMap.newKeySet();
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        private final int node;
        private final Replicas replicas;
        private final List<Segment> held = new ArrayList<>();
        private long heldBytes;
        private volatile long askedAtNanos;

        Inquiry(int node, Replicas replicas) {
            this.node = node;
            this.replicas = replicas;
        }

        void add(Segment segment) {
            held.add(segment);
            heldBytes += segment.bytes();
        }

        void askFrom(int first) {
            if (first == held.size() || ended.isDone()) {
                ended.complete(null);
                return;
            }
            List<Segment> batch = batchFrom(first);
            askedAtNanos = System.nanoTime();
            replicas.confirm(node, batch)
                    .thenAccept(ids -> {
                        sound.addAll(ids);
                        askFrom(first + batch.size());
                    })
                    .exceptionally(_ -> {
                        ended.complete(null);
                        return null;
                    });
        }

        boolean isWorthWaitingFor() {
            return !ended.isDone()
                    && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedAtNanos) < patienceMillis();
        }

        private List<Segment> batchFrom(int first) {
            int end = first;
            for (long bytes = 0; end < held.size() && end - first < BATCH_FILES && bytes < Replicator.USUAL_BYTES; ) {
                bytes += held.get(end++).bytes();
            }
            return held.subList(first, end);
        }

        /** About as long as it would take to copy the node's files again, which is what follows if it stays silent. */
        private long patienceMillis() {
            long copying = held.size() + heldBytes / COPIED_BYTES_PER_MILLI;
            return Math.min(LEAST_PATIENCE_MILLIS + copying, MOST_PATIENCE_MILLIS);
        }
    }
}
