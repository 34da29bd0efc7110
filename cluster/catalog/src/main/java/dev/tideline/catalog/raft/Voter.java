package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Checksummed;
import dev.tideline.catalog.copy.Fork;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.catalog.liveness.Liveness;
import dev.tideline.catalog.raft.RaftMessage.Reply;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.columns.Heap;
import dev.tideline.transport.Address;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps Ratis running on this node for as long as it is a voter, or other voters treat it as one.
 * Whatever goes wrong, the cure is the same: start again behind the fence, with no files if need be.
 * The exception is whole files that this build cannot read. They are left as they are, and the voter stops for good.
 * It starts and closes Ratis only while threads can be had. If one is refused just then after all, it closes what is left, and tries again.
 */
public final class Voter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
    static final Channel CHANNEL = Channel.urgent(13);
    private static final long FENCED_TICK_MILLIS = 25;
    private static final long TICK_MILLIS = 500;
    private static final long RESTART_MILLIS = 1000;
    private static final Duration RETIRE_AFTER = Duration.ofSeconds(30);

    private final VoterSettings settings;
    private final Transport transport;
    private final LocalCatalog copy;
    private final Liveness liveness;
    private final RaftDisk disk;
    final Calls calls;
    final SeedSurvey survey;

    private final CountDownLatch closing = new CountDownLatch(1);
    private final Thread supervisor =
            Thread.ofPlatform().name("raft-supervisor").daemon().unstarted(this::supervise);

    /** Whether Ratis has been told to close, and may not have. Only the supervisor uses it. */
    private boolean isClosing;

    private volatile RaftRun run;
    private volatile Canvass canvass;
    private volatile long wantedNanos;

    /** When it last may have had a seat, or a leader or a candidate addressed it. A mere question does not count. */
    private volatile long logNeededNanos = System.nanoTime();

    private volatile boolean diskFailing;
    private volatile Throwable unreadable;
    private volatile long accepted;
    private boolean override;
    private boolean knownDamaged;
    private @Nullable RetiredLog retired;

    public Voter(VoterSettings settings, Transport transport, LocalCatalog copy, Liveness liveness) {
        this.settings = settings;
        this.transport = transport;
        this.copy = copy;
        this.liveness = liveness;
        this.disk = new RaftDisk(settings.directory());
        this.override = settings.trustDisk();
        boolean likelyVoter = transport.self() < settings.founders().size()
                || disk.exists()
                || copy.bookmark().voters().containsKey(transport.self());
        this.wantedNanos = System.nanoTime() - (likelyVoter ? 0 : RETIRE_AFTER.toNanos());
        this.calls = new Calls(
                transport,
                CHANNEL,
                (from, bytes) -> serve(from, Checksummed.decode(RaftMessage.CODEC, bytes))
                        .thenApply(reply -> Checksummed.encode(RaftMessage.REPLIES, reply)));
        this.survey = new SeedSurvey(calls, settings);
        supervisor.start();
    }

    /** Whether this node takes its full part in Raft, or cannot because its disk takes no writes. */
    public boolean hasSettled() {
        return diskFailing || hasCaughtUp();
    }

    public boolean hasCaughtUp() {
        return run instanceof RaftRun running && running.fence.hasCaughtUp();
    }

    /** On a full disk Ratis goes on for as long as its log has room, but would fail at the next election. */
    public boolean canVote() {
        return hasCaughtUp() && disk.hasRoom();
    }

    /** Call once the node has accepted a catalog as its own. A log of any other is then set aside. */
    public void accept(long catalog) {
        accepted = catalog;
    }

    /** Throws if this voter has stopped for good. */
    public void checkReadable() {
        if (unreadable != null) {
            throw new IllegalStateException(
                    "Node %d cannot read what its catalog has committed: %s. Use the build that wrote %s; see docs/operate/restarts.md."
                            .formatted(transport.self(), unreadable.getMessage(), settings.directory()));
        }
    }

    /** For whom this voter is waiting, if it is. */
    public Optional<String> waiting() {
        return Optional.ofNullable(canvass).map(Canvass::waiting);
    }

    /** The voters that this node knows of without a catalog. The logs may name one that no bookmark does yet. */
    public Map<Integer, Address> knownVoters() {
        Map<Integer, Address> known = new HashMap<>(copy.bookmark().voters());
        if (canvass instanceof Canvass running) {
            known.putAll(running.asked());
        }
        return known;
    }

    /** Null unless Ratis is running here. */
    RaftRun run() {
        return run;
    }

    private CompletableFuture<Reply> serve(int from, RaftMessage message) {
        return switch (message) {
            case RaftMessage.FromHistory sent -> passToRatis(from, sent);

            case RaftMessage.Ping _ -> running().inbox.ping();
            case RaftMessage.AskReport(long start, Address address) -> {
                transport.addPeer(from, address);
                if (canvass instanceof Canvass own) {
                    own.askedBy(from, address);
                }
                yield inbox().report(from, start);
            }
            case RaftMessage.AskForCluster _ ->
                objectionToFounding()
                        .thenCombine(survey.askBelow(transport.self()), (own, below) -> own.or(() -> below))
                        .thenCompose(objection -> aside(objection.orElse("").getBytes(StandardCharsets.UTF_8)));
            case RaftMessage.AllowFounding _ -> {
                if (canvass instanceof Canvass own) {
                    own.allowFounding();
                }
                yield aside(new byte[hasCaughtUp() ? 1 : 0]);
            }
            case RaftMessage.AskCommitted _ -> aside(RaftMessage.BOOKMARKS.encode(copy.bookmark()));
            case RaftMessage.Complain _ -> {
                if (run instanceof RaftRun running) {
                    running.complaints.put(from, System.nanoTime());
                }
                yield aside(new byte[0]);
            }
        };
    }

    private CompletableFuture<Reply> passToRatis(int from, RaftMessage.FromHistory sent) {
        Inbox inbox = inbox();
        if (canvass instanceof Canvass own) {
            own.useFloor();
        }
        if (running().ancestry().isSurelyRivalOf(sent.ancestry())) {
            throw new IllegalStateException("this voter holds the history of another override");
        }
        logNeededNanos = System.nanoTime();
        return switch (sent.request()) {
            case RaftMessage.Vote(long catalog, byte[] request) -> inbox.vote(catalog, request);
            case RaftMessage.AskBacking ask -> inbox.backing(from, ask);
            case RaftMessage.Append append -> inbox.append(from, append);
            case RaftMessage.Install(long catalog, byte[] request) -> inbox.install(from, catalog, request);
            case RaftMessage.TakeOver(long catalog, byte[] request) -> inbox.takeOver(catalog, request);
        };
    }

    /** Throws, and so passes for silent, while a founder has yet to read its log. */
    private CompletableFuture<Optional<String>> objectionToFounding() {
        Optional<String> sign = signOfCluster();
        CompletableFuture<Optional<String>> known = sign.isPresent()
                        || transport.self() >= settings.founders().size()
                ? CompletableFuture.completedFuture(sign)
                : running()
                        .inbox
                        .ownReport()
                        .thenApply(report ->
                                report.showsACluster() ? Optional.of("has files of its catalog") : Optional.empty());
        return known.thenApply(how -> how.map(text -> "node " + transport.self() + " " + text));
    }

    /** How this node knows, without its log, that a cluster has been founded. */
    public Optional<String> signOfCluster() {
        if (copy.version() > 0) {
            return Optional.of("belongs to it");
        }
        if (settings.joinOnly()) {
            return Optional.of("was started with --join-only");
        }
        if (settings.holdsData() || settings.hasServed() || copy.bookmark().catalog() != 0) {
            return Optional.of("has a folder of it");
        }
        return liveness.hasHeardAJoiner() ? Optional.of("has heard from a node that joined it") : Optional.empty();
    }

    private CompletableFuture<Reply> aside(byte[] body) {
        return CompletableFuture.completedFuture(
                new Reply(run instanceof RaftRun running ? running.tokens.own() : 0, body));
    }

    /** Being addressed as a voter is what starts Ratis on a node that is to become one. */
    private Inbox inbox() {
        wantedNanos = System.nanoTime();
        return running().inbox;
    }

    private RaftRun running() {
        if (run instanceof RaftRun running) {
            return running;
        }
        throw new IllegalStateException("Raft is not running here yet");
    }

    private boolean isWanted() {
        return copy.fork() == null
                && (mayHaveASeat()
                        || System.nanoTime() - wantedNanos < retireAfter().toNanos());
    }

    private Duration retireAfter() {
        return ErasureBound.of(copy.state()).beforeVoterRetires(RETIRE_AFTER);
    }

    /**
     * Nothing would ever cut a former voter's log, so it would keep the values of dropped tables. Starting voters may go on
     * asking for its report, some for ever, but the bookmark tells them all that the log could.
     */
    private boolean mayDiscard(Supplier<RetiredLog> log) {
        if (mayHaveASeat()) {
            logNeededNanos = System.nanoTime();
            return false;
        }
        Duration wait = retireAfter().plus(ErasureBound.of(copy.state()).betweenCutsOfTheLog(settings.cutLogEvery()));
        return copy.fork() == null
                && System.nanoTime() - logNeededNanos > wait.toNanos()
                && log.get()
                        .isReplacedBy(new BookmarkFile(settings.directory()).load(), copy.history(), transport.self());
    }

    private boolean mayHaveASeat() {
        boolean noLeader = !liveness.isUp(liveness.lastLeader());
        return copy.state().voters().contains(transport.self()) || (noLeader && disk.exists());
    }

    /** No leader will bring a former voter up to its floor. Two that went on asking would keep each other wanted for ever. */
    private boolean needsReports(RaftRun started) {
        return mayHaveASeat() || !started.wasLeftBehind() || !canvass.hasUnusedFloor();
    }

    private void supervise() {
        while (pause(0)) {
            try {
                if (retired instanceof RetiredLog log && mayDiscard(() -> log)) {
                    disk.discard();
                    retired = null;
                }
                if (isWanted()) {
                    live();
                }
                if (copy.fork() instanceof Fork fork
                        && !fork.oursWasGivenUp()
                        && !fork.isOfAReplay()
                        && !disk.hasMetFork()) {
                    disk.markForked();
                }
                pause(TICK_MILLIS);
            } catch (Exception | OutOfMemoryError e) {
                // Left half-way, Ratis keeps its files locked, and may go on leading.
                if (isClosing && e instanceof OutOfMemoryError refusal && Heap.isForWantOfThread(refusal)) {
                    throw refusal;
                }
                isClosing = false;
                if (Failures.unreadable(e).orElse(null) instanceof Throwable cause) {
                    LOG.error(
                            "Node {} cannot read what its catalog has committed, and stops voting",
                            transport.self(),
                            cause);
                    unreadable = cause;
                    return;
                }
                LOG.warn("Raft has stopped on node {}, and will start again: {}", transport.self(), e.toString());
                pause(RESTART_MILLIS);
                awaitWritableDisk();
            }
        }
    }

    private boolean holdsADiscardableLog(RaftRun started) {
        return mayDiscard(() -> RetiredLog.of(started)) && !started.last().equals(Position.EMPTY);
    }

    private void live() throws IOException {
        retired = null;
        if (!RaftThreads.canStartEnough()) {
            throw new IOException("the system gives too few threads");
        }
        RaftRun started = start();
        try {
            run = started;
            started.leaderWatch.start();
            canvass = new Canvass(started, transport, calls, copy, settings);
            var scrubber = new LogScrubber(started, disk);
            var cutter = new LogCutter(started, disk, settings.cutLogEvery());
            while (started.failure() == null && isWanted() && !holdsADiscardableLog(started)) {
                if (VoterReport.areOthers(started.catalogOfLog(), accepted)) {
                    started.fail(new DamagedException("this voter's log is that of another catalog"));
                    break;
                }
                scrubber.stepIfDue();
                if (!settings.isAlone()) {
                    started.pace.step();
                }
                if (started.fence.hasCaughtUp()) {
                    cutter.stepIfDue();
                } else {
                    if (needsReports(started)) {
                        canvass.step(override);
                    }
                    started.checkCaughtUp();
                    // That rivals fall silent is no choice between them.
                    override &= !canvass.hasHeardRivals();
                    override &= !started.fence.hasCaughtUp() || canvass.hasOverridden();
                }
                if (!pause(started.fence.hasCaughtUp() ? TICK_MILLIS : FENCED_TICK_MILLIS)) {
                    started.notes.logLast();
                    return;
                }
            }
            if (started.failure() instanceof Throwable failure) {
                knownDamaged = failure instanceof DamagedException;
                throw new IOException(failure);
            }
            retired = RetiredLog.of(started);
        } finally {
            close(started);
            // Without a leader it has acknowledged nothing since the operator's word, so the word can give up no more.
            override &= !(started.fence.hasCaughtUp() && started.hasHadLeader);
        }
    }

    /** Not try-with-resources, which would hide a failure to close behind the one that ended the run. */
    private void close(RaftRun started) {
        try {
            if (started.threads.wasRefused() || !RaftThreads.canStartEnough()) {
                run = null;
                awaitThreads();
            }
            closeRatis(started);
        } finally {
            run = null;
            canvass = null;
        }
    }

    /** Ratis closes its division on another thread, and tries only once. If that thread is refused, this one does its work. */
    private void closeRatis(RaftRun ending) {
        isClosing = true;
        try {
            ending.close();
        } catch (OutOfMemoryError refusal) {
            if (!Heap.isForWantOfThread(refusal)) {
                throw refusal;
            }
            try {
                ending.server().getDivision(RaftPeers.GROUP).close();
            } catch (IOException | RuntimeException failure) {
                refusal.addSuppressed(failure);
                throw refusal;
            }
            // This stops the rest.
            ending.close();
        }
        isClosing = false;
    }

    /** Files are blamed only if they fail twice on a disk that takes writes. */
    private RaftRun start() throws IOException {
        for (int attempt = 0; ; attempt++) {
            if (knownDamaged) {
                LOG.error(
                        "The catalog's files on node {} cannot be used; they are now in {}",
                        transport.self(),
                        disk.setAside(attempt > 0));
                knownDamaged = false;
            }
            var starting =
                    new RaftRun(transport, calls, disk, copy, liveness, VoterSettings.leaderSilence(settings.seeds()));
            try {
                starting.start(settings);
                return starting;
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                closeRatis(starting);
                // Ratis applies entries while it starts, and closes if one is unreadable. The exception then says
                // only that it has closed, which would pass for damage.
                if (starting.unreadable().orElse(null) instanceof Throwable cause) {
                    throw new IOException(cause);
                }
                LOG.warn("Could not start Raft on node {}: {}", transport.self(), e.toString());
                if (attempt == 2 || !Failures.mayBeDamage(e)) {
                    throw e;
                }
                disk.probe();
                knownDamaged = attempt == 1 && disk.exists();
            }
        }
    }

    private void awaitThreads() {
        LOG.error("Node {} cannot vote until the system gives it more threads", transport.self());
        boolean isOpen = true;
        while (isOpen && !RaftThreads.canStartEnough()) {
            isOpen = pause(RESTART_MILLIS);
        }
        // For the probes to end.
        pause(TICK_MILLIS);
    }

    private void awaitWritableDisk() {
        do {
            try {
                disk.probe();
                diskFailing = false;
            } catch (IOException e) {
                if (!diskFailing) {
                    LOG.error("Node {} cannot vote until its disk takes writes: {}", transport.self(), e.toString());
                }
                diskFailing = true;
            }
        } while (diskFailing && pause(RESTART_MILLIS));
    }

    /** False once the node is closing. */
    private boolean pause(long millis) {
        try {
            return !closing.await(millis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            return closing.getCount() > 0;
        }
    }

    @Override
    public void close() {
        closing.countDown();
        try {
            supervisor.join(Duration.ofSeconds(10));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
