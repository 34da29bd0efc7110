package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.Sink;
import dev.tideline.columns.spill.RowBuffer;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.spill.HashPartitions;
import dev.tideline.operators.spill.SpilledPartition;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A join on disk. Both inputs are partitioned alike, and each pair of partitions is joined with the smaller as its build
 * side. A build side that does not fit is partitioned again. If that has stopped helping, as with one frequent key or
 * none, it is loaded a block at a time, and the probe side is read once for each block.
 */
final class GraceJoin {
    /** One input's rows at one level of partitioning. */
    private record Input(JoinShape.Input shape, HashPartitions rows) {
        Input divide(SpilledPartition partition) {
            HashPartitions finer = rows.finer();
            partition.forEach(finer::add);
            return new Input(shape, finer);
        }
    }

    private final JoinShape shape;
    private final JoinOutput out;
    private final Matcher matcher;
    private final RevocableMemory memory;
    private final Input left;
    private final Input right;
    private final Sightings leftSightings;
    private final Sightings rightSightings;

    /** Rows whose NULL keys match nothing. They would all land in one partition. */
    private final RowBuffer unmatchableLeft;

    private int[] groups = Room.NO_INTS;

    GraceJoin(Plan.Join join, MemoryBudget budget, Sink sink) {
        shape = JoinShape.of(join);
        out = new JoinOutput(shape, sink);
        matcher = new Matcher(out, new Reservation(budget));
        memory = budget.revocable();
        left = new Input(shape.left(), new HashPartitions(shape.left().keys(), budget));
        right = new Input(shape.right(), new HashPartitions(shape.right().keys(), budget));
        leftSightings = new Sightings(shape.left());
        rightSightings = new Sightings(shape.right());
        unmatchableLeft = new RowBuffer(budget.spillingPast(2 * budget.workingBytes()));
    }

    Sightings sightings(boolean isLeft) {
        return isLeft ? leftSightings : rightSightings;
    }

    void add(boolean isLeft, Batch rows) {
        Input input = isLeft ? left : right;
        sightings(isLeft).note(rows);
        boolean[] nullKeys = nullKeys(input.shape, rows);
        input.rows.add(nullKeys == null ? rows : JoinOutput.where(rows, nullKeys, false));
        if (nullKeys != null && input.shape.emitsUnmatched()) {
            int[] chosen =
                    IntStream.range(0, rows.size()).filter(row -> nullKeys[row]).toArray();
            Batch unmatchable = rows.gather(chosen, chosen.length);
            if (isLeft) {
                // For NOT IN, their fate depends on whether the right input turns out empty.
                unmatchableLeft.add(unmatchable);
            } else {
                out.unmatched(unmatchable, leftSightings);
            }
        }
    }

    /** Shows the rows of one input that can still add to the result. */
    void forEach(boolean isLeft, Consumer<Batch> rows) {
        for (int index = 0; index < HashPartitions.COUNT; index++) {
            (isLeft ? left : right).rows.get(index).forEach(rows);
        }
        if (isLeft) {
            unmatchableLeft.forEach(rows);
        }
    }

    /** Ends without giving any rows. */
    void discard() {
        unmatchableLeft.close();
        left.rows.close();
        right.rows.close();
    }

    /** Gives all the rows, but does not finish their sink. */
    void finish() {
        unmatchableLeft.drain(rows -> out.unmatched(rows, rightSightings));
        joinAll(left, right, Long.MAX_VALUE);
    }

    /** @param undividedBytes the size of the build side that was divided to make these */
    private void joinAll(Input lefts, Input rights, long undividedBytes) {
        for (int index = 0; index < HashPartitions.COUNT; index++) {
            // A semi or anti join stops at a left row's first match, but only if the left row is the one that probes.
            boolean buildsLeft = shape.kind().keepsRightColumns()
                    && lefts.rows.get(index).bytes() < rights.rows.get(index).bytes();
            Input builds = buildsLeft ? lefts : rights;
            Input probes = buildsLeft ? rights : lefts;
            SpilledPartition build = builds.rows.get(index);
            SpilledPartition probe = probes.rows.get(index);
            boolean mayDivide = builds.rows.isWorthDividing(build) && build.bytes() < undividedBytes / 4 * 3;
            boolean givesRows = (!probe.isEmpty() || builds.shape.emitsUnmatched())
                    && (!build.isEmpty() || probes.shape.emitsUnmatched());
            if (givesRows && !tryJoin(builds.shape, build, probe, mayDivide)) {
                joinAll(lefts.divide(lefts.rows.get(index)), rights.divide(rights.rows.get(index)), build.bytes());
            }
        }
        lefts.rows.close();
        rights.rows.close();
    }

    /** Returns false, having given no row, if the build side does not fit and may be divided. */
    private boolean tryJoin(JoinShape.Input input, SpilledPartition build, SpilledPartition probe, boolean mayDivide) {
        Iterator<Batch> unread = build.iterator();
        List<BitSet> matchedEarlier = new ArrayList<>();
        do {
            GroupHashTable table = GroupHashTable.of(shape.keyTypes());
            BuildSide block = new BuildSide(shape, input);
            load(unread, table, block);
            if (unread.hasNext() && mayDivide) {
                memory.resize(0);
                return false;
            }
            probe(probe, table.finder(), block, matchedEarlier, !unread.hasNext());
            if (input.emitsUnmatched()) {
                block.emitUnmatched(out, sightings(!input.isLeft()));
            }
            memory.resize(0);
        } while (unread.hasNext());
        return true;
    }

    /** Loads as many rows as there is room for, and at least one batch. */
    private void load(Iterator<Batch> unread, GroupHashTable table, BuildSide block) {
        while (unread.hasNext()) {
            Batch rows = unread.next();
            groups = Room.ensure(groups, rows.size());
            table.insert(rows.columns(block.input().keys()), rows.size(), groups);
            block.ensureGroups(table.size());
            block.add(rows, groups, null);
            long bytes = table.retainedBytes() + block.retainedBytes();
            if (!memory.tryResize(Reservation.withRoomToDouble(bytes))) {
                memory.resize(bytes);
                return;
            }
        }
    }

    /** @param matchedEarlier for each batch of the probe side, its rows that matched in earlier blocks; this adds to it */
    private void probe(
            SpilledPartition probe,
            GroupHashTable.Finder finder,
            BuildSide block,
            List<BitSet> matchedEarlier,
            boolean isLast) {
        JoinShape.Input input = block.input().isLeft() ? shape.right() : shape.left();
        int batch = 0;
        for (Batch rows : probe) {
            if (batch == matchedEarlier.size()) {
                matchedEarlier.add(new BitSet());
            }
            groups = Room.ensure(groups, rows.size());
            finder.find(rows.columns(input.keys()), rows.size(), groups);
            BitSet earlier = matchedEarlier.get(batch++);
            if (!shape.kind().keepsRightColumns()) {
                earlier.stream().forEach(row -> groups[row] = GroupHashTable.ABSENT);
            }
            boolean[] matched = matcher.match(rows, groups, block);
            if (matched == null) {
                continue;
            }
            earlier.stream().forEach(row -> matched[row] = true);
            if (!isLast) {
                IntStream.range(0, rows.size()).filter(row -> matched[row]).forEach(earlier::set);
            } else if (input.emitsUnmatched()) {
                out.unmatched(JoinOutput.where(rows, matched, false), sightings(!input.isLeft()));
            }
        }
    }

    /** Null if no key can be NULL. */
    private static boolean[] nullKeys(JoinShape.Input input, Batch rows) {
        boolean[] any = null;
        for (int column : input.strictKeys()) {
            boolean[] nulls = rows.column(column).nulls();
            any = any == null && nulls != null ? new boolean[rows.size()] : any;
            for (int row = 0; nulls != null && row < rows.size(); row++) {
                any[row] |= nulls[row];
            }
        }
        return any;
    }
}
