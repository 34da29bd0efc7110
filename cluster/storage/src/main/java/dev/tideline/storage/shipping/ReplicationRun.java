package dev.tideline.storage.shipping;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.disk.FilePart;
import dev.tideline.storage.placement.Placement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of the {@link Replicator}, on the caller's thread. Each node gets its files in parcels, one
 * at a time. When a node fails or dawdles, its files are also sent to the next best, and the first
 * nodes to finish count, so long as that keeps the copies in different racks.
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

    /** How long a file waits for slow nodes of another rack, before it settles for fewer racks. */
    private static final int RACK_PATIENCE_POLLS = 40;

    private static final class File {
        final ReplicationFile cargo;
        /** Those that have stored it in this run, in the order in which they did. */
        final List<Integer> stored = new ArrayList<>();

        final List<Lane> lanes = new ArrayList<>();
        /** It has the copies that it will get, or its source could not be read. */
        boolean done;

        int stalledPolls;

        File(ReplicationFile cargo) {
            this.cargo = cargo;
        }

        List<Integer> holders() {
            List<Integer> holders = new ArrayList<>(cargo.segment().replicas());
            holders.addAll(stored);
            return holders;
        }

        boolean waitsForRacks() {
            return stalledPolls < RACK_PATIENCE_POLLS;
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
    private final Placement racks;
    /** Of holders that are too few, however many they are. */
    private final Predicate<List<Integer>> needAnotherRack;

    private final TransferPace transferPace;
    /** Empty unless the files are a small commit's. */
    private final Optional<CommitPace> commitPace;

    private final long upload;
    private final List<File> files;
    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    private int idlePolls;

    ReplicationRun(
            Replicas replicas,
            PeerHealth peers,
            Placement racks,
            Predicate<List<Integer>> needAnotherRack,
            TransferPace transferPace,
            Optional<CommitPace> commitPace,
            long upload,
            List<ReplicationFile> cargo) {
        this.replicas = replicas;
        this.peers = peers;
        this.racks = racks;
        this.needAnotherRack = needAnotherRack;
        this.transferPace = transferPace;
        this.commitPace = commitPace;
        this.upload = upload;
        this.files = cargo.stream().map(File::new).toList();
    }

    List<Segment> run() {
        while (idlePolls < MOST_IDLE_POLLS && !peers.waitsInVain(idlePolls * POLL_MILLIS)) {
            files.stream().filter(file -> !file.done).forEach(this::plan);
            if (files.stream().allMatch(file -> file.done || file.lanes.isEmpty())) {
                break;
            }
            lanes.values().forEach(this::sendParcel);
            for (Reply reply = awaitReply(); reply != null; reply = replies.poll()) {
                receive(reply.lane(), reply.failure());
            }
            lanes.values().forEach(this::checkPace);
        }
        return files.stream()
                .map(file -> file.cargo.segment().withReplicas(bestHolders(file)))
                .toList();
    }

    private void plan(File file) {
        List<Integer> holders = file.holders();
        List<Integer> apart = apart(file, holders);
        if (suffice(file, apart)) {
            file.done = true;
            return;
        }
        findTargets(file);
        file.done = suffice(file, holders)
                && file.lanes.stream()
                        .filter(lane -> racks.keepsRacksApart(lane.node, apart))
                        .noneMatch(lane -> !lane.stalled
                                || (file.waitsForRacks()
                                        && peers.isWithinReach(lane.node)
                                        && racks.areInOneRack(holders)));
    }

    private boolean suffice(File file, List<Integer> holders) {
        return holders.size() >= file.cargo.wanted() && !needAnotherRack.test(holders);
    }

    /**
     * Nodes that look bad are the last resort, since it may be our view of them that is wrong. But one that is up, and was
     * only slow of late, comes before another copy in a rack that has its share.
     */
    private void findTargets(File file) {
        if (suffice(file, apart(file, expectedHolders(file)))) {
            return;
        }
        IntPredicate good = node -> peers.isGoodTarget(node) && !isTroubled(node);
        IntPredicate up = node -> peers.isWithinReach(node) && failures(node) == 0;
        // One that was only late will still be quicker than a slow one, whose own clients would wait behind the file.
        IntPredicate quick = up.and(node -> !peers.isSlow(node));
        if (file.waitsForRacks()) {
            addTargetsApart(file, good);
            addTargetsApart(file, quick);
            addTargetsApart(file, up);
        }
        addTargets(file, good);
        addTargets(file, quick);
        addTargets(file, up);
        addTargets(file, node -> failures(node) == 0);
        addTargets(file, node -> failures(node) < MOST_FAILURES);
    }

    private void addTargetsApart(File file, IntPredicate usable) {
        List<Integer> apart = apart(file, expectedHolders(file));
        while (apart.size() < file.cargo.wanted()
                && addTarget(file, apart, usable.and(node -> racks.keepsRacksApart(node, apart)))) {
            apart.add(file.lanes.getLast().node);
        }
    }

    private void addTargets(File file, IntPredicate usable) {
        List<Integer> expected = expectedHolders(file);
        IntPredicate helps = node -> expected.size() + 1 < file.cargo.wanted()
                || !needAnotherRack.test(
                        Stream.concat(expected.stream(), Stream.of(node)).toList());
        while (!suffice(file, expected) && addTarget(file, expected, usable.and(helps))) {
            expected.add(file.lanes.getLast().node);
        }
    }

    private boolean addTarget(File file, List<Integer> beside, IntPredicate usable) {
        // The targets may have been worked out before a drain began, and its end relies on our knowing of it.
        IntPredicate fresh =
                node -> peers.isActive(node) && !file.stored.contains(node) && !file.lanes.contains(lanes.get(node));
        List<Integer> chosen = file.cargo.targets().choose(1, beside, fresh.and(usable));
        for (int node : chosen) {
            Lane lane = lanes.computeIfAbsent(node, _ -> new Lane(node, peers.isGoodTarget(node)));
            lane.waiting.add(file);
            file.lanes.add(lane);
        }
        return !chosen.isEmpty();
    }

    private static List<Integer> expectedHolders(File file) {
        List<Integer> expected = file.holders();
        file.lanes.stream().filter(lane -> !lane.stalled).forEach(lane -> expected.add(lane.node));
        return expected;
    }

    /** Those that held it before, and as many of the others as their racks have room for. */
    private List<Integer> apart(File file, List<Integer> nodes) {
        List<Integer> apart = new ArrayList<>(file.cargo.segment().replicas());
        for (int node : nodes) {
            if (!apart.contains(node) && racks.keepsRacksApart(node, apart)) {
                apart.add(node);
            }
        }
        return apart;
    }

    private List<Integer> bestHolders(File file) {
        List<Integer> best = Stream.concat(apart(file, file.stored).stream(), file.stored.stream())
                .distinct()
                .limit(Math.max(
                        file.cargo.wanted(), file.cargo.segment().replicas().size()))
                .toList();
        return needAnotherRack.test(best)
                ? best.stream().limit(file.cargo.wanted() - 1).toList()
                : best;
    }

    private void sendParcel(Lane lane) {
        if (lane.completing != null || (lane.failures > 0 && System.nanoTime() - lane.failedNanos < RETRY_NANOS)) {
            return;
        }
        List<FilePart> pieces = new ArrayList<>();
        List<File> completing = new ArrayList<>();
        for (int room = PARCEL_BYTES; room > 0 && pieces.size() < PARCEL_FILES && !lane.waiting.isEmpty(); ) {
            File file = lane.waiting.peek();
            FilePart piece = file.done ? null : piece(file, lane.offset, room);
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
            return new FilePart(
                    segment.id(),
                    segment.checksum(),
                    offset,
                    bytes,
                    offset + length == segment.bytes(),
                    file.cargo.freesRoom());
        } catch (IOException failure) {
            LOG.debug("Segment {} could not be read for copying: {}", segment.id(), failure.getMessage());
            file.done = true;
            return null;
        }
    }

    private void receive(Lane lane, Throwable failure) {
        for (File file : lane.completing) {
            file.lanes.remove(lane);
            if (failure == null) {
                file.stored.add(lane.node);
            }
        }
        lane.completing = null;
        if (failure == null) {
            idlePolls = 0;
            long nanos = System.nanoTime() - lane.sentNanos;
            commitPace.ifPresentOrElse(pace -> pace.took(nanos), () -> transferPace.took(nanos));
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
        } else if (nanosUntilLate(lane) <= 0) {
            lane.stalled = true;
            commitPace.orElseThrow().wasLate(lane.node);
        } else if (lane.wasGoodTarget && !peers.isGoodTarget(lane.node)) {
            // Another run has found it out, or a query has.
            lane.stalled = true;
        }
    }

    private long nanosUntilLate(Lane lane) {
        return commitPace.isEmpty() || lane.completing == null || lane.stalled
                ? Long.MAX_VALUE
                : lane.sentNanos + commitPace.get().patienceNanos() - System.nanoTime();
    }

    private boolean isTroubled(int node) {
        Lane lane = lanes.get(node);
        return lane != null && (lane.stalled || lane.failures > 0)
                || commitPace
                        .filter(pace -> pace.passesOver(node) || peers.isSlow(node))
                        .isPresent();
    }

    private int failures(int node) {
        Lane lane = lanes.get(node);
        return lane == null ? 0 : lane.failures;
    }

    private Reply awaitReply() {
        Cancellation.checkBeforeWaiting();
        try {
            long pollNanos = TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS);
            long untilLate = lanes.values().stream()
                    .mapToLong(this::nanosUntilLate)
                    .min()
                    .orElse(pollNanos);
            Reply reply = replies.poll(Math.min(pollNanos, untilLate), TimeUnit.NANOSECONDS);
            if (reply == null && untilLate >= pollNanos) {
                idlePolls++;
                peers.lookAround();
                files.stream()
                        .filter(file -> file.lanes.stream().anyMatch(lane -> lane.stalled))
                        .forEach(file -> file.stalledPolls++);
            }
            return reply;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The write was cancelled. Nothing was saved.");
        }
    }
}
