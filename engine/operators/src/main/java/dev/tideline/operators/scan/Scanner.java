package dev.tideline.operators.scan;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.Slice;
import dev.tideline.columns.segment.StripeReader;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.RowSet;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Pruning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the rows of segments that meet a condition, a stripe at a time. Sieves narrow a bitmap of the
 * stripe's rows, and only the survivors are decoded. For one thread, and meant to be reused, even after a failure.
 *
 * <p>Rows leave in stored order. Neither they nor the cuts between batches depend on what was scanned before.
 */
public final class Scanner {
    /**
     * First come tests of packed columns, then key filters. Those cannot fail, so they may run in any order.
     * The other conjuncts keep their written order, since an earlier one may guard a later one.
     */
    private final List<PushedPredicate> sieves = new ArrayList<>();

    private final List<IndexSearch> searches = new ArrayList<>();
    private final int infallibleSieves;
    private final Stripe stripe;
    private final int[] outputColumns;
    private final int[] outputOrdinals;

    /** The hashes of the partition keys that the condition lists, or null if it allows others. */
    private final long[] listedKeys;

    private boolean countsSkipped;
    private long skippedRows;

    /** The condition, the output columns and the key filters number the scan's columns. */
    public Scanner(Plan.Scan scan, Expression condition, List<Integer> outputColumns, List<RuntimeFilter> keyFilters) {
        this.stripe = new Stripe(scan);
        this.outputColumns = outputColumns.stream().mapToInt(Integer::intValue).toArray();
        this.outputOrdinals = stripe.ordinalsOf(this.outputColumns);
        this.listedKeys = Pruning.keyHashes(scan, condition).orElse(null);
        Map<Integer, PushedPredicate.Packed> packed = new LinkedHashMap<>();
        List<PushedPredicate> general = new ArrayList<>();
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            ColumnTest.of(conjunct)
                    .ifPresentOrElse(
                            test -> packed.merge(
                                    test.column(),
                                    new PushedPredicate.Packed(test, conjunct),
                                    PushedPredicate.Packed::and),
                            () -> general.add(new PushedPredicate.General(conjunct)));
        }

        packed.values().forEach(sieve -> IndexSearch.of(scan, sieve.test()).ifPresent(searches::add));
        sieves.addAll(packed.values());
        // A sorted column is short, and leaves few blocks of the others to read.
        sieves.sort(Comparator.comparing(sieve -> !isOnSortKey(scan, sieve)));
        keyFilters.stream()
                .sorted(Comparator.comparing(filter -> !filter.exact()))
                .forEach(filter -> sieves.add(new PushedPredicate.Keys(filter)));
        infallibleSieves = sieves.size();
        sieves.addAll(general);
    }

    private static boolean isOnSortKey(Plan.Scan scan, PushedPredicate sieve) {
        return sieve instanceof PushedPredicate.Packed test
                && scan.table()
                                .sortKey()
                                .indexOf(scan.ordinals().get(test.test().column()))
                        == 0;
    }

    /** Lets it leave out rows that cannot be among the first so many by this key, which numbers the output columns. */
    public void keepOnlyBest(SortKey key, Type type, long limit) {
        if (limit > 0
                && limit <= Slice.MAX_ROWS / 4
                && (type.layout() != Type.Layout.TEXT || type.equals(Type.TEXT))
                && type.isItsOwnKey()) {
            SortKey scanned = new SortKey(outputColumns[key.column()], key.descending(), key.nullsFirst());
            sieves.add(new PushedPredicate.Best(scanned, type, (int) limit));
        }
    }

    public void scan(long segmentId, StripeReader segment, int fromRow, int toRow, Sink sink) {
        scan(segmentId, segment, fromRow, toRow, RowSet.EMPTY, KeyRange.ALL, sink);
    }

    /**
     * Sends no empty batch, and does not finish the sink.
     *
     * @param deleted are dropped before any test, so they raise no error
     * @param keys of the table's partition key, whose columns need not be among the scan's
     */
    public void scan(
            long segmentId, StripeReader segment, int fromRow, int toRow, RowSet deleted, KeyRange keys, Sink sink) {
        if (toRow > segment.rows()) {
            throw new IllegalArgumentException(
                    "Cannot scan rows " + fromRow + " to " + toRow + " of " + segment.rows());
        }
        TileIndex.Span tiles = segment.tiles().span(keys).within(fromRow, toRow);
        int from = tiles.fromRow();
        int to = tiles.toRow();
        BitSet stripes = stripesOfListedKeys(segment);
        skippedRows += to - from;
        for (int number = from / Chunk.MAX_ROWS; number < Math.ceilDiv(to, Chunk.MAX_ROWS); number++) {
            if (stripes != null && !stripes.get(number)) {
                continue;
            }
            stripe.moveTo(segmentId, segment, number);
            if (!mayHaveRows(segment, number)) {
                continue;
            }
            Cancellation.checkBetweenBatches();
            int first = number * Chunk.MAX_ROWS;
            stripe.selection.select(Math.max(0, from - first), Math.min(Chunk.MAX_ROWS, to - first));
            stripe.selection.dropAll(deleted, number);
            for (IndexSearch search : searches) {
                search.narrow(segmentId, segment, number, stripe.selection);
            }
            apply(sieves.subList(0, infallibleSieves));
            if (countsSkipped) {
                int rows = Math.min(Chunk.MAX_ROWS, to - first) - Math.max(0, from - first);
                skippedRows -= Math.min(rows, stripe.selection.countOccupiedBlocks() * Chunk.BLOCK_ROWS);
            }
            if (!tiles.exact()) {
                stripe.keepKeys(keys);
            }
            apply(sieves.subList(infallibleSieves, sieves.size()));
            if (stripe.selection.count() > 0) {
                stripe.fetch(outputOrdinals);
            }
            for (stripe.slice.rewind(); stripe.slice.next(); ) {
                Cancellation.checkBetweenBatches();
                sink.accept(stripe.read(outputColumns, stripe.slice));
            }
            promoteSelectiveSieves();
        }
        stripe.leave();
    }

    /** For the next scans, of a slice of a segment: the hidden columns give each row's position in the whole, which is so much later. */
    public void numberRowsFrom(int first) {
        stripe.firstNumber = first;
    }

    /** Runs scans, and counts the rows of the stripes and blocks that bounds, indexes and tests of single columns ruled out. */
    public long skippedRowsIn(Runnable scans) {
        countsSkipped = true;
        skippedRows = 0;
        scans.run();
        return skippedRows;
    }

    /** Whether it looks for a few partition keys, and so reads only their tiles of a segment that has tiles. */
    public boolean isLookup() {
        return listedKeys != null;
    }

    /** Roughly what it keeps from one scan to the next. */
    public long retainedBytes() {
        return stripe.slice.retainedBytes();
    }

    /**
     * Promises that nothing holds on to a batch sent so far, or to any of its vectors, as when they all went
     * into a grouping. Later batches may then overwrite their arrays, which is much faster than making new ones.
     */
    public void recycle() {
        stripe.slice.recycle();
    }

    /** The table's columns that a stripe will probably need whole. Any thread may ask. */
    public interface Forecast {
        List<Integer> ordinals(StripeReader segment, int stripe);
    }

    /** Going by the last stripe that it read. */
    public Forecast forecast() {
        List<Integer> fetched = stripe.fetchedOrdinals();
        List<PushedPredicate> tests = List.copyOf(sieves);
        return (segment, number) -> fetched.isEmpty()
                        || tests.stream()
                                .anyMatch(test -> test.foresee(stripe.statistics(segment, number))
                                        == PushedPredicate.Outcome.NONE)
                ? List.of()
                : fetched;
    }

    /** For a sink that is done with each batch once it has accepted it. */
    public Sink recycling(Sink sink) {
        return Sink.of(
                batch -> {
                    sink.accept(batch);
                    recycle();
                },
                sink::finish);
    }

    /** By the stripe's statistics, which also tell the sieves that it need not be put through. */
    private boolean mayHaveRows(StripeReader segment, int number) {
        PushedPredicate.Statistics statistics = stripe.statistics(segment, number);
        // Statistics are worth their cache misses only from the first step that may read the disk.
        boolean atHand = searches.isEmpty();
        for (PushedPredicate sieve : sieves) {
            atHand &= sieve.knowsBounds(stripe);
            PushedPredicate.Outcome outcome = atHand ? PushedPredicate.Outcome.UNKNOWN : sieve.foresee(statistics);
            if (outcome == PushedPredicate.Outcome.NONE) {
                return false;
            }
            sieve.passesAll = outcome == PushedPredicate.Outcome.ALL;
        }
        return true;
    }

    /** Null if any stripe may have rows. */
    private BitSet stripesOfListedKeys(StripeReader segment) {
        if (listedKeys == null || segment.tiles().tiles() == 1) {
            return null;
        }
        BitSet stripes = new BitSet();
        for (long hash : listedKeys) {
            long position = RowHash.position(hash);
            TileIndex.Span tile = segment.tiles().span(new KeyRange(position, position + 1));
            stripes.set(tile.fromRow() / Chunk.MAX_ROWS, Math.ceilDiv(tile.toRow(), Chunk.MAX_ROWS));
        }
        return stripes;
    }

    private void apply(List<PushedPredicate> predicates) {
        for (int i = 0; i < predicates.size() && stripe.selection.count() > 0; i++) {
            if (!predicates.get(i).passesAll) {
                predicates.get(i).apply(stripe);
            }
        }
    }

    private void promoteSelectiveSieves() {
        for (int i = infallibleSieves - 1; i > 0; i--) {
            if (sieves.get(i).costPerRowDropped() < sieves.get(i - 1).costPerRowDropped()) {
                Collections.swap(sieves, i, i - 1);
            }
        }
    }
}
