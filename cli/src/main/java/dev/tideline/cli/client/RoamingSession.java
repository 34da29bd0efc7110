package dev.tideline.cli.client;

import dev.tideline.cli.client.NodePulses.NodePulse;
import dev.tideline.cli.client.OpenRequest.Effect;
import dev.tideline.columns.SqlException;
import dev.tideline.server.resume.MovePolicy;
import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.WireMessage;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A session that leaves a slow, silent or lost node for another, with its settings and prepared statements. Reads that were
 * under way go on there. A write is never sent twice, and a session in a block or with a load id stays where it is.
 *
 * <p>One thread reads, and makes every move. Another may send.
 */
public final class RoamingSession implements MessagePipe, AutoCloseable {
    /** What cannot be sent again waits this long for a silent node. */
    public static final Duration LONGEST_SILENCE = Duration.ofSeconds(45);

    private static final Duration LOOK = Duration.ofMillis(50);
    private static final Duration BETWEEN_SEARCHES = Duration.ofSeconds(1);

    /** An idle session that has kept a node for so long did not cause its loss. */
    private static final Duration SETTLED = Duration.ofSeconds(10);

    private final NodeDialer dialer;
    private final NodePulses pulses;
    private final Duration longestSilence;
    private final SessionMementos mementos;

    /** Held to write to the node, and from a decision to move until the next node has all that is open. */
    private final Semaphore writing = new Semaphore(1);

    /** Oldest first. Guarded by this, as are the requests in it. */
    private final Deque<OpenRequest> requests = new ArrayDeque<>();

    private volatile WireConnection node;
    private volatile boolean closed;

    // The reading thread's.
    private boolean clientStartsOver;
    private ReplySoFar reply = new ReplySoFar(false);
    private Effect lostEffect = Effect.READS;
    private boolean lostWrite;
    private boolean hasChangedAUser;
    private long answeredNanos;
    private int losses;
    private int looksInSilence;
    private long settledNanos = System.nanoTime();
    private long nextSearchNanos = System.nanoTime();

    /** If the URLs are in order, the first is preferred even if it is slow to answer. */
    public RoamingSession(
            List<String> urls, Map<String, String> startup, boolean inOrder, NodePulses pulses, Duration longestSilence)
            throws SQLException {
        this.dialer = new NodeDialer(urls, startup, pulses);
        this.pulses = pulses;
        this.longestSilence = longestSilence;
        this.node = dialer.first(inOrder);
        this.mementos = new SessionMementos(node.greeting());
        this.answeredNanos = System.nanoTime();
        node.whenQuiet(LOOK, this::look);
    }

    /** The settings that its node reported at the login. */
    public List<WireMessage> greeting() {
        return node.greeting().stream().filter(message -> message.type() == 'S').toList();
    }

    /** A broken connection shows when the reply is read. */
    @Override
    public void send(WireMessage message, boolean flush) {
        writing.acquireUninterruptibly();
        try {
            keep(message);
            node.send(message, flush);
        } catch (SQLException _) {
            // The connection is closed now, which wakes the reading thread.
        } finally {
            writing.release();
        }
    }

    @Override
    public WireMessage next() throws SQLException {
        return next(() -> {});
    }

    /** Likewise, and tells the caller whenever the next message may not have come yet. */
    public WireMessage next(Runnable beforeWaiting) throws SQLException {
        try {
            while (true) {
                WireMessage row = reply.release();
                if (row != null) {
                    return row;
                }
                WireConnection from = node;
                if (!from.hasWholeMessage()) {
                    beforeWaiting.run();
                }
                WireMessage message = receive(from);
                if (message != null && isForClient(message)) {
                    return message;
                }
            }
        } catch (SqlException cannotJoin) {
            throw giveUp(
                    new SQLException(cannotJoin.getMessage(), cannotJoin.state().code(), cannotJoin));
        }
    }

    /** For a client that reads only while it has a request open. Call before it sends one. */
    void replaceNodeIfGone() throws SQLException {
        if (node.isClosed() || (System.nanoTime() - answeredNanos > LOOK.toNanos() && node.hasEnded())) {
            replaceLostNode(WireConnection.lost(null));
        }
    }

    /** Likewise, by what the node's pulse says. */
    void steer() {
        NodePulse pulse = pulses.of(node.url());
        if (pulse.isDown() || isBetterElsewhere(pulse.silentForNanos())) {
            moveIfPossible();
        }
    }

    /** Call between requests. From now on a reply that moves comes again from its start. */
    void repeatWholeReplies() {
        clientStartsOver = true;
        forgetReply();
    }

    String url() {
        return node.url();
    }

    boolean hasBytesReady() {
        return node.hasBytesReady();
    }

    /** Whether its node is lost, and it cannot go on with another. */
    boolean isStranded() {
        return node.isClosed() && ifFree().isEmpty();
    }

    /** Once it has thrown: whether what was open may have changed anything. */
    public boolean mayHaveWritten() {
        return lostWrite;
    }

    /** Stops the running statement, from any thread. If the node cannot be asked to, hanging up does it. */
    public void cancel() {
        abandonRequests();
        try {
            node.cancel();
        } catch (IOException _) {
            hangUp();
        }
    }

    @Override
    public void hangUp() {
        abandonRequests();
        node.close();
    }

    /** From any thread. */
    @Override
    public void close() {
        closed = true;
        hangUp();
    }

    private synchronized void keep(WireMessage message) {
        // Data belongs to the COPY that asked for it, or is ignored.
        if (message.type() != 'd' && message.type() != 'c' && message.type() != 'f') {
            if (requests.isEmpty() || requests.getLast().isComplete()) {
                requests.add(new OpenRequest());
            }
            requests.getLast().add(message);
        }
    }

    private synchronized void abandonRequests() {
        requests.forEach(OpenRequest::abandon);
    }

    /** Null if the session has moved instead. */
    private @Nullable WireMessage receive(WireConnection from) throws SQLException {
        SQLException loss;
        try {
            WireMessage message = from.next();
            looksInSilence = 0;
            if (message.type() != 'E' || !StreamingClient.error(message).isFatal()) {
                return message;
            }
            loss = StreamingClient.error(message);
        } catch (SQLException broken) {
            loss = broken;
        }
        if (from == node) {
            replaceLostNode(loss);
        }
        return null;
    }

    private boolean isForClient(WireMessage message) {
        if (message.type() == Memento.TYPE) {
            mementos.hear(message);
            return false;
        }
        if (message.type() == Memento.UNANSWERED_TYPE) {
            reply.noteUnanswered();
            return false;
        }
        if (message.type() != 'Z') {
            hasChangedAUser |= OwnPasswords.isWorthALook(message);
            return reply.admit(message);
        }
        if (hasChangedAUser) {
            learnPasswords();
        }
        mementos.ready(message.body()[0] != 'I');
        answeredNanos = System.nanoTime();
        synchronized (this) {
            for (int left = reply.requestsAnswered(); left > 0; left--) {
                requests.poll();
            }
        }
        forgetReply();
        return true;
    }

    private synchronized void learnPasswords() {
        hasChangedAUser = false;
        Map<String, Set<String>> prepared = mementos.statementTexts();
        requests.stream()
                .limit(reply.requestsAnswered())
                .forEach(request ->
                        dialer.passwords().learnFrom(request.read(prepared).statements()));
    }

    private void forgetReply() {
        reply.close();
        reply = new ReplySoFar(clientStartsOver);
        losses = 0;
    }

    /** The node has sent nothing for a moment. Silence is counted in these looks, so a pause of this process adds none. */
    private void look() throws IOException {
        WireConnection watched = node;
        looksInSilence = pulses.of(watched.url()).silentForNanos() > LOOK.toNanos() ? looksInSilence + 1 : 0;
        long silentNanos = looksInSilence * LOOK.toNanos();
        if (isBetterElsewhere(silentNanos)) {
            moveIfPossible();
        }
        if (node != watched
                || (silentNanos > longestSilence.toNanos() && oldestRequest().isPresent())) {
            throw new SocketTimeoutException("The node is silent");
        }
    }

    private boolean isBetterElsewhere(long silentNanos) {
        NodePulse pulse = pulses.of(node.url());
        long age = oldestRequest()
                .map(request -> System.nanoTime() - request.startedNanos)
                .orElse(0L);
        return (MovePolicy.leavesSilentNode(silentNanos, age) || MovePolicy.leavesSlowNode(pulse.slowForNanos(), age))
                && reply.isSureToResume()
                && System.nanoTime() - nextSearchNanos >= 0;
    }

    /** The old node is kept until another has let the session in. */
    private void moveIfPossible() {
        if (!writing.tryAcquire()) {
            return;
        }
        boolean moved = false;
        try {
            Memento.NodeNews news = ifResumable().orElse(null);
            if (news != null) {
                moveTo(dialer.better(node.url(), news));
                moved = true;
            }
        } catch (SQLException _) {
            // No other node is better off.
        } finally {
            if (!moved) {
                nextSearchNanos = System.nanoTime() + BETWEEN_SEARCHES.toNanos();
                writing.release();
            }
        }
    }

    private void replaceLostNode(SQLException loss) throws SQLException {
        // This also ends a write that is stuck.
        node.close();
        writing.acquireUninterruptibly();
        SQLException why = loss;
        boolean moved = false;
        try {
            boolean isSettled = oldestRequest().isEmpty() && System.nanoTime() - settledNanos > SETTLED.toNanos();
            losses = isSettled ? 1 : losses + 1;
            Memento.NodeNews news = ifResumable().orElse(null);
            if (losses <= MovePolicy.MOST_LOSSES && news != null) {
                moveTo(dialer.any(node.url(), news));
                moved = true;
                return;
            }
        } catch (SQLException noOther) {
            loss.addSuppressed(noOther);
            if (NodeDialer.isWrongLogin(noOther)) {
                why = new SQLException(
                        loss.getMessage()
                                + " The next node refused the session's login. If the password has changed, connect again with the new one.",
                        loss.getSQLState(),
                        loss);
            }
        } finally {
            if (!moved) {
                writing.release();
            }
        }
        throw giveUp(why);
    }

    /** Call with {@link #writing} held. Unless it throws, it lets that go once the next node has been sent everything. */
    private void moveTo(WireConnection next) throws SQLException {
        List<WireMessage> messages = new ArrayList<>();
        try {
            next.whenQuiet(LOOK, this::look);
            synchronized (this) {
                if (closed || requests.stream().anyMatch(OpenRequest::isAbandoned)) {
                    throw new SQLException("The statement was cancelled meanwhile.", "57014");
                }
                messages.addAll(mementos.moveTo(next));
                reply.startOver().ifPresent(messages::add);
                requests.forEach(request -> messages.addAll(request.messages()));
                node.close();
                node = next;
            }
        } catch (SQLException | RuntimeException e) {
            next.close();
            throw e;
        }
        looksInSilence = 0;
        settledNanos = System.nanoTime();
        // The node may stop reading until its first replies have been taken.
        Thread.startVirtualThread(() -> {
            try {
                for (int at = 0; at < messages.size(); at++) {
                    next.send(messages.get(at), at == messages.size() - 1);
                }
            } catch (SQLException _) {
                // The reading thread finds it closed.
            } finally {
                writing.release();
            }
        });
    }

    private Optional<Memento.NodeNews> ifFree() {
        return closed || lostEffect == Effect.TIES ? Optional.empty() : mementos.ifFree();
    }

    /** Empty unless all that is open can be sent to another node. */
    private synchronized Optional<Memento.NodeNews> ifResumable() {
        Map<String, Set<String>> prepared = mementos.statementTexts();
        for (OpenRequest request : requests) {
            OpenRequest.Content content = request.content(prepared);
            if (request.isAbandoned()
                    || content.effect() != Effect.READS
                    || (request == requests.getFirst() && !reply.canGoOn(content, request.isComplete()))) {
                return Optional.empty();
            }
        }
        return ifFree();
    }

    private synchronized Optional<OpenRequest> oldestRequest() {
        return Optional.ofNullable(requests.peek());
    }

    private synchronized SQLException giveUp(SQLException why) {
        node.close();
        Map<String, Set<String>> prepared = mementos.statementTexts();
        for (OpenRequest request : requests) {
            OpenRequest.Content content = request.content(prepared);
            Effect effect = content.effect();
            lostWrite |= content.mayWrite();
            lostEffect = effect.compareTo(lostEffect) > 0 ? effect : lostEffect;
        }
        requests.clear();
        forgetReply();
        return why;
    }
}
