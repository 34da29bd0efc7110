package dev.tideline.dataflow.schedule;

import dev.tideline.columns.kept.KeptStates;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.health.Speeds;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.roster.SplitCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The splits that nobody has started. Each is dealt to one replica's share. A node takes its share in
 * shrinking portions, then takes over from whoever has most left, so all finish together.
 */
final class Backlog {

    /** So many tiny splits take about as long as the messages of one more node. */
    private static final int FEW_SPLITS = 16;

    private static final int MIN_SPLITS_PER_TASK_TO_START_WHOLE = 4;

    private static final class Share {
        final double speed;
        final ArrayDeque<Integer> splits = new ArrayDeque<>();
        long weight;

        /** The last split that its node took, if any. */
        Integer latest;

        Share(double speed) {
            this.speed = speed;
        }

        double load() {
            return weight / speed;
        }
    }

    private final DrawnSplits splits;
    private final SplitCursor undrawn;
    private final RangeAffinity affinity;
    private final int nodes;
    private final int wantedPerTask;
    private final int mostSplits;
    private final long leastNanos;
    private final long slightWeight;
    private final long leastPortion;
    private final long mostPortion;

    /** Each split goes to the first of its best-ranked replicas. */
    private final boolean inOrder;

    private final boolean startsWhole;

    private final IntToDoubleFunction speed;
    private final Map<Integer, Share> shares = new TreeMap<>();
    private int size;
    private int splitsPerTask = 1;

    /** A share this heavy is no longer given splits just for being their home. */
    private final long fullWeight;

    private boolean isReusing;

    Backlog(Attempts attempts, RangeAffinity affinity, Job job, Host host, Tempo tempo, Speeds speeds) {
        this.inOrder = job.prefersFirstReplica();
        this.nodes = Math.max(1, attempts.assignees().size());
        this.wantedPerTask = job.splitsPerTask(attempts.ledger.missing() / (nodes * host.cores()));
        this.mostSplits = host.sizes().mostSplitsAtOnce();
        this.undrawn = attempts.undrawn;
        this.splits = attempts.splits;
        this.affinity = affinity;

        this.startsWhole = tempo != Tempo.ONE_CELL && !affinity.applies();
        this.speed = startsWhole && !inOrder ? speeds::of : _ -> 1;
        double allSpeeds = 0;
        for (NodeProgress node : attempts.assignees()) {
            allSpeeds += speed.applyAsDouble(node.node);
        }
        long allWeight =
                IntStream.range(0, splits.size()).mapToLong(splits::weight).sum();
        this.fullWeight = splits.forgets() ? Long.MAX_VALUE : (long) (allWeight / Math.max(1, allSpeeds)) * 9 / 8;
        this.leastNanos = tempo.portionNanos();
        this.slightWeight = host.sizes().leastPortionRows() / 8;
        this.leastPortion = host.sizes().leastPortionRows() * (host.isLarge() ? host.cores() : 1);
        this.mostPortion = host.sizes().mostPortionRows() * host.cores();
    }

    /**
     * Adds a split to a share among its best-ranked replicas: its {@linkplain Homes home}'s, unless that has more than its
     * part of the job, and else the lightest. False if none may have it.
     */
    boolean deal(int split, IntUnaryOperator rank) {
        Share lightest = null;
        int bestRank = Rank.UNUSABLE;
        boolean hasHome = !inOrder && !affinity.applies() && Homes.applyTo(splits.get(split));
        for (int node :
                hasHome ? Homes.inOrder(splits.get(split)) : splits.get(split).replicas()) {
            int nodeRank = rank.applyAsInt(node);
            if (nodeRank == Rank.UNUSABLE || nodeRank > bestRank) {
                continue;
            }
            Share share = share(node);
            if (nodeRank < bestRank
                    || !inOrder && (!hasHome || isFull(lightest)) && suitsBetter(split, share, lightest)) {
                lightest = share;
                bestRank = nodeRank;
            }
        }
        if (lightest == null) {
            return false;
        }
        lightest.splits.add(split);
        lightest.weight += splits.weight(split);
        size++;
        return true;
    }

    /** Whether more of a long scan's splits may be made for the node. */
    boolean hasRoom(int node) {
        return shareOf(node).size() < mostSplits;
    }

    /** Whether the node's next portion would be larger if its share were. */
    boolean wantsMore(NodeProgress taker) {
        Share share = share(taker.node);
        return share.splits.isEmpty()
                || (!isFull(share)
                        && !taker.crawling
                        && (isReusing || taker.readsDisk || share.weight < 2 * mostPortion));
    }

    private boolean isFull(Share share) {
        return splits.forgets() ? share.splits.size() >= mostSplits : share.load() >= fullWeight;
    }

    private Share share(int node) {
        return shares.computeIfAbsent(node, _ -> new Share(speed.applyAsDouble(node)));
    }

    /** Whether the share would be too little with this split to be worth another node's messages. */
    private boolean staysSlight(int split, Share share) {
        return splits.get(split).work() instanceof SplitData.Scan
                && share.splits.size() < FEW_SPLITS
                && share.weight + splits.weight(split) < slightWeight;
    }

    /** Little work goes to few nodes, and a key range where the one before it went. */
    private boolean suitsBetter(int split, Share share, Share other) {
        if (share.splits.isEmpty() != other.splits.isEmpty()
                && staysSlight(split, share)
                && staysSlight(split, other)) {
            return other.splits.isEmpty();
        }
        return !affinity.areKin(split, other.splits.peekLast())
                && (affinity.areKin(split, share.splits.peekLast()) || share.load() < other.load());
    }

    /** Makes these the next splits of the node's share. */
    void putFirst(int node, List<Integer> more) {
        Share share = share(node);
        for (int split : more.reversed()) {
            share.splits.addFirst(split);
            share.weight += splits.weight(split);
        }
        size += more.size();
    }

    /** The nodes with the lightest shares, of those that have any. */
    List<Integer> leastBusy(int count) {
        return shares.keySet().stream()
                .filter(node -> shares.get(node).weight > 0)
                .sorted(Comparator.comparingLong(node -> shares.get(node).weight))
                .limit(count)
                .toList();
    }

    Collection<Integer> shareOf(int node) {
        return shares.containsKey(node) ? shares.get(node).splits : List.of();
    }

    /** Whether shares are dealt by {@link Speeds}, and are large enough to show them. */
    boolean showsSpeeds() {
        return startsWhole && !inOrder && fullWeight > 2 * leastPortion && fullWeight <= 2 * mostPortion && !isReusing;
    }

    /**
     * No more than a node has partitions. One partition's splits have different dates, so a state for several would be lost
     * whenever a query's dates moved. Splits that are too small for states of their own have none to lose.
     */
    static int splitsPerTask(int wanted, List<Split> splits, int leastPartitions, int nodes) {
        if (wanted == 1) {
            return 1;
        }
        BitSet partitions = new BitSet();
        int stateless = 0;
        for (Split split : splits) {
            if (!(split.work() instanceof SplitData.Scan scan) || scan.storedRows() < KeptStates.LEAST_ROWS) {
                stateless++;
            } else if (scan.partition() != Segment.FRESH) {
                partitions.set(scan.partition());
            }
        }
        return Math.clamp(
                Integer.highestOneBit((Math.max(leastPartitions, partitions.cardinality()) + stateless) / nodes),
                1,
                wanted);
    }

    /** Call once the first splits have been dealt. */
    void chooseSplitsPerTask() {
        splitsPerTask = splitsPerTask(wantedPerTask, splits, undrawn.partitions(), nodes);
    }

    int splitsPerTask() {
        return splitsPerTask;
    }

    boolean isEmpty() {
        return size == 0 && undrawn.undrawn() == 0;
    }

    List<Integer> takePortion(NodeProgress taker) {
        Share share = shares.get(taker.node);
        if (share == null) {
            return List.of();
        }
        if (taker.crawling) {
            return take(share, 1);
        }
        if (isReusing) {
            return take(share, Long.MAX_VALUE);
        }
        if (taker.readsDisk) {
            // A node shares reads only among the splits that it has.
            return take(
                    share,
                    share.splits.stream()
                            .limit(mostSplits)
                            .mapToLong(splits::weight)
                            .sum());
        }
        // Among many cells or many splits, a short scan is cheaper without more round trips.
        if ((startsWhole || splitsPerTask >= MIN_SPLITS_PER_TASK_TO_START_WHOLE)
                && taker.sequence == 0
                && share.weight <= 2 * mostPortion) {
            return take(share, share.weight);
        }
        long least = least(taker);
        return take(
                share,
                Math.min(share.weight < least * 3 / 2 ? share.weight : Math.max(share.weight / 2, least), mostPortion));
    }

    /**
     * Notes that a node has found most of its splits' states kept. From now on each takes its whole share at once, since a
     * node that took over another's would have to read it. True the first time.
     */
    boolean noteReuse() {
        boolean isNews = !isReusing;
        isReusing = true;
        return isNews;
    }

    boolean isReusing() {
        return isReusing;
    }

    List<Integer> takeWholeShare(int node) {
        Share share = shares.get(node);
        return share == null ? List.of() : take(share, Long.MAX_VALUE);
    }

    /** Splits that the node has copies of, from the far end of the heaviest shares. */
    List<Integer> takeOver(NodeProgress taker) {
        if (size == 0) {
            return List.of();
        }
        List<Share> heaviestFirst = new ArrayList<>(shares.values());
        heaviestFirst.sort(Comparator.comparingLong(share -> -share.weight));
        if (affinity.applies()) {
            return taker.crawling ? List.of() : takeOverRanges(taker, heaviestFirst);
        }
        List<Integer> taken = new ArrayList<>();
        long wanted = taker.crawling ? 1 : Math.clamp(heaviestFirst.getFirst().weight / 8, least(taker), mostPortion);
        for (Share share : heaviestFirst) {
            for (Iterator<Integer> tail = share.splits.descendingIterator(); wanted > 0 && tail.hasNext(); ) {
                int split = tail.next();
                if (splits.get(split).replicas().contains(taker.node)) {
                    tail.remove();
                    share.weight -= splits.weight(split);
                    wanted -= splits.weight(split);
                    taken.add(split);
                }
            }
        }
        size -= taken.size();
        return taken;
    }

    /** Moves the last ranges of one partition to the taker's share, as many as let it finish together with their owner. */
    private List<Integer> takeOverRanges(NodeProgress taker, List<Share> heaviestFirst) {
        for (Share share : heaviestFirst) {
            List<Integer> run = new ArrayList<>();
            long wanted = 0;
            for (int split : share.splits.reversed()) {
                if (run.isEmpty() && splits.get(split).replicas().contains(taker.node)) {
                    // An owner that has yet to read the partition has no lead.
                    wanted = (share.weight - (affinity.areKin(split, share.latest) ? affinity.passWeight(split) : 0))
                            / 2;
                }
                if (wanted > 0 && (run.isEmpty() || affinity.areKin(split, run.getFirst()))) {
                    run.add(split);
                    wanted -= splits.weight(split);
                } else if (!run.isEmpty()) {
                    break;
                }
            }
            if (!run.isEmpty()) {
                share.splits.removeAll(run);
                run.forEach(split -> share.weight -= splits.weight(split));
                size -= run.size();
                putFirst(taker.node, run.reversed());
                return takePortion(taker);
            }
        }
        return List.of();
    }

    /** A portion must outlast the round trip for the next, or the node would run dry and deliver in scraps. */
    private long least(NodeProgress taker) {

        return Math.clamp((long) (leastNanos / taker.nanosPerWeight()), leastPortion, mostPortion);
    }

    private List<Integer> take(Share share, long weight) {
        List<Integer> taken = new ArrayList<>();
        for (long wanted = weight; wanted > 0 && !share.splits.isEmpty(); ) {
            int split = share.splits.poll();
            share.latest = split;
            share.weight -= splits.weight(split);
            wanted -= splits.weight(split);
            taken.add(split);
        }
        size -= taken.size();
        return taken;
    }
}
