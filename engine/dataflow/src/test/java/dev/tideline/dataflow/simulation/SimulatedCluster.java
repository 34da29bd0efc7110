package dev.tideline.dataflow.simulation;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** Real engines on one thread, with simulated time, processors and network. A seed decides everything. */
public final class SimulatedCluster {
    /** Messages that follow another in its packet, and so cost only their bytes. */
    final Set<byte[]> sharingAPacket = Collections.newSetFromMap(new WeakHashMap<>());

    /** The shares of messages that are lost, repeated, or held up long enough for many others to pass. */
    public record Network(double lost, double repeated, double delayed) {
        public static final Network RELIABLE = new Network(0, 0, 0);
    }

    /** Picks messages on their way from one node to another. */
    public interface MessageFilter {
        boolean matches(int from, int to, Message message);
    }

    private static final long MOST_MESSAGES_PER_NODE = 20_000;

    private record Event(long time, long order, Runnable action) {}

    final SplittableRandom random;

    /** For the order of tasks' input. It is apart, so that it has no say in which faults a seed brings. */
    final SplittableRandom arrivals;

    final Sizes sizes;
    final long memoryBytes;
    final Dataset dataset;
    final Snapshot snapshot;
    private final Network network;
    private final SimulatedStorage storage = new SimulatedStorage(this);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::order));
    boolean someCatalogsLag = true;
    boolean servesBySeniority;
    Costs costs;
    Overheads overheads;

    /** Null while segments are in memory. */
    SegmentFiles files;

    /** Under overheads, when the connection between each pair of nodes opened or will. */
    private final Map<Long, Long> connections = new HashMap<>();

    private long now;
    private long eventCount;
    private long messageCount;
    private UnaryOperator<byte[]> rewrite = UnaryOperator.identity();
    private MessageFilter dropped;
    private long trace;

    public SimulatedCluster(
            long seed, int nodeCount, Dataset dataset, Snapshot snapshot, Sizes sizes, Network network) {
        this(seed, nodeCount, dataset, snapshot, sizes, network, 1L << 30);
    }

    /** @param memoryBytes each node's budget for queries */
    public SimulatedCluster(
            long seed,
            int nodeCount,
            Dataset dataset,
            Snapshot snapshot,
            Sizes sizes,
            Network network,
            long memoryBytes) {
        this.memoryBytes = memoryBytes;
        this.random = new SplittableRandom(seed);
        this.arrivals = new SplittableRandom(~seed);
        this.dataset = dataset;
        this.snapshot = snapshot;
        this.sizes = sizes;
        this.network = network;
        for (int node = 0; node < nodeCount; node++) {
            nodes.add(new SimulatedNode(this, node, 1 + random.nextInt(2)));
        }
    }

    public SimulatedNode node(int number) {
        return nodes.get(number);
    }

    public SimulatedStorage storage() {
        return storage;
    }

    public List<SimulatedNode> nodes() {
        return nodes;
    }

    public void letEveryCatalogCatchUp() {
        someCatalogsLag = false;
    }

    /** As on real nodes, the query that came first gets the cores first. Otherwise all take turns. */
    public void serveBySeniority() {
        servesBySeniority = true;
    }

    /** Call before the first query. */
    public void charge(Costs model) {
        costs = model;
        nodes.forEach(SimulatedNode::restart);
    }

    /** Likewise, and for coordination too. */
    public void charge(Costs model, Overheads more) {
        overheads = more;
        charge(model);
    }

    /** Likewise. Segments are then real files, behind a cache for each node. */
    public void readFrom(SegmentFiles where) {
        files = where;
        nodes.forEach(SimulatedNode::restart);
    }

    public long now() {
        return now;
    }

    /** A digest of every message so far, and of when it was sent. */
    public long trace() {
        return trace;
    }

    public void after(long delayNanos, Runnable action) {
        events.add(new Event(now + delayNanos, eventCount++, action));
    }

    /** Returns whether the condition came true in time. */
    public boolean runUntil(BooleanSupplier condition, long mostNanos) {
        long end = now + mostNanos;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().time() > end) {
                now = end;
                return false;
            }
            Event event = events.poll();
            now = event.time();
            event.action().run();
        }
        return true;
    }

    /** Changes every message on its way from one node to another. */
    public void rewriteMessages(UnaryOperator<byte[]> how) {
        rewrite = how;
    }

    /** Loses these messages, and those that the network would anyway. */
    public void dropMessages(MessageFilter which) {
        dropped = which;
    }

    boolean isConnecting(int from, int to) {
        return connections.getOrDefault(pair(from, to), now) > now;
    }

    private long pair(int one, int other) {
        return (long) Math.min(one, other) * nodes.size() + Math.max(one, other);
    }

    /** Returns how long a message must wait for the connection. */
    private long connect(SimulatedNode from, SimulatedNode to) {
        if (overheads == null) {
            return 0;
        }

        long opensAt = connections.computeIfAbsent(
                pair(from.number(), to.number()),
                _ -> now + Math.max(from.shakeHands(), to.shakeHands()) + random.nextLong(overheads.connectNanos()));
        return Math.max(0, opensAt - now);
    }

    void transmit(SimulatedNode from, int to, byte[] sent) {
        byte[] message = rewrite.apply(sent);
        trace = (trace * 31 + now) * 31 + (long) to * message.length;
        if (overheads == null && ++messageCount > MOST_MESSAGES_PER_NODE * nodes.size()) {
            throw new AssertionError("A storm of messages after %d ms, such as %s"
                    .formatted(now / MILLISECOND, Outbox.MESSAGES.decode(sent)));
        }
        if (dropped != null && dropped.matches(from.number(), to, Outbox.MESSAGES.decode(message))) {
            return;
        }
        SimulatedNode receiver = nodes.get(to);
        if (random.nextDouble() < network.lost() || from.isMute() || receiver.isDeaf()) {
            return;
        }
        for (int copies = random.nextDouble() < network.repeated() ? 2 : 1; copies > 0; copies--) {
            if (random.nextDouble() < network.delayed()) {
                after(random.nextLong(300 * MILLISECOND), () -> receiver.arrive(from, message));
            } else {
                after(
                        from.inOrderDelay(to, connect(from, receiver) + random.nextLong(MILLISECOND / 10, MILLISECOND)),
                        () -> receiver.arrive(from, message));
            }
        }
    }
}
