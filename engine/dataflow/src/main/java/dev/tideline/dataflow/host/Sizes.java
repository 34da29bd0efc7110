package dev.tideline.dataflow.host;

import dev.tideline.columns.chunk.Chunk;
import dev.tideline.plan.estimate.Broadcasts;
import dev.tideline.plan.placement.Capacity;
import java.util.Arrays;
import java.util.Optional;

/**
 * The sizes at which dataflow changes its ways. None can change an answer, which the simulation
 * shows by shrinking them until small tables take every path.
 *
 * @param leastPortionRows less work than this is not worth a message
 * @param mostPortionRows the most work that one core is given at a time
 * @param mostSplitRows a larger partition is cut into key ranges, since redoing it would take too long
 * @param mostGatewayGroups more groups are merged by reducers
 * @param mostGatewayJoinRows a larger left side is joined where it lies
 * @param mostBroadcastRows a larger right side is shuffled
 * @param leastReducerRows fewer rows are not worth the messages that another reducer costs
 * @param mostBytesUnasked what a node may send before it is asked for more; a gateway holds four times this
 * @param mostSplitsAtOnce a scan with more makes them as it deals them, and gives no node more at a time
 */
public record Sizes(
        long leastPortionRows,
        long mostPortionRows,
        long mostSplitRows,
        long mostGatewayGroups,
        long mostGatewayJoinRows,
        long mostBroadcastRows,
        long leastReducerRows,
        long mostBytesUnasked,
        Memory memory,
        int mostSplitsAtOnce) {
    /** Making, dealing and sending so many takes a scheduler about 10 ms. */
    private static final int USUAL_SPLITS_AT_ONCE = 4096;

    /** That leaves about a sixtieth of a node's memory for queries. */
    private static final int GATEWAY_BYTES_PER_KEPT = 6;

    public static final Sizes USUAL = new Sizes(
            1 << 18, 1 << 22, 1 << 22, 8192, 20_000, Broadcasts.USUAL_MOST_ROWS, 40_000, 4 << 20, Memory.USUAL);

    public Sizes(
            long leastPortionRows,
            long mostPortionRows,
            long mostSplitRows,
            long mostGatewayGroups,
            long mostGatewayJoinRows,
            long mostBroadcastRows,
            long leastReducerRows,
            long mostBytesUnasked,
            Memory memory) {
        this(
                leastPortionRows,
                mostPortionRows,
                mostSplitRows,
                mostGatewayGroups,
                mostGatewayJoinRows,
                mostBroadcastRows,
                leastReducerRows,
                mostBytesUnasked,
                memory,
                USUAL_SPLITS_AT_ONCE);
    }

    /** What the planner needs to know of these. */
    public Capacity capacity(int nodes, int coresPerNode) {
        // Edges are gathered to one node, so more may be than are broadcast.
        long mostGatheredEdges = 8 * mostBroadcastRows;
        return new Capacity(
                nodes,
                coresPerNode,
                mostSplitRows,
                memory.mostDraftBytes(),
                mostGatewayGroups,
                mostGatewayJoinRows,
                mostBroadcastRows,
                memory.mostGatewayBytes() / GATEWAY_BYTES_PER_KEPT,
                mostGatheredEdges,
                mostRowsWrittenByGateway());
    }

    /**
     * The drill lowers this alone, through a property, so that workers store even its small results and faults reach
     * that path. Leave it unset elsewhere: no gain from a lower limit was measured. journal/decisions/writes/workers-write.md has the
     * usual one, 500,000 rows.
     */
    public long mostRowsWrittenByGateway() {
        return Long.getLong("tideline.mostRowsWrittenByGateway", 25 * mostGatewayJoinRows);
    }

    /** A partition's small segments share a split up to this size, since each split costs as much as thousands of rows. */
    public int mostJoinedRows() {
        return (int) Math.min(leastPortionRows / 4, Chunk.MAX_ROWS);
    }

    /** What a recursion that has proved deep will try to gather after all. */
    public long mostShortcutEdges() {
        return 32 * mostBroadcastRows;
    }

    /**
     * For tests of real nodes, through the property {@code tideline.sizes}: the numbers in order, with commas, the last
     * optional. Small sizes make small tables take the paths of large ones (journal/decisions/testing/fuzzing-queries.md). Leave it unset
     * elsewhere: it overrides the sizes that suit the node's memory, and no gain in speed was measured.
     */
    static Optional<Sizes> parse(String text) {
        if (text.isEmpty()) {
            return Optional.empty();
        }
        long[] all = Arrays.stream(text.split(",")).mapToLong(Long::parseLong).toArray();
        Memory memory = new Memory(all[8], all[9], all[10], all[11]);
        memory = all.length > 12 ? memory.spillingPast(all[12]) : memory;
        return Optional.of(new Sizes(all[0], all[1], all[2], all[3], all[4], all[5], all[6], all[7], memory));
    }

    public Sizes with(Memory other) {
        return with(other, mostSplitsAtOnce);
    }

    public Sizes with(Memory other, int splitsAtOnce) {
        return new Sizes(
                leastPortionRows,
                mostPortionRows,
                mostSplitRows,
                mostGatewayGroups,
                mostGatewayJoinRows,
                mostBroadcastRows,
                leastReducerRows,
                mostBytesUnasked,
                other,
                splitsAtOnce);
    }
}
