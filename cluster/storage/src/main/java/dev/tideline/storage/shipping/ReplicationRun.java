package dev.tideline.storage.shipping;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.disk.FilePart;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of the {@link Replicator}, on the caller's thread. Each node gets its files in parcels, one
 * at a time. When a node fails or dawdles, its files are also sent to the next best, and the first
 * nodes to finish count.
 */
final class ReplicationRun {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicationRun.class);
    private static final int PARCEL_BYTES = 1 << 20;
    private static final int PARCEL_FILES = 64;

    /** A file's last parcel makes its receiver read all of it back. */
    private static final long VERIFYING_NANOS_PER_BYTE = 10;

    private static final long RETRY_NANOS = Duration.ofMillis(250).toNanos();
    private static final int MOST_FAILURES = 4;
    private static final long POLL_MILLIS = 100;

    /** Counted rather than timed, so that a write survives a pause of its own gateway. */
    private static final long MOST_IDLE_POLLS = Replicas.TIMEOUT.toMillis() / POLL_MILLIS;

    private static final class File {
        final ReplicationFile cargo;
        final List<Integer> holders;
        final List<Lane> lanes = new ArrayList<>();

        /** Its source could not be read, so it stays with the holders that it has. */
        boolean unreadable;

        File(ReplicationFile cargo) {
            this.cargo = cargo;
            this.holders = new ArrayList<>(cargo.segment().replicas());
        }

        boolean isDone() {
            return unreadable || holders.size() >= cargo.wanted();
        }
    }

    /** The files on their way to one node. */
    private static final class Lane {
        final int node;
        final boolean wasGoodTarget;
        final Deque<File> waiting = new ArrayDeque<>();
        /** How much of the first waiting file has been sent. */
        int offset;
        /** The files that the parcel in flight completes, or null if none is in flight. */
        List<File> completing;

        long sentNanos;
        boolean stalled;
        int failures;
        long failedNanos;

        Lane(int node, boolean wasGoodTarget) {
            this.node = node;
            this.wasGoodTarget = wasGoodTarget;
        }
    }

    private record Reply(Lane lane, Throwable failure) {}

    private final Replicas replicas;
    private final PeerHealth peers;
    private final TransferPace transferPace;
    private final long upload;
    private final List<File> files;
    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    private int idlePolls;

    ReplicationRun(
            Replicas replicas, PeerHealth peers, TransferPace transferPace, long upload, List<ReplicationFile> cargo) {
        this.replicas = replicas;
        this.peers = peers;
        this.transferPace = transferPace;
        this.upload = upload;
        this.files = cargo.stream().map(File::new).toList();
    }

    List<Segment> run() {
        while (idlePolls < MOST_IDLE_POLLS) {
            List<File> unfinished =
                    files.stream().filter(file -> !file.isDone()).toList();
            unfinished.forEach(this::findTargets);
            if (unfinished.stream().allMatch(file -> file.lanes.isEmpty())) {
                break;
            }
            lanes.values().forEach(this::sendParcel);
            for (Reply reply = awaitReply(); reply != null; reply = replies.poll()) {
                receive(reply.lane(), reply.failure());
            }
            lanes.values().forEach(this::checkPace);
        }
        return files.stream()
                .map(file -> file.cargo.segment().withReplicas(List.copyOf(file.holders)))
                .toList();
    }

    /** Nodes that look bad are the last resort, since it may be our view of them that is wrong. */
    private void findTargets(File file) {
        addTargets(file, node -> peers.isGoodTarget(node) && !isTroubled(node));
        addTargets(file, node -> peers.isUp(node) && failures(node) == 0);
        addTargets(file, node -> failures(node) == 0);
        addTargets(file, node -> failures(node) < MOST_FAILURES);
    }

    private void addTargets(File file, IntPredicate usable) {
        List<Integer> counted = new ArrayList<>(file.holders);
        file.lanes.stream().filter(lane -> !lane.stalled).forEach(lane -> counted.add(lane.node));
        int missing = file.cargo.wanted() - counted.size();
        if (missing <= 0) {
            return;
        }
        // The targets may have been worked out before a drain began, and its end relies on our knowing of it.
        IntPredicate fresh = node -> peers.isActive(node) && !file.lanes.contains(lanes.get(node));
        for (int node : file.cargo.targets().choose(missing, counted, fresh.and(usable))) {
            Lane lane = lanes.computeIfAbsent(node, _ -> new Lane(node, peers.isGoodTarget(node)));
            lane.waiting.add(file);
            file.lanes.add(lane);
        }
    }

    private void sendParcel(Lane lane) {
        if (lane.completing != null || (lane.failures > 0 && System.nanoTime() - lane.failedNanos < RETRY_NANOS)) {
            return;
        }
        List<FilePart> pieces = new ArrayList<>();
        List<File> completing = new ArrayList<>();
        for (int room = PARCEL_BYTES; room > 0 && pieces.size() < PARCEL_FILES && !lane.waiting.isEmpty(); ) {
            File file = lane.waiting.peek();
            FilePart piece = file.isDone() ? null : piece(file, lane.offset, room);
            if (piece != null) {
                pieces.add(piece);
                room -= piece.bytes().length;
                lane.offset += piece.bytes().length;
                if (!piece.last()) {
                    break;
                }
                completing.add(file);
            }
            lane.waiting.remove();
            lane.offset = 0;
        }
        if (!pieces.isEmpty()) {
            lane.completing = completing;
            lane.sentNanos = System.nanoTime();
            replicas.store(lane.node, upload, pieces)
                    .whenComplete((_, failure) -> replies.add(new Reply(lane, failure)));
        }
    }

    /** Null if the file cannot be read. */
    private static FilePart piece(File file, int offset, int mostBytes) {
        Segment segment = file.cargo.segment();
        int length = (int) Math.min(segment.bytes() - offset, mostBytes);
        try {
            byte[] bytes = file.cargo.bytes().read(offset, length);
            return new FilePart(segment.id(), segment.checksum(), offset, bytes, offset + length == segment.bytes());
        } catch (IOException failure) {
            LOG.debug("Segment {} could not be read for copying: {}", segment.id(), failure.getMessage());
            file.unreadable = true;
            return null;
        }
    }

    private void receive(Lane lane, Throwable failure) {
        for (File file : lane.completing) {
            file.lanes.remove(lane);
            if (failure == null && !file.isDone()) {
                file.holders.add(lane.node);
            }
        }
        lane.completing = null;
        if (failure == null) {
            idlePolls = 0;
            transferPace.took(System.nanoTime() - lane.sentNanos);
            if (!lane.stalled) {
                peers.trust(lane.node);
            }
            lane.stalled = false;
        } else {
            LOG.debug("Node {} could not store files: {}", lane.node, failure.getMessage());
            peers.suspect(lane.node);
            lane.waiting.forEach(file -> file.lanes.remove(lane));
            lane.waiting.clear();
            lane.offset = 0;
            lane.stalled = false;
            lane.failures++;
            lane.failedNanos = System.nanoTime();
        }
    }

    private void checkPace(Lane lane) {
        if (lane.completing == null || lane.stalled) {
            return;
        }
        long completedBytes = lane.completing.stream()
                .mapToLong(file -> file.cargo.segment().bytes())
                .sum();
        long patience = transferPace.patienceNanos(peers.areMany()) + completedBytes * VERIFYING_NANOS_PER_BYTE;
        if (System.nanoTime() - lane.sentNanos > patience) {
            lane.stalled = true;
            peers.suspect(lane.node);
        } else if (lane.wasGoodTarget && !peers.isGoodTarget(lane.node)) {
            // Another run has found it out, or a query has.
            lane.stalled = true;
        }
    }

    private boolean isTroubled(int node) {
        Lane lane = lanes.get(node);
        return lane != null && (lane.stalled || lane.failures > 0);
    }

    private int failures(int node) {
        Lane lane = lanes.get(node);
        return lane == null ? 0 : lane.failures;
    }

    private Reply awaitReply() {
        try {
            Reply reply = replies.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
            idlePolls += reply == null ? 1 : 0;
            return reply;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The write was cancelled. Nothing was saved.");
        }
    }
}
