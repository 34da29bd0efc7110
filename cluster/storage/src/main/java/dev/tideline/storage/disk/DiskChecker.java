package dev.tideline.storage.disk;

import dev.tideline.columns.DiskWatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What has not worked for as long as a node may be down no longer counts, whatever the cause. A disk has failed if no
 * {@link ProbeFile} has passed for that long, and a file counts as damaged if it could not be opened, or a read of it has
 * not returned. Both are tried again, and come back. Time is counted in beats, so a pause of the process condemns nothing.
 */
public final class DiskChecker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskChecker.class);
    private static final int PROBES_PER_PATIENCE = 6;
    private static final int PASSES_TO_RECOVER = 3;
    /** A probe that outlasts so many beats is slow, and so is a disk whose probes have been for so many. */
    private static final int QUICK_BEATS = 2;

    private static final int SLOW_FOR_BEATS = 8;
    private static final String HANGS = "it does not answer";

    private final SegmentStore store;
    private final Disk disk;
    private final ProbeFile probe;
    private final long patienceBeats;
    private final long probeBeats;
    private volatile long beats;
    private volatile @Nullable CompletableFuture<Optional<String>> running;

    // Only for the thread that beats.
    private long startedAt = Integer.MIN_VALUE;
    private long wellAt;
    private boolean wasQuick = true;
    private long slowSince;
    private int passes;
    private Map<Object, Long> overdueSince = Map.of();

    // Only for the thread that reviews.
    private long reviewAt;
    private int measuredListings;
    private final Map<ReplicaFile, Long> suspectedSince = new HashMap<>();

    public DiskChecker(SegmentStore store, Disk disk, Duration patience, Duration beat) {
        this.store = store;
        this.disk = disk;
        this.probe = new ProbeFile(store, disk);
        this.patienceBeats = Math.max(PROBES_PER_PATIENCE, patience.dividedBy(beat));
        this.probeBeats = patienceBeats / PROBES_PER_PATIENCE;
    }

    /** Call once a beat, on one thread. It never waits for the disk. */
    public void beat() {
        long now = beats + 1;
        beats = now;
        boolean isStuck = followOverdueCalls(now);
        followProbe(now);
        if (isStuck) {
            trouble(HANGS);
        }
        if (!disk.hasFailed() && (isStuck || now - wellAt >= patienceBeats)) {
            LOG.error("{} has failed, and its copies will be made again elsewhere: {}", disk, disk.problem);
            store.setFailed(disk, true);
        } else if (disk.hasFailed() && passes >= PASSES_TO_RECOVER) {
            LOG.warn("{} works again", disk);
            store.setFailed(disk, false);
        }
    }

    /** For the thread that beats. */
    public boolean isSlow() {
        return (running != null || !wasQuick) && beats - slowSince >= SLOW_FOR_BEATS;
    }

    /** Tries the files that could not be read again, and measures new ones. Call once a beat, on another thread. */
    public void review() {
        if (beats < reviewAt) {
            return;
        }
        reviewAt = beats + probeBeats;
        disk.suspects.removeIf(copy -> !store.isCurrent(copy));
        suspectedSince.keySet().retainAll(disk.suspects);
        for (ReplicaFile copy : List.copyOf(disk.suspects)) {
            if (store.opens(copy)) {
                disk.suspects.remove(copy);
                suspectedSince.remove(copy);
                if (copy.isDamaged()) {
                    store.verify(copy);
                }
            } else if (ProbeFile.isOutOfDescriptors()) {
                suspectedSince.clear();
                return;
            } else if (beats - suspectedSince.computeIfAbsent(copy, _ -> beats) >= patienceBeats) {
                store.markDamaged(copy);
            }
        }
        if (measuredListings != disk.listings) {
            measuredListings = disk.listings;
            disk.copies().stream().filter(copy -> copy.bytes == 0).forEach(store::bytes);
        }
    }

    private void followProbe(long now) {
        CompletableFuture<Optional<String>> run = running;
        if (run != null && run.isDone()) {
            running = null;
            wasQuick = now - startedAt <= QUICK_BEATS;
            // A shortage of memory in this process says nothing about the disk.
            run.exceptionally(_ -> Optional.empty()).join().ifPresentOrElse(this::trouble, () -> {
                disk.problem = null;
                passes = Math.min(passes + 1, PASSES_TO_RECOVER);
                wellAt = now;
            });
        } else if (run != null && now - startedAt >= 2 * probeBeats) {
            trouble(HANGS);
        } else if (run == null) {
            if (disk.problem == null) {
                wellAt = now;
            }
            if (now - startedAt >= probeBeats || !wasQuick) {
                slowSince = wasQuick ? now : slowSince;
                startedAt = now;
                running = DiskWatch.start(probe::run);
            }
        }
    }

    private void trouble(String problem) {
        disk.problem = problem;
        passes = 0;
    }

    /** Returns whether so many have long been stuck that no further call is tried. A busy disk's calls do come back. */
    private boolean followOverdueCalls(long now) {
        Map<Object, Long> since = new HashMap<>();
        boolean isStuck = false;
        for (DiskWatch watch : List.of(disk.queryReads, disk.upkeepReads, disk.writes)) {
            int stuck = 0;
            for (Map.Entry<?, Object> call : watch.overdue().entrySet()) {
                long began = overdueSince.getOrDefault(call.getKey(), now);
                since.put(call.getKey(), began);
                if (now - began >= patienceBeats) {
                    stuck++;
                    if (call.getValue() instanceof ReplicaFile copy) {
                        store.markDamaged(copy);
                        disk.suspects.add(copy);
                    }
                }
            }
            isStuck |= stuck >= DiskWatch.MOST_OVERDUE;
        }
        overdueSince = since;
        return isStuck;
    }

    /** Call once the beats have stopped, so that nothing is written to the folder afterwards. */
    @Override
    public void close() {
        CompletableFuture<Optional<String>> run = running;
        if (run != null) {
            run.handle((_, _) -> true)
                    .completeOnTimeout(false, 2, TimeUnit.SECONDS)
                    .join();
        }
    }
}
