package dev.tideline.dataflow.simulation;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.CrowdedOutException;
import dev.tideline.columns.FullHeapException;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.DiskLoad;
import dev.tideline.columns.segment.FreshSlice;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.Engine;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.plan.Plans;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;

/** One machine, and the faults that it can suffer. */
public final class SimulatedNode {
    private static final double USUAL_LAG_MEMORY = 6400 * MILLISECOND;

    private record InLine(Runnable task, long rank, long number) {}

    private final SimulatedCluster cluster;
    private final int number;
    private int cores;
    private final Map<Integer, Long> lastArrivalAt = new HashMap<>();
    private final SimulatedDisk spills = new SimulatedDisk();
    private final BitSet cutLinks = new BitSet();
    private Process process;
    private long pausedUntil;
    private long stoppedNanos;
    private double usualLagNanos;
    private long usualLagAsOf;
    private long muteUntil;
    private long deafUntil;
    private int slowness = 1;
    private long checkCount;
    private long heapFullAt = -1;
    private int timesHeapFills;
    private boolean diskLost;
    private LongPredicate lostSegments = _ -> false;
    private boolean catalogThrows;
    private boolean cannotStore;
    private int mostNodesKnown = Integer.MAX_VALUE;
    private boolean takesNoWork;
    private Traffic traffic = new Traffic();

    SimulatedNode(SimulatedCluster cluster, int number, int cores) {
        this.cluster = cluster;
        this.number = number;
        this.cores = cores;
        restart();
    }

    public Engine engine() {
        return process.engine;
    }

    public long reservedBytes() {
        return process == null ? 0 : process.budget.usedBytes();
    }

    /** What it has sent and received since this was last called. */
    public Traffic takeTraffic() {
        Traffic past = traffic;
        traffic = new Traffic();
        return past;
    }

    /** Until its traffic is next taken, adds its decisions' steps to this {@linkplain Steps#newProfile profile}. */
    public void profile(long[] counts) {
        traffic.profileInto(counts);
    }

    public SimulatedDisk spills() {
        return spills;
    }

    public long lagNanos() {
        return process == null ? 0 : process.lagNanos();
    }

    /** For another part of the node, which shares the engine's control thread. */
    public void controlAfter(long delayNanos, Runnable task) {
        if (process != null) {
            process.controlAfter(delayNanos, task);
        }
    }

    /** Likewise, a message that is not the engine's. Both ends pay for it. */
    public void tell(SimulatedNode to, byte[] message, Runnable whenRead) {
        cluster.after(
                process.payFor(message) + MILLISECOND / 2,
                () -> to.controlAfter(0, () -> {
                    to.process.payFor(message);
                    whenRead.run();
                }));
    }

    public void crash() {
        spills.reboot();
        process = null;
    }

    public void restartWithCores(int count) {
        cores = count;
        restart();
    }

    public void restart() {
        spills.reboot();
        process = new Process();
    }

    public void pause(long nanos) {
        usualLagNanos = usualLagNanos() + (double) nanos * (double) nanos / 2 / USUAL_LAG_MEMORY;
        usualLagAsOf = cluster.now();
        pausedUntil = Math.max(pausedUntil, cluster.now() + nanos);
    }

    /** Like a {@link #pause}, but without using the processor as a collector would. */
    public void stop(long nanos) {
        stoppedNanos += nanos;
        pause(nanos);
    }

    public void cutOutgoing(long nanos) {
        muteUntil = cluster.now() + nanos;
    }

    public void cutIncoming(long nanos) {
        deafUntil = cluster.now() + nanos;
    }

    /** For good, and both ways. */
    public void cutLinkTo(int other) {
        cutLinks.set(other);
    }

    /** Its catalog lists only the first so many nodes. */
    public void knowOfNodes(int count) {
        mostNodesKnown = count;
    }

    public void drain() {
        takesNoWork = true;
    }

    /** Hands it a message, unless it is down. */
    public void hear(int from, byte[] message) {
        controlAfter(0, () -> engine().receive(from, message));
    }

    public void slowDown(int factor) {
        slowness = factor;
    }

    public void loseDisk() {
        diskLost = true;
    }

    public void loseSegments(LongPredicate ids) {
        lostSegments = ids;
    }

    /** Stands for any bug that throws on the control thread. */
    public void breakCatalog() {
        catalogThrows = true;
    }

    /** Takes so much of its pool, as another query would, until that is closed. */
    public MemoryBudget occupy(long bytes) {
        MemoryBudget other = process.budget.child();
        other.reserve(bytes);
        return other;
    }

    /** Another query's task takes all that can be granted, uses little of it, and never ends. */
    public void runAnEndlessTask() {
        process.budget.forQuery("endless").grant(cluster.memoryBytes, false, _ -> {});
    }

    /** An older query keeps its core for so long, in turns of 2 ms. */
    public void runAnOlderQuery(long nanos) {
        Process own = process;
        own.compute(
                () -> {
                    own.owedNanos += 2 * MILLISECOND;
                    if (nanos > 0) {
                        runAnOlderQuery(nanos - 2 * MILLISECOND);
                    }
                },
                -1);
    }

    /** Its pool is full for a moment, and another query finds no room. */
    public void turnAwayAQuery() {
        try (MemoryBudget _ = occupy(cluster.memoryBytes - reservedBytes());
                MemoryBudget other = process.budget.forQuery("another")) {
            assertThatThrownBy(() -> other.reserve(cluster.memoryBytes / 2)).isInstanceOf(CrowdedOutException.class);
        }
    }

    /** It still reads and computes, but reaches no replica. */
    public void cutOffFromReplicas() {
        cannotStore = true;
    }

    /** After so many more checks for cancellation, the piece of work in hand finds the heap full until it ends. */
    public void fillHeapAfter(long checks) {
        fillHeapAfter(checks, 1);
    }

    /** Likewise, for so many pieces of work in a row. */
    public void fillHeapAfter(long checks, int times) {
        heapFullAt = checkCount + checks;
        timesHeapFills = times;
    }

    /** How many checks for cancellation its work has made. */
    public long checkCount() {
        return checkCount;
    }

    /** How late a timer would be on average, for its pauses alone. */
    private double usualLagNanos() {
        return usualLagNanos * StrictMath.exp((usualLagAsOf - cluster.now()) / USUAL_LAG_MEMORY);
    }

    int number() {
        return number;
    }

    Traffic traffic() {
        return traffic;
    }

    /** Returns how long that takes. */
    long shakeHands() {
        return process == null ? 0 : process.controlThread.pay(cluster.overheads.nanosPerHandshake());
    }

    private boolean lends(long segment, SimulatedNode asker) {
        boolean isCutOff = isMute()
                || isDeaf()
                || asker.isMute()
                || asker.isDeaf()
                || cutLinks.get(asker.number)
                || asker.cutLinks.get(number);
        return process != null && !diskLost && !lostSegments.test(segment) && (asker == this || !isCutOff);
    }

    boolean isMute() {
        return cluster.now() < muteUntil;
    }

    boolean isDeaf() {
        return cluster.now() < deafUntil;
    }

    /** Like a connection, which keeps its messages in order. */
    long inOrderDelay(int to, long delay) {
        return lastArrivalAt.merge(to, cluster.now() + delay, Math::max) - cluster.now();
    }

    void arrive(SimulatedNode from, byte[] message) {
        if (cutLinks.get(from.number) || from.cutLinks.get(number)) {
            return;
        }
        Process receiver = process;
        Process sender = from.process;
        if (receiver != null) {
            traffic.count(from.number, message, cluster.sharingAPacket.contains(message));
            receiver.owedNanos += cluster.costs == null ? 0 : message.length * cluster.costs.nanosPerByteReceived();
            receiver.control(() -> {
                receiver.payFor(message);
                receiver.engine.receive(from.number, message);
            });
        } else if (sender != null && number % 2 == 0) {
            // A killed process refuses connections; a machine without power says nothing.
            sender.control(() -> sender.engine.peerLost(number));
        }
    }

    private final class Process implements Host, SegmentSource {
        final MemoryBudget budget = new MemoryBudget(cluster.memoryBytes);
        final ControlThread controlThread = new ControlThread(cluster, SimulatedNode.this, this::whenAwake);
        final Engine engine = new Engine(
                this,
                this,
                (_, made) -> cluster.storage().store(this, cannotStore || isMute() || isDeaf(), made),
                budget);
        private final ChunkCache cache = cluster.files == null ? null : cluster.files.newCache();
        private final Map<Integer, List<byte[]>> riders = new HashMap<>();
        private final PriorityQueue<InLine> waiting =
                new PriorityQueue<>(Comparator.comparingLong(InLine::rank).thenComparingLong(InLine::number));
        private long lined;
        private final ArrayDeque<Runnable> due = new ArrayDeque<>();
        private int busyCores;

        // Only under Costs.
        private long owedNanos;
        private long sendingUntil;

        @Override
        public int self() {
            return number;
        }

        @Override
        public int nodeCount() {
            return Math.min(mostNodesKnown, cluster.nodes().size());
        }

        @Override
        public boolean takesNoWork(int node) {
            return cluster.node(node).takesNoWork;
        }

        @Override
        public int cores() {
            return cluster.costs == null ? cores : cluster.costs.cores();
        }

        @Override
        public Sizes sizes() {
            return cluster.sizes;
        }

        @Override
        public long nanos() {
            return cluster.now();
        }

        @Override
        public long processorNanos() {
            return cluster.now() - stoppedNanos;
        }

        @Override
        public boolean isConnecting(int node) {
            return cluster.isConnecting(number, node);
        }

        @Override
        public long lagNanos() {
            return controlThread.lagNanos();
        }

        @Override
        public long usualLagNanos() {
            return (long) SimulatedNode.this.usualLagNanos();
        }

        @Override
        public long random() {
            return cluster.random.nextLong();
        }

        @Override
        public void send(int node, byte[] message) {
            List<byte[]> packet = Objects.requireNonNullElseGet(riders.remove(node), ArrayList::new);
            packet.add(message);
            cluster.sharingAPacket.addAll(packet.subList(1, packet.size()));
            packet.forEach(each -> transmit(node, each));
        }

        @Override
        public void sendWithin(long waitNanos, int node, byte[] message) {
            List<byte[]> packet = riders.computeIfAbsent(node, _ -> new ArrayList<>());
            packet.add(message);
            whenAwake(waitNanos, () -> {
                if (riders.get(node) == packet) {
                    send(node, packet.removeLast());
                }
            });
        }

        private void transmit(int node, byte[] message) {
            traffic.count(node, message, cluster.sharingAPacket.contains(message));
            if (cluster.costs == null) {
                cluster.transmit(SimulatedNode.this, node, message);
            } else {
                sendAtCost(node, message);
            }
        }

        @Override
        public void control(Runnable task) {
            controlAfter(0, task);
        }

        @Override
        public void controlAfter(long delayNanos, Runnable task) {
            if (cluster.overheads == null) {
                whenAwake(delayNanos, task);
            } else {
                cluster.after(delayNanos, () -> controlThread.submit(task));
            }
        }

        @Override
        public void compute(Runnable task) {
            compute(task, cluster.now());
        }

        @Override
        public void compute(Runnable task, long sinceNanos) {
            waiting.add(new InLine(task, cluster.servesBySeniority ? sinceNanos : 0, lined++));
            useFreeCores();
        }

        @Override
        public void computeFirst(Runnable task) {
            waiting.add(new InLine(task, Long.MIN_VALUE, -lined++));
            useFreeCores();
        }

        @Override
        public void read(Runnable task) {
            if (cluster.costs == null) {
                compute(task);
            } else {
                control(task);
            }
        }

        @Override
        public int computeBacklog() {
            return waiting.size();
        }

        @Override
        public boolean isTurnOver(long startedAt) {
            return true;
        }

        @Override
        public Snapshot latestSnapshot() {
            if (catalogThrows) {
                throw new IllegalStateException("A planted bug");
            }
            // Some nodes have yet to hear of the tables.
            return number % 7 == 3 && cluster.someCatalogsLag ? new Snapshot(0, Map.of()) : cluster.snapshot;
        }

        @Override
        public SpillFile newSpillFile() {
            return spills.newFile();
        }

        @Override
        public Cancellation.Signal stopping(Cancellation.Signal signal) {
            AtomicBoolean blamed = new AtomicBoolean();
            return () -> {
                signal.throwIfCancelled();
                if (checkCount++ == heapFullAt || blamed.get()) {
                    if (!blamed.get() && --timesHeapFills > 0) {
                        heapFullAt = checkCount;
                    }
                    blamed.set(true);
                    throw new FullHeapException();
                }
            };
        }

        /** Another order each time, so that a task whose rows depend on it gives other rows when it is done again. */
        @Override
        public Iterable<Batch> asArrived(Iterable<Batch> rows) {
            return () -> {
                List<Batch> batches = new ArrayList<>();
                for (Batch batch : rows) {
                    List<Integer> order = new ArrayList<>(Plans.positions(0, batch.size()));
                    Collections.shuffle(order, cluster.arrivals);
                    batches.add(batch.gather(
                            order.stream().mapToInt(Integer::intValue).toArray(), batch.size()));
                }
                Collections.shuffle(batches, cluster.arrivals);
                return batches.iterator();
            };
        }

        /** Returns how long it will be until the message is through the control thread. */
        long payFor(byte[] message) {
            return cluster.overheads == null
                    ? 0
                    : controlThread.pay(
                            (cluster.sharingAPacket.contains(message) ? 0 : cluster.overheads.nanosPerMessage())
                                    + message.length * cluster.overheads.nanosPerStep());
        }

        private void whenAwake(long delayNanos, Runnable task) {
            cluster.after(delayNanos, () -> {
                due.add(task);
                runDue();
            });
        }

        private void runDue() {
            if (cluster.now() < pausedUntil) {
                cluster.after(pausedUntil - cluster.now(), this::runDue);
            } else if (process == this) {
                due.poll().run();
            }
        }

        private void useFreeCores() {
            while (busyCores < cores() && !waiting.isEmpty()) {
                Runnable task = waiting.remove().task();
                busyCores++;
                if (cluster.costs != null) {
                    runAtCost(task);
                    continue;
                }
                controlAfter(slowness * cluster.random.nextLong(MILLISECOND / 2, MILLISECOND), () -> {
                    task.run();
                    busyCores--;
                    useFreeCores();
                });
            }
        }

        /** What a task costs is known only once it has run, so each waits for the one before, and for what has arrived. */
        private void runAtCost(Runnable task) {
            long nanos = owedNanos + MILLISECOND / 20;
            owedNanos = 0;
            work(nanos, () -> {
                task.run();
                busyCores--;
                useFreeCores();
            });
        }

        /** In steps, so that a node may turn slow in the middle of a task. */
        private void work(long nanos, Runnable then) {
            long step = Math.min(nanos, 2 * MILLISECOND);
            long busyBefore = controlThread.busyNanos();
            whenAwake(slowness * step, () -> {
                long left = nanos - step + (cores() == 1 ? (controlThread.busyNanos() - busyBefore) / slowness : 0);
                if (left == 0) {
                    then.run();
                } else {
                    work(left, then);
                }
            });
        }

        /** Large messages wait for one another. Small ones, such as answers to pings, are prompt even on a slow node. */
        private void sendAtCost(int node, byte[] message) {
            long nanos = message.length * cluster.costs.nanosPerByteSent();
            owedNanos += nanos;
            long delay = 0;
            if (message.length > 1000) {
                sendingUntil = Math.max(sendingUntil, cluster.now()) + slowness * nanos;
                delay = sendingUntil - cluster.now();
            }
            whenAwake(Math.max(delay, payFor(message)), () -> cluster.transmit(SimulatedNode.this, node, message));
        }

        private final SimulatedSlices slices = new SimulatedSlices();

        /** Asks all the holders at once, and fails when none of them will ever answer. */
        @Override
        public CompletableFuture<FreshSlice> borrow(
                Table table, long id, long checksum, List<Integer> holders, int partition) {
            CompletableFuture<FreshSlice> runs = new CompletableFuture<>();
            AtomicInteger asked = new AtomicInteger(holders.size());
            for (int holder : holders) {
                SimulatedNode lender = cluster.node(holder);
                long delay = Math.max(0, lender.pausedUntil - cluster.now()) + lender.slowness * MILLISECOND;
                controlAfter(delay, () -> {
                    if (lender.lends(id, SimulatedNode.this)) {
                        runs.complete(slices.of(table, id, checksum, cluster.dataset.reader(id), partition));
                    } else if (asked.decrementAndGet() == 0) {
                        runs.completeExceptionally(new SegmentUnavailableException("No holder gave it"));
                    }
                });
            }
            return runs;
        }

        @Override
        public SegmentReader open(long id, long checksum) {
            owedNanos += cluster.costs == null ? 0 : cluster.costs.nanosPerMorsel();
            traffic.countScan(cluster.costs == null ? 0 : cluster.costs.nanosPerMorsel());
            if (diskLost || lostSegments.test(id)) {
                throw new SegmentUnavailableException("The disk is gone");
            }
            SegmentReader slice = slices.open(id, checksum);
            if (slice != null) {
                return slice;
            }
            return cluster.files == null
                    ? cluster.dataset.reader(id)
                    : cluster.files.open(cluster.dataset.file(id), checksum, cache, number, diskOf(id, checksum));
        }

        @Override
        public DiskLoad diskLoad() {
            return cluster.files == null ? DiskLoad.IDLE : cluster.files.load(number);
        }

        @Override
        public void compareDisksWith(long usualBytesPerSecond) {
            cluster.files.compareWith(number, usualBytesPerSecond);
        }

        @Override
        public int diskCount() {
            return cluster.files == null ? 1 : cluster.files.disks();
        }

        @Override
        public int diskOf(long id, long checksum) {
            return (int) ((id + number) % diskCount());
        }
    }
}
