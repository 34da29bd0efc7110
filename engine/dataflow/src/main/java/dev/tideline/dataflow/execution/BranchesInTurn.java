package dev.tideline.dataflow.execution;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.gateway.RollCall;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * A union of which only one row is wanted, from the earliest branch that has any, as in {@code a UNION ALL b LIMIT 1}.
 * A branch starts only once those before it have ended without a row, so one that is not needed can neither delay the
 * answer nor raise an error. Lives on the strand.
 */
final class BranchesInTurn {
    private final Query query;
    private final TableSplits tables;
    private final List<PhysicalNode> branches;
    private final Sink out;
    private final Queue<Runnable> unstarted = new ArrayDeque<>();
    private final BitSet withRows = new BitSet();

    BranchesInTurn(Query query, TableSplits tables, PhysicalNode union, Sink out) {
        this.query = query;
        this.tables = tables;
        this.branches = union.inputs();
        this.out = out;
    }

    /** @param later runs some wiring, and returns what starts it */
    void connect(BiConsumer<PhysicalNode, Sink> wire, UnaryOperator<Runnable> later) {
        wire.accept(branches.getFirst(), outputOf(0));
        for (int branch = 1; branch < branches.size(); branch++) {
            PhysicalNode node = branches.get(branch);
            Sink output = outputOf(branch);
            unstarted.add(later.apply(() -> wire.accept(node, output)));
        }
    }

    private Sink outputOf(int branch) {
        return Sink.of(
                batch -> {
                    if (batch.size() > 0) {
                        withRows.set(branch);
                        out.accept(batch);
                    }
                },
                () -> ended(branch));
    }

    private void ended(int branch) {
        List<PhysicalNode> later = branches.subList(branch + 1, branches.size());
        if (later.size() != unstarted.size()) {
            throw new IllegalStateException("Branch " + branch + " of a union has ended out of turn");
        }
        if (withRows.get(branch) || later.isEmpty()) {
            RollCall.of(query, tables.storedBeneath(later), out::finish);
        } else {
            unstarted.remove().run();
        }
    }
}
