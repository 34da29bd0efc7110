package dev.tideline.dataflow.simulation;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.MemoryAdmission;
import dev.tideline.dataflow.QueryPlans;
import dev.tideline.dataflow.execution.Fallback;
import dev.tideline.dataflow.gateway.Progress;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.outlook.Outlook;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.explain.Figures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs one query on a simulated cluster, and records what comes back. */
public final class Client {
    private final SimulatedCluster cluster;
    private final RunningQuery query;
    private final List<List<Object>> rows = new ArrayList<>();
    private boolean isFinal;
    private SqlException error;

    /** The client looks for rows only so often, which holds the query back if they pile up. */
    public Client(
            SimulatedCluster cluster, int gateway, Certificate certificate, QueryOptions options, long readEveryNanos) {
        this(cluster, gateway, new QueryPlans(certificate, Fallback.NONE), options, readEveryNanos);
    }

    public Client(SimulatedCluster cluster, int gateway, QueryPlans plans, QueryOptions options, long readEveryNanos) {
        this(cluster, gateway, plans, options, MemoryAdmission.AT_ONCE, readEveryNanos);
    }

    public Client(
            SimulatedCluster cluster,
            int gateway,
            QueryPlans plans,
            QueryOptions options,
            MemoryAdmission admission,
            long readEveryNanos) {
        this.cluster = cluster;
        this.query = cluster.node(gateway)
                .engine()
                .start(0, plans.certificate(), cluster.snapshot, options, admission, plans.fallback());
        read(readEveryNanos);
    }

    public boolean isOver() {
        return isFinal || error != null;
    }

    public boolean isFinal() {
        return isFinal;
    }

    public SqlException error() {
        return error;
    }

    public List<List<Object>> rows() {
        return rows;
    }

    public List<Segment> written() {
        return query.written();
    }

    public RowChecksum writtenChecksum() {
        return query.writtenChecksum();
    }

    public Counts counts() {
        return query.counts();
    }

    public List<Tactic> tactics() {
        return query.tactics();
    }

    public boolean isStranded() {
        return query.isStranded();
    }

    public Progress progress() {
        return query.progress();
    }

    public Outlook outlook() {
        return query.outlook();
    }

    public Optional<Figures> figures(Plan step) {
        return query.analysis().figures(step);
    }

    public void cancel() {
        query.close();
    }

    private void read(long everyNanos) {
        try {
            while (!isFinal && query.isReady()) {
                Optional<Batch> batch = query.next();
                isFinal = batch.isEmpty();
                for (int row = 0; !isFinal && row < batch.get().size(); row++) {
                    rows.add(batch.get().row(row));
                }
            }
        } catch (SqlException failure) {
            error = failure;
        }
        if (!isOver()) {
            cluster.after(everyNanos, () -> read(everyNanos));
        }
    }
}
