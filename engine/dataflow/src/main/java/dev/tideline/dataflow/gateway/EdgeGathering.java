package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.operators.join.StreamingJoin;
import dev.tideline.plan.Plan;
import java.util.List;

/**
 * Every hop of a {@link Lookup} costs a round trip and a scan, and the edges that pass the query's filter
 * may well fit on the gateway. So once a recursion has proved deep, this tries to gather them, while the waves go on.
 * If they all arrive, later rows are joined on the gateway. If not, only the attempt is lost.
 */
public final class EdgeGathering {

    /** By now the round trips have cost about as much as a failed attempt would. */
    private static final int AFTER_WAVES = 256;

    private final Query query;
    private final Pipeline edges;
    private final Plan.Join join;
    private final Sink joined;
    private final MemoryBudget budget;
    private long waves;
    private long rows;
    private int counted;
    private Wave gathering;
    private StreamingJoin table;
    private Sink probe;

    /**
     * @param join has the edges on its left
     * @param joined is never finished from here
     */
    public EdgeGathering(Query query, Pipeline edges, Plan.Join join, Sink joined) {
        this.query = query;
        this.edges = edges;
        this.join = join;
        this.joined = joined;
        this.budget = query.budget().child();
    }

    void waveLaunched() {
        if (++waves == AFTER_WAVES) {
            table = new StreamingJoin(join, budget, joined);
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
        table = null;
        budget.close();
    }

    private void arrived(List<Batch> batches, int[] splits) {
        if (gathering == null) {
            return;
        }
        counted += splits.length;
        rows += batches.stream().mapToLong(Batch::size).sum();
        if (isHopeless() || !keep(batches)) {
            close();
        } else if (counted == edges.scanSplits().size()) {
            table.left().finish();
            probe = table.right();
        }
    }

    private boolean isHopeless() {
        long most = query.sizes().mostShortcutEdges();
        double expected = (double) rows * edges.scanSplits().size() / counted;
        return rows > most || rows > most / 8 && expected > 4.0 * most;
    }

    /** False unless the edges leave as much room again, for pieces on their way and rows still to be found. */
    private boolean keep(List<Batch> batches) {
        try (MemoryBudget spare = query.budget().child()) {
            batches.forEach(table.left()::accept);
            spare.reserve(budget.usedBytes());
            return true;
        } catch (SqlException error) {
            if (error.state() != SqlState.RESOURCE_LIMIT) {
                throw error;
            }
            return false;
        }
    }
}
