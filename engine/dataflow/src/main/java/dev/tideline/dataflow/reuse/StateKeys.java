package dev.tideline.dataflow.reuse;

import dev.tideline.columns.Column;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.reuse.Fingerprinter.Part;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import dev.tideline.plan.physical.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The keys of one job's states. A split gives the same result anywhere, so its result follows from the job and the split,
 * and a key is a hash of both. A wrong hit would be a wrong answer, so all of each is in it but what {@link #LEFT_OUT} names.
 */
final class StateKeys {
    static final Set<Part> LEFT_OUT = Set.of(
            // How the work is run and watched.
            new Part(Job.Policy.class, "hedging"),
            new Part(Job.Policy.class, "failureRate"),
            new Part(Job.Policy.class, "deadlineNanos"),
            new Part(Job.Policy.class, "measured"),
            new Part(Job.class, "names"),
            new Part(Job.class, "origins"),
            // Tables and columns go by their numbers.
            new Part(Table.class, "name"),
            new Part(Column.class, "name"),
            // These two are put back in forms that more queries share.
            new Part(Job.class, "broadcasts"),
            new Part(Operation.Scan.class, "condition"));

    record Computation(Fingerprint job, List<Fingerprint> openConjuncts) {}

    record Key(Fingerprint computation, Fingerprint broadcasts, SplitData.Scan split) {}

    private final Fingerprinter fingerprinter;
    private final List<Integer> ordinals;
    private final List<Expression> conjuncts;
    private final List<Fingerprint> conjunctPrints;
    private final Fingerprint job;

    /** Hashing them takes time, which a computation that is never repeated is spared. */
    private final Supplier<Fingerprint> broadcasts;

    private Optional<Fingerprint> knownBroadcasts = Optional.empty();

    /** For a job whose only scan is its source. */
    StateKeys(Job job, Fingerprinter fingerprinter) {
        Operation.Scan read = (Operation.Scan) job.fragment().source().operation();
        this.fingerprinter = fingerprinter;
        this.ordinals = read.scan().ordinals();
        this.conjuncts = Expressions.conjuncts(read.condition());
        this.conjunctPrints = conjuncts.stream().map(fingerprinter::of).toList();
        this.job = fingerprinter.of(job);
        this.broadcasts = () -> {
            Map<Integer, List<Long>> hashes = new TreeMap<>();
            job.broadcasts()
                    .forEach((input, rows) -> hashes.put(
                            input, rows instanceof KeptBroadcasts.Rows kept ? kept.hashes() : RowBags.hashes(rows)));
            return fingerprinter.of(hashes);
        };
    }

    /**
     * The conjuncts that the morsels' statistics do not prove true and unable to fail. Only those are in its key, so a
     * query whose dates have moved shares the states of all that lies well within them. Empty if no row can pass.
     */
    Optional<BitSet> openConjuncts(List<SplitData.Morsel> morsels, SegmentSource segments) {
        BitSet all = new BitSet();
        all.set(0, conjuncts.size());
        Optional<BitSet> ofFirst = stillOpen(new BitSet(), morsels.subList(0, 1), segments);
        if (morsels.size() == 1) {
            return ofFirst;
        }
        // Calling a conjunct open is always safe, and spares a look at the other morsels.
        return ofFirst.isEmpty() || ofFirst.get().equals(all)
                ? Optional.of(all)
                : stillOpen(ofFirst.get(), morsels, segments);
    }

    /** Adds to those that are known to be open. */
    private Optional<BitSet> stillOpen(BitSet open, List<SplitData.Morsel> morsels, SegmentSource segments) {
        List<SegmentReader> readers = new ArrayList<>(morsels.size());
        for (SplitData.Morsel morsel : morsels) {
            readers.add(segments.open(morsel.segment(), morsel.checksum()));
        }

        Map<Integer, Range> ranges = new HashMap<>();
        for (int index = open.nextClearBit(0); index < conjuncts.size(); index = open.nextClearBit(index + 1)) {
            Range truth = Ranges.of(
                    conjuncts.get(index),
                    column -> ranges.computeIfAbsent(column, _ -> range(morsels, readers, ordinals.get(column))));
            if (!truth.mayFail() && !truth.mayBeTrue()) {
                return Optional.empty();
            }
            open.set(index, truth.mayFail() || truth.mayBeFalse() || truth.nullable());
        }
        return Optional.of(open);
    }

    /** What is done to a morsel's rows, short of the rows that they are joined with. */
    Fingerprint computation(BitSet openConjuncts) {
        return fingerprinter.of(new Computation(
                job, openConjuncts.stream().mapToObj(conjunctPrints::get).toList()));
    }

    Fingerprint key(Fingerprint computation, SplitData.Scan split) {
        return fingerprinter.of(new Key(computation, broadcasts(), split));
    }

    private synchronized Fingerprint broadcasts() {
        knownBroadcasts = Optional.of(knownBroadcasts.orElseGet(broadcasts));
        return knownBroadcasts.get();
    }

    private static Range range(List<SplitData.Morsel> morsels, List<SegmentReader> readers, int ordinal) {
        ColumnStatistics all = ColumnStatistics.EMPTY;
        for (int index = 0; index < morsels.size(); index++) {
            SplitData.Morsel morsel = morsels.get(index);
            SegmentReader segment = readers.get(index);
            int end = Math.ceilDiv(Math.min(morsel.toRow(), segment.rows()), Chunk.MAX_ROWS);
            for (int stripe = morsel.fromRow() / Chunk.MAX_ROWS; stripe < end; stripe++) {
                ColumnStatistics own = segment.statistics(stripe, ordinal);
                if (own == null) {
                    return Range.ANY;
                }
                all = all.merge(own);
            }
        }
        return Range.of(all);
    }
}
