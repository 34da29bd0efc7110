package dev.tideline.server.system;

import com.sun.net.httpserver.HttpExchange;
import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.server.access.Leavers;
import dev.tideline.storage.Storage;
import dev.tideline.storage.TableHealth;
import dev.tideline.transport.Transport;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;

/** This node's figures, for Prometheus. Reading them asks no other node. */
public final class Metrics {
    private static final double[] SECONDS = {.005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30, 60, 300};

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Catalog catalog;
    private final Counter ended = Counter.builder()
            .name("tideline_queries")
            .help("Queries that have ended on this gateway. The SQLSTATE is empty unless the client got an error.")
            .labelNames("state", "sqlstate")
            .withoutExemplars()
            .register(registry);
    private final Counter retries = counter("retries", "Tasks that failed and were tried again.");
    private final Counter hedges = counter("hedges", "Tasks that were also given to another replica.");
    private final Histogram toFinal = seconds("final", "From a query's arrival to its final answer.");
    private final Histogram toFirstRow = seconds("first_row", "From a query's arrival to its first row.");
    private final Histogram queued = seconds("queued", "What a query spent in the queue.");

    public Metrics(
            Catalog catalog, Transport transport, Storage storage, MemoryBudget budget, QueryLog log, Leavers leavers) {
        this.catalog = catalog;
        log.onEnd(this::count);
        gauge("queries_running", "Queries that run on this gateway.", () -> log.count("running"));
        gauge("queries_queued", "Queries that wait on this gateway.", () -> log.count("queued"));
        gauge("queue_longest_wait_seconds", "How long the oldest of those has waited.", log::longestWaitSeconds);
        Tallies tallies = log.tallies();
        total("commits", "Transactions that this gateway's clients have saved.", tallies.commits::sum);
        total("rows_written", "Rows that those inserted, updated or deleted.", tallies.rowsWritten::sum);
        totals("writes_failed", "Writes and commits that failed on this gateway.", tallies.failedWrites);
        totals("logins", "Logins on both ports. The SQLSTATE is empty unless one was refused.", tallies.logins);
        gauge(
                "audit_waiting",
                "Entries of the audit trail that this node has yet to save.",
                tallies.auditWaiting()::sum);
        total("audit_lost", "Those for which it had no room.", tallies.auditLost()::sum);
        gauge(
                "directory_unreachable",
                "1 on the catalog's leader, while it cannot ask the directory who has left.",
                () -> leavers.cannotReachDirectory() ? 1 : 0);
        GaugeWithCallback.builder()
                .name("tideline_connections")
                .help("SQL sessions on this node.")
                .labelNames("state")
                .callback(report -> {
                    report.call(log.backends().count("active"::equals), "active");
                    report.call(log.backends().count("idle"::equals), "idle");
                    report.call(log.backends().count(state -> state.startsWith("idle in")), "idle_in_transaction");
                })
                .register(registry);
        gauge("query_memory_bytes", "What queries hold on this node.", budget::occupiedOnNode);
        gauge("query_memory_limit_bytes", "What they may hold.", budget::limitBytes);
        gauge(
                "disk_free_bytes",
                "Left on the disk of this node's folder.",
                () -> storage.disks().getFirst().freeBytes());
        gauge(
                "disks_failed",
                "This node's disks that have failed.",
                () -> storage.failedDisks().size());
        gauge(
                "catalog_version",
                "The last commit that this node knows.",
                () -> catalog.local().version());
        gauge(
                "catalog_has_leader",
                "1 if this node knows of a leader.",
                () -> catalog.leader().isPresent() ? 1 : 0);
        gauge("nodes_up", "Active nodes that are up, as this one sees them.", () -> activeNodes(true));
        gauge("nodes_down", "Active nodes that are down, as this one sees them.", () -> activeNodes(false));
        GaugeWithCallback.builder()
                .name("tideline_node_sick")
                .help("1 if this part of this node is much worse than most nodes'.")
                .labelNames("part")
                .callback(this::reportHealth)
                .register(registry);
        total(
                "transport_messages",
                "To and from other nodes.",
                () -> transport.traffic().messages());
        total(
                "transport_bytes",
                "To and from other nodes.",
                () -> transport.traffic().bytes());
        GaugeWithCallback.builder()
                .name("tideline_segments")
                .help("The cluster's segments, and those that need work. Only the catalog's leader reports them.")
                .labelNames("kind")
                .callback(report -> reportSegments(storage, report))
                .register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
    }

    /** Any reader may see these, so they name a source only by its id. */
    public void watch(SourceReports sources) {
        GaugeWithCallback.builder()
                .name("tideline_source_lag")
                .help("Offsets that this node's readers of Kafka have yet to save.")
                .labelNames("source_id", "reader", "state")
                .callback(report -> sources.own().forEach(reader -> {
                    KafkaSource source = catalog.local().sources().byId().get(reader.source());
                    if (source != null && reader.isOf(source, reader.reader())) {
                        report.call(
                                (double) reader.lag(source),
                                Long.toString(source.id()),
                                Integer.toString(reader.reader()),
                                reader.state().name().toLowerCase(Locale.ROOT));
                    }
                }))
                .register(registry);
        gauge(
                "sources_failing",
                "This node's readers of Kafka that are stopped or retrying.",
                () -> sources.own().stream()
                        .filter(reader -> !reader.error().isEmpty())
                        .count());
    }

    public void serve(HttpExchange exchange) throws IOException {
        var figures = registry.scrape();
        exchange.getResponseHeaders().set("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE);
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
        PrometheusTextFormatWriter.create().write(exchange.getResponseBody(), figures);
    }

    private void count(QuerySummary query) {
        ended.labelValues(query.state(), query.sqlState()).inc();
        retries.inc(query.counts().retries());
        hedges.inc(query.counts().hedges());
        queued.observe(query.queuedMillis() / 1000);
        if (query.firstRowMillis() != null) {
            toFirstRow.observe(query.firstRowMillis() / 1000);
        }
        if (query.state().equals("final")) {
            toFinal.observe(query.elapsedMillis() / 1000);
        }
    }

    private long activeNodes(boolean up) {
        return catalog.local().members().stream()
                .filter(member -> member.isActive() && catalog.isUp(member.number()) == up)
                .count();
    }

    private void reportHealth(GaugeWithCallback.Callback report) {
        ClusterHealth health = catalog.health();
        int self = catalog.self();
        report.call(health.staysSlow(self) ? 1 : 0, "processor");
        report.call(health.hasSlowDisk(self) ? 1 : 0, "disk");
        report.call(health.isCutOff(self) || !health.reachesAll(self) ? 1 : 0, "link");
    }

    private void reportSegments(Storage storage, GaugeWithCallback.Callback report) {
        if (catalog.leader().orElse(-1) == catalog.self()) {
            List<TableHealth> tables = storage.health(catalog.local());
            report.call(tables.stream().mapToLong(TableHealth::segments).sum(), "all");
            report.call(tables.stream().mapToLong(TableHealth::toCompact).sum(), "to_compact");
            report.call(tables.stream().mapToLong(TableHealth::toMove).sum(), "to_move");
            report.call(tables.stream().mapToLong(TableHealth::underReplicated).sum(), "under_replicated");
        }
    }

    private Counter counter(String name, String help) {
        return Counter.builder()
                .name("tideline_" + name)
                .help(help)
                .withoutExemplars()
                .register(registry);
    }

    private Histogram seconds(String name, String help) {
        return Histogram.builder()
                .name("tideline_query_" + name + "_seconds")
                .help(help)
                .classicOnly()
                .classicUpperBounds(SECONDS)
                .withoutExemplars()
                .register(registry);
    }

    private void gauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name("tideline_" + name)
                .help(help)
                .callback(report -> report.call(value.getAsDouble()))
                .register(registry);
    }

    private void totals(String name, String help, Map<String, LongAdder> bySqlState) {
        CounterWithCallback.builder()
                .name("tideline_" + name)
                .help(help)
                .labelNames("sqlstate")
                .callback(report -> bySqlState.forEach((state, count) -> report.call(count.doubleValue(), state)))
                .register(registry);
    }

    private void total(String name, String help, DoubleSupplier value) {
        CounterWithCallback.builder()
                .name("tideline_" + name)
                .help(help)
                .callback(report -> report.call(value.getAsDouble()))
                .register(registry);
    }
}
