package dev.tideline.storage.keys;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who holds which keys of one table, who has its turn to commit, and who waits. All of it lapses by itself, so a holder that is
 * dead, paused or idle delays others only for a while. For one thread.
 */
final class KeyQueue {
    /** A turn lasts for one commit. */
    static final long TURN_NANOS = 2_000_000_000L;

    /** From the grant of each key. */
    static final long KEYS_NANOS = 5_000_000_000L;

    /** A transaction. */
    record Owner(int node, long number) {}

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Waiter(
            Owner owner,
            long[] keys,
            boolean wantsTurn,
            Runnable grant,
            @Nullable Runnable refusal) {}

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Grant(long[] keys, long sinceNanos) {}

    /** Each one's grants, oldest first. */
    private final Map<Owner, Deque<Grant>> holders = new HashMap<>();

    private final Map<Long, Owner> keyOwners = new HashMap<>();
    private final Map<Owner, Waiter> waiters = new LinkedHashMap<>();
    private @Nullable Owner inTurn;
    private long turnSinceNanos;

    /** The grant runs once the owner has all of it. An owner waits for one thing at a time. */
    void request(Owner owner, long[] keys, boolean wantsTurn, Runnable grant, long nowNanos) {
        Waiter waiter = new Waiter(owner, keys, wantsTurn, grant, null);
        // Where PostgreSQL would fail one of them, this one goes ahead, and the later commit sorts it out.
        waiters.put(owner, closesCircle(waiter) ? new Waiter(owner, new long[0], wantsTurn, grant, null) : waiter);
        serve(nowNanos);
    }

    /** For a group of transactions, which waits for commits, but is refused a key that anyone holds for longer. */
    void requestTurn(Owner owner, long[] keys, Runnable grant, Runnable refusal, long nowNanos) {
        waiters.put(owner, new Waiter(owner, keys, true, grant, refusal));
        serve(nowNanos);
    }

    void release(Owner owner, long nowNanos) {
        Waiter given = waiters.remove(owner);
        if (given != null) {
            given.grant().run();
        }
        forget(owner);
        serve(nowNanos);
    }

    void expire(IntPredicate isUp, long nowNanos) {
        if (nowNanos - turnSinceNanos > TURN_NANOS) {
            inTurn = null;
        }
        waiters.keySet().removeIf(owner -> !isUp.test(owner.node()));
        Map.copyOf(holders).forEach((owner, grants) -> {
            while (!grants.isEmpty() && nowNanos - grants.getFirst().sinceNanos() > KEYS_NANOS) {
                free(grants.removeFirst());
            }
            if (!isUp.test(owner.node()) || grants.isEmpty()) {
                forget(owner);
            }
        });
        serve(nowNanos);
    }

    boolean isEmpty() {
        return holders.isEmpty() && waiters.isEmpty();
    }

    private void forget(Owner owner) {
        inTurn = owner.equals(inTurn) ? null : inTurn;
        Deque<Grant> grants = holders.remove(owner);
        if (grants != null) {
            grants.forEach(this::free);
        }
    }

    private void free(Grant grant) {
        Arrays.stream(grant.keys()).forEach(keyOwners::remove);
    }

    private void serve(long nowNanos) {
        for (Iterator<Waiter> all = waiters.values().iterator(); all.hasNext(); ) {
            Waiter waiter = all.next();
            if (waiter.wantsTurn() && inTurn != null && !inTurn.equals(waiter.owner())) {
                continue;
            }
            if (blockers(waiter).findAny().isEmpty()) {
                all.remove();
                grant(waiter, nowNanos);
            } else if (waiter.refusal() != null) {
                all.remove();
                waiter.refusal().run();
            }
        }
    }

    private void grant(Waiter waiter, long nowNanos) {
        long[] keys = Arrays.stream(waiter.keys())
                .filter(key -> keyOwners.putIfAbsent(key, waiter.owner()) == null)
                .toArray();
        holders.computeIfAbsent(waiter.owner(), _ -> new ArrayDeque<>()).add(new Grant(keys, nowNanos));
        if (waiter.wantsTurn()) {
            inTurn = waiter.owner();
            turnSinceNanos = nowNanos;
        }
        waiter.grant().run();
    }

    private Stream<Owner> blockers(Waiter waiter) {
        return keyOwners.isEmpty()
                ? Stream.empty()
                : Arrays.stream(waiter.keys())
                        .mapToObj(keyOwners::get)
                        .filter(other -> other != null && !other.equals(waiter.owner()));
    }

    private boolean closesCircle(Waiter newest) {
        Set<Owner> seen = new HashSet<>();
        Deque<Waiter> ahead = new ArrayDeque<>(holders.containsKey(newest.owner()) ? List.of(newest) : List.of());
        while (!ahead.isEmpty()) {
            blockers(ahead.remove())
                    .filter(seen::add)
                    .flatMap(other -> Stream.ofNullable(waiters.get(other)))
                    .forEach(ahead::add);
        }
        return seen.contains(newest.owner());
    }
}
