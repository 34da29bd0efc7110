package dev.tideline.catalog.liveness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the nodes that answer others and not this one. It sends one that is in doubt a probe of full size. A link is cut if that
 * stays unanswered while witnesses hear from the node again and again. A node that is paused or busy answers both late,
 * so no timeout has to tell the two apart. It has no clock, and one thread calls it and completes its futures.
 */
final class LinkWatch {
    /** What it needs of its node. */
    interface Network {
        /** Those whose links to watch. All of them are up. */
        List<Integer> peers();

        boolean isUp(int node);

        /** Whether an answer has come. It may take long to say no. */
        CompletableFuture<Boolean> probe(int node);

        CompletableFuture<Boolean> answersOthers(int node);

        /** In rising order. */
        void cutFrom(List<Integer> nodes);
    }

    private static final int TICKS_PER_PROBE = 2;
    private static final int CONFIRMATIONS = 4;

    /** Enough to show whose fault it is. Every node's gossip carries them. */
    private static final int MOST_DOUBTED = 48;

    private static final class Doubt {
        int ticks;
        int confirmations;
        boolean awaitsWitnesses;
    }

    private final Network network;
    private final Map<Integer, Doubt> doubts = new HashMap<>();
    private final SortedSet<Integer> cut = new TreeSet<>();
    private int turn;

    LinkWatch(Network network) {
        this.network = network;
    }

    /** Call about twice a second. */
    void tick() {
        Map.copyOf(doubts).forEach(this::pursue);
    }

    /** Probes the peers in turn. That keeps a connection open to each, which only a small cluster can afford. */
    void doubtNext() {
        List<Integer> peers = network.peers();
        if (!peers.isEmpty()) {
            doubt(peers.get(Math.floorMod(turn++, peers.size())));
        }
    }

    /** Probes a link out of turn, as when real work has failed on it. */
    void doubt(int node) {
        if (network.isUp(node) && doubts.size() < MOST_DOUBTED && doubts.putIfAbsent(node, new Doubt()) == null) {
            probe(node);
        }
    }

    /** For a node that has answered a probe, or has started again. */
    void clear(int node) {
        doubts.remove(node);
        if (cut.remove(node)) {
            network.cutFrom(List.copyOf(cut));
        }
    }

    /** A link that is known to be cut stays so while its node is down, since bad links make a node seem down now and then. */
    private void pursue(int node, Doubt doubt) {
        if (!network.isUp(node)) {
            if (!cut.contains(node)) {
                doubts.remove(node);
            }
            return;
        }
        if (++doubt.ticks % TICKS_PER_PROBE == 0) {
            probe(node);
        }
        if (doubt.ticks >= TICKS_PER_PROBE && !doubt.awaitsWitnesses && !cut.contains(node)) {
            doubt.awaitsWitnesses = true;
            var _ = network.answersOthers(node).thenAccept(answers -> {
                doubt.awaitsWitnesses = false;
                if (answers && doubt.equals(doubts.get(node))) {
                    confirm(node, doubt);
                }
            });
        }
    }

    private void confirm(int node, Doubt doubt) {
        doubt.confirmations++;
        if (doubt.confirmations == 1) {
            network.peers().forEach(this::doubt);
        } else if (doubt.confirmations == CONFIRMATIONS) {
            cut.add(node);
            network.cutFrom(List.copyOf(cut));
        }
    }

    private void probe(int node) {
        var _ = network.probe(node).thenAccept(answered -> {
            if (answered) {
                clear(node);
            }
        });
    }
}
