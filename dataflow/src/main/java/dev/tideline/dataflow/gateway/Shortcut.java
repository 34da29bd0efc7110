package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.operators.join.JoinTable;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * Every hop of a {@link Lookup} costs a round trip, and the query's filter may leave few of a large
 * table's edges. So once a recursion has proved deep, this tries to gather them, while the waves go on.
 * If they all arrive, later rows are joined on the gateway. If not, only the attempt is lost.
 */
public final class Shortcut {

    /** By now the round trips have cost about as much as a failed attempt would. */
    private static final int AFTER_WAVES = 256;

    private final Query query;
    private final Pipeline edges;
    private final Plan.Join join;
    private final Sink joined;
    private final MemoryBudget budget;
    private final List<Batch> gathered = new ArrayList<>();
    private long waves;
    private long rows;
    private int counted;
    private Wave gathering;
    private Sink probe;

    /** @param joined is never finished from here */
    public Shortcut(Query query, Pipeline edges, Plan.Join join, Sink joined) {
        this.query = query;
        this.edges = edges;
        this.join = join;
        this.joined = joined;
        this.budget = query.budget().child();
    }

    void waveLaunched() {
        if (++waves == AFTER_WAVES) {
            gathering = Wave.over(query, edges, this::arrived, _ -> close());
            gathering.start();
        }
    }

    /** Joins the rows here and now, if it can. */
    boolean take(Batch found) {
        if (probe != null) {
            probe.accept(found);
        }
        return probe != null;
    }

    void close() {
        if (gathering != null) {
            gathering.abandon();
        }
        gathering = null;
        probe = null;
        gathered.clear();
        budget.close();
    }

    private void arrived(List<Batch> batches, int[] units) {
        if (gathering == null) {
            return;
        }
        counted += units.length;
        try {
            for (Batch batch : batches) {
                budget.reserve(Batches.bytes(batch));
                gathered.add(batch);
                rows += batch.size();
            }
            if (rows > query.sizes().mostGatheredEdges()) {
                close();
            } else if (counted == edges.scanUnits().size()) {
                probe = new JoinTable(join, gathered, budget).probe(joined);
                gathered.forEach(batch -> budget.reserve(-Batches.bytes(batch)));
                gathered.clear();
            }
        } catch (SqlException error) {
            if (error.state() != SqlState.RESOURCE_LIMIT) {
                throw error;
            }
            close();
        }
    }
}
