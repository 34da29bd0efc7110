package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;

/**
 * Passes new entries down the {@link Tree}, a burst of them as one message. Routine ones wait for a second, unless a node below
 * {@linkplain #followClosely follows closely}: waking a node costs it far more than an entry does. No promise rests on this,
 * since a read brings what its node lacks. A slow node passes nothing on. A node whose parent is slow or dead follows a stand-in, or hears by gossip that it is behind, and
 * {@link CatchUp} fetches the rest. See journal/decisions/catalog/bystanders-hear-once-a-second.md.
 */
public final class Spread implements AutoCloseable {
    private static final Channel CHANNEL = Channel.urgent(15);
    private static final long BACKLOG_BYTES = 1 << 20;
    private static final int PUSH_BYTES = 4 * Deltas.INLINE_BYTES;

    /** A node's next read must apply all that were held back. */
    static final int MAX_HELD_BACK = 24;

    /**
     * The rests between two pushes.
     *
     * @param shortest whatever the entries are
     * @param routine if nobody waits for them. All other times are multiples of it.
     */
    record Pace(Duration shortest, Duration routine) {
        static final Pace USUAL = new Pace(Duration.ofMillis(50), Duration.ofSeconds(1));
    }

    private sealed interface Message {}

    /** @param isForAll false if it went only to those who follow closely */
    private record Push(long version, Deltas deltas, boolean isForAll) implements Message {}

    private record Follow() implements Message {}

    private static final Codec<Message> MESSAGES = Codec.of(Message.class);

    private final Transport transport;
    private final LocalCatalog copy;
    private final CatchUp catchUp;
    private final IntPredicate isUp;
    private final Applier applier;
    private final long shortestRestNanos;
    private final long routineNanos;

    /** From when a push is asked for, until the rest after it has ended. */
    private final AtomicBoolean isPushing = new AtomicBoolean();

    private final AtomicBoolean isAlarmSet = new AtomicBoolean();

    /** Until when each node follows closely. For the network thread, as is the next. */
    private final Map<Integer, Long> followers = new HashMap<>();

    private long pushedToFollowers;
    private volatile long pushedToAll;
    private volatile long pushedToAllNanos;
    private volatile long followedUntilNanos;

    /** All children are to have this version soon, whatever made it. */
    private volatile long owedToAll;

    private volatile long askedToFollowNanos;
    private volatile long heardFromParentNanos;
    private volatile IntPredicate isWell = _ -> true;

    public Spread(Transport transport, LocalCatalog copy, CatchUp catchUp, IntPredicate isUp) {
        this(transport, copy, catchUp, isUp, Pace.USUAL);
    }

    Spread(Transport transport, LocalCatalog copy, CatchUp catchUp, IntPredicate isUp, Pace pace) {
        this.transport = transport;
        this.copy = copy;
        this.catchUp = catchUp;
        this.isUp = isUp;
        this.applier = new Applier("catalog-spread", copy);
        this.shortestRestNanos = pace.shortest().toNanos();
        this.routineNanos = pace.routine().toNanos();
        long longAgo = System.nanoTime() - 4 * routineNanos;
        pushedToAllNanos = longAgo;
        followedUntilNanos = longAgo;
        askedToFollowNanos = longAgo;
        heardFromParentNanos = longAgo;
        transport.listen(CHANNEL, this::receive);
        copy.onChange(this::pushIfDue);
        catchUp.leaveGossipTo(this::isAboutToBring);
    }

    public void passOverAllBut(IntPredicate wellNodes) {
        isWell = wellNodes;
    }

    /** Has routine entries, too, sent here at once, for the next two seconds or more. It never blocks, and is free to repeat. */
    public void followClosely() {
        long now = System.nanoTime();
        if (now - askedToFollowNanos >= routineNanos) {
            askedToFollowNanos = now;
            Tree tree = tree();
            if (tree.parent(transport.self()).isPresent()) {
                send(tree.uplink(transport.self(), 0, isWell), encode(new Follow()));
            }
        }
    }

    /** Whether this node need not fetch a version that it has only heard of, since its parent is holding that back. */
    private boolean isAboutToBring(Tip theirs) {
        long now = System.nanoTime();
        return now - heardFromParentNanos < routineNanos * 3 / 2
                && now - askedToFollowNanos > 2 * routineNanos
                && theirs.version() - copy.version() <= 2 * MAX_HELD_BACK;
    }

    private void pushIfDue() {
        // Most nodes are leaves, and waking their network threads would cost as much as the entry.
        int self = transport.self();
        boolean isFollowed = followedUntilNanos - System.nanoTime() > 0;
        if (copy.version() <= pushedToAll
                || (!isFollowed && tree().children(self).isEmpty())
                || (isUp.test(self) && !isWell.test(self))) {
            return;
        }
        if (isDueForAll() || isFollowed) {
            if (isPushing.compareAndSet(false, true)) {
                transport.execute(this::push);
            }
        } else if (isAlarmSet.compareAndSet(false, true)) {
            transport.execute(() -> after(nanosUntilRoutinePush(), () -> {
                isAlarmSet.set(false);
                pushIfDue();
            }));
        }
    }

    private boolean isDueForAll() {
        return Math.max(owedToAll, copy.lastPressing()) > pushedToAll
                || copy.version() - pushedToAll >= MAX_HELD_BACK
                || nanosUntilRoutinePush() <= 0;
    }

    /** The roots set the beat. The others pass on what they are sent, and go by their own clocks only if that stops. */
    private long nanosUntilRoutinePush() {
        long rest = copy.state().voters().contains(transport.self()) ? routineNanos : 2 * routineNanos;
        return pushedToAllNanos + rest - System.nanoTime();
    }

    private void push() {
        long now = System.nanoTime();
        followers.values().removeIf(until -> until - now <= 0);
        if (isDueForAll()) {
            Set<Integer> all = new HashSet<>(tree().children(transport.self()));
            all.addAll(followers.keySet());
            pushedToAll = push(all, pushedToAll, true);
            pushedToAllNanos = now;
            pushedToFollowers = pushedToAll;
        } else if (copy.version() > pushedToFollowers) {
            pushedToFollowers = push(followers.keySet(), pushedToFollowers, false);
        }
        after(shortestRestNanos, () -> {
            isPushing.set(false);
            pushIfDue();
        });
    }

    /** Returns the version that they have been told of. */
    private long push(Set<Integer> children, long pushed, boolean isForAll) {
        long version = copy.version();
        Deltas deltas = copy.after(pushed, PUSH_BYTES);
        byte[] message = encode(new Push(version, deltas, isForAll));
        children.stream().filter(isUp::test).forEach(child -> send(child, message));
        return Math.max(version, deltas.through());
    }

    private void receive(int from, byte[] bytes) {
        switch (Checksummed.decode(MESSAGES, bytes)) {
            case Push push -> {
                heardFromParentNanos = System.nanoTime();
                Runnable afterwards = () -> {
                    catchUp.heard(from, push.version());
                    if (push.isForAll()) {
                        owedToAll = copy.version();
                        pushIfDue();
                    }
                };
                if (!applier.offer(push.deltas(), afterwards)) {
                    afterwards.run();
                }
            }
            case Follow _ -> {
                long now = System.nanoTime();
                followedUntilNanos = now + 3 * routineNanos;
                Long until = followers.put(from, followedUntilNanos);
                if (until == null || until - now <= 0) {
                    owedToAll = copy.version();
                }
                followClosely();
                pushIfDue();
            }
        }
    }

    private void send(int node, byte[] message) {
        if (transport.queuedBytes(node, CHANNEL) < BACKLOG_BYTES) {
            transport.send(node, CHANNEL, message);
        }
    }

    private void after(long nanos, Runnable task) {
        var _ = transport.loop().schedule(task, nanos, TimeUnit.NANOSECONDS);
    }

    private static byte[] encode(Message message) {
        return Checksummed.encode(MESSAGES, message);
    }

    private Tree tree() {
        return Tree.of(copy.state());
    }

    @Override
    public void close() {
        applier.close();
    }
}
