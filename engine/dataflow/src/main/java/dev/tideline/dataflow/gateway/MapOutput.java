package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Readings;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Accepted pieces on a worker's shuffle store. If that worker is slow or lost, exactly the same splits are
 * done again elsewhere. Either form holds the same rows, so it is no harm that some reducers read one
 * and some the other.
 */
final class MapOutput {
    private static final int LOTS_PER_CORE = 4;

    /** A redo may land on a cut-off node by chance, if it began before that was known. Beyond this it has nowhere else to go. */
    private static final int MOST_FUTILE_MOVES = 2;

    private final Pass pass;
    private final TaskOutput.Held held;

    /** Those of each piece that it was joined from. They may be millions, and are put together only for a redo. */
    private final List<int[]> splits;

    /** Null unless the piece is sparse and feeds shards. A recursion keeps every round's pieces, so this replaces the histogram. */
    private final BitSet occupied;

    private final List<Runnable> waitingForRemake = new ArrayList<>();
    private List<MapOutput> remade;

    /** The age of the query until which its holder's slowness is put up with. */
    private long toleratedUntil;

    private boolean isRemake;

    /** How many times running these rows have been made again on a node that is cut off. */
    private int futileMoves;

    private MapOutput(Pass pass, TaskOutput.Held held, List<int[]> splits, BitSet occupied) {
        this.pass = pass;
        this.held = held;
        this.splits = splits;
        this.occupied = occupied;
    }

    /** Empty if the piece has no rows, since then there is nothing to fetch. */
    static Optional<MapOutput> of(Pass pass, TaskOutput piece) {
        TaskOutput.Held held = piece.held();
        if (held.rows() == 0) {
            return Optional.empty();
        }
        if (!held.isSparse() || !pass.feedsShards()) {
            return Optional.of(new MapOutput(pass, held, List.of(piece.splits()), null));
        }
        return Optional.of(
                new MapOutput(pass, held.withoutHistogram(), List.of(piece.splits()), held.occupiedBuckets()));
    }

    /** The same rows under fewer names: usually one for each holder, which is fetched and made again as a whole. */
    static List<MapOutput> joined(List<MapOutput> holdings) {
        long bytes =
                holdings.stream().mapToLong(holding -> holding.held().bytes()).sum();
        Map<Pass, List<TaskOutput>> byPass = new LinkedHashMap<>();
        for (int index = 0; index < holdings.size(); index++) {
            // Its place in the list stands for its splits.
            MapOutput holding = holdings.get(index);
            byPass.computeIfAbsent(holding.pass, _ -> new ArrayList<>())
                    .add(new TaskOutput(new int[] {index}, holding.held, Readings.NONE));
        }
        Map<Long, MapOutput> sparse = new HashMap<>();
        holdings.stream()
                .filter(holding -> holding.occupied != null)
                .forEach(holding -> sparse.put(holding.held().id(), holding));
        List<MapOutput> joined = new ArrayList<>();
        byPass.forEach((pass, pieces) -> TaskOutput.joined(
                        pieces, bytes / LOTS_PER_CORE / pass.query().cores(), pass.homeBuckets())
                .forEach(piece -> joined.add(new MapOutput(
                        pass,
                        piece.held(),
                        IntStream.of(piece.splits())
                                .mapToObj(holdings::get)
                                .flatMap(part -> part.splits.stream())
                                .toList(),
                        occupiedBy(piece.held(), sparse)))));
        return joined;
    }

    /** Null unless all that were joined are among the sparse pieces, which go by their ids. */
    private static BitSet occupiedBy(TaskOutput.Held joined, Map<Long, MapOutput> sparse) {
        BitSet occupied = new BitSet();
        for (int at = 0; at < joined.pieces(); ) {
            MapOutput part = sparse.get(joined.id() + at);
            if (part == null) {
                return null;
            }
            occupied.or(part.occupied);
            at += part.held().pieces();
        }
        return occupied;
    }

    /** Where all these rows are best fetched now. */
    static List<TaskOutput.Location> locate(List<MapOutput> holdings, IntUnaryOperator lotOf) {
        List<TaskOutput.Location> located = new ArrayList<>();
        for (int index = 0; index < holdings.size(); index++) {
            int lot = lotOf.applyAsInt(index);
            holdings.get(index).locate(lot, located);
        }
        return located;
    }

    private void locate(int lot, List<TaskOutput.Location> located) {
        if (remade == null) {
            located.add(held().located(lot, isBeingRemade()));
        } else {
            remade.forEach(part -> part.locate(lot, located));
        }
    }

    TaskOutput.Held held() {
        return held;
    }

    /** Sets every bucket in which it may have rows. */
    void markBuckets(BitSet buckets) {
        if (occupied == null) {
            buckets.set(held().fromBucket(), held().toBucket());
        } else {
            buckets.or(occupied);
        }
    }

    /** Where these rows are best fetched now. */
    Stream<MapOutput> current() {
        return remade == null ? Stream.of(this) : remade.stream().flatMap(MapOutput::current);
    }

    boolean isCurrent() {
        return remade == null;
    }

    boolean isBeingRemade() {
        return remade == null && !waitingForRemake.isEmpty();
    }

    /**
     * Whether these rows were lately made again to no avail. Either they came back to the same node, as they must if it
     * has the last copy of their input. Or they have been late on two nodes running, so the network or the reader is
     * more likely to blame. Moving them once more would add load, and make readers that have spilled begin again.
     * But a holder that is cut off is no use however long it is waited for.
     */
    boolean isNotWorthMoving() {
        boolean mustMove = isCutOff() && futileMoves <= MOST_FUTILE_MOVES;
        return !mustMove && waitingForRemake.isEmpty() && pass.query().ageNanos() < toleratedUntil;
    }

    /** Returns whether this is news to the caller, who is known by {@code whenDone}. */
    boolean remake(boolean lost, Runnable whenDone) {
        if (waitingForRemake.contains(whenDone)) {
            return false;
        }
        waitingForRemake.add(whenDone);
        if (waitingForRemake.size() == 1) {
            pass.query().relocated();
            pass.query().redoBudget().spend(lost ? 0 : held().bytes());
            List<MapOutput> parts = new ArrayList<>();
            pass.redo(allSplits(), held().node(), lost, part -> of(pass, part).ifPresent(parts::add), () -> {
                remade = joined(parts);
                pass.query().relocated();
                remade.forEach(this::backOffIfFutile);
                waitingForRemake.forEach(Runnable::run);
            });
        }
        return true;
    }

    /** Each once, since the pieces of an idempotent merge may overlap. */
    private int[] allSplits() {
        BitSet seen = new BitSet();
        IntStream.Builder all = IntStream.builder();
        for (int[] some : splits) {
            for (int split : some) {
                if (!seen.get(split)) {
                    seen.set(split);
                    all.add(split);
                }
            }
        }
        return all.build().toArray();
    }

    private boolean isCutOff() {
        return pass.query().unfit().isCutOff(held().node());
    }

    /** Not for good, since another replica may return. Waiting until the query is twice as old keeps the tries few. */
    private void backOffIfFutile(MapOutput part) {
        part.isRemake = true;
        part.futileMoves = part.isCutOff() ? futileMoves + 1 : 0;
        if (part.futileMoves > MOST_FUTILE_MOVES) {
            pass.query().mustHold(part.held().node());
        }
        if (isRemake || part.held().node() == held().node()) {
            part.toleratedUntil = 2 * pass.query().ageNanos();
        }
    }
}
