package dev.tideline.server.system;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.BOOLEAN;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.TEXT;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.KafkaConnection;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.server.kafka.ClientSettings;
import dev.tideline.server.system.SourceReports.ReaderReport;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables of connections and sources. None shows a password or a key. */
final class SourceTables {
    private record Usable(KafkaConnection connection, String grantees) {
        @Nullable
        String option(String name) {
            return connection.options().get(name);
        }
    }

    private record Listed(KafkaSource source, SourceStatus status, CatalogState state) {}

    private record Partition(String source, int id, long next, Optional<Long> end) {}

    private SourceTables() {}

    static Stream<SystemTable<?>> all() {
        return Stream.of(
                new SystemTable<Usable>("system.kafka_connections", (_, viewer) -> connections(viewer))
                        .column("connection_name", TEXT, row -> row.connection().name())
                        .column(
                                "brokers",
                                TEXT,
                                row -> String.join(", ", row.connection().brokers()))
                        .column("advertised", TEXT, row -> row.option("advertised"))
                        .column("topics", TEXT, row -> row.option("topics"))
                        .column("tls", BOOLEAN, row -> ClientSettings.usesTls(row.connection()))
                        .column("sasl", TEXT, row -> row.option("sasl"))
                        .column("grantees", TEXT, Usable::grantees),
                new SystemTable<Listed>(
                                "system.sources",
                                (system, viewer) -> statuses(system, viewer)
                                        .map(status -> new Listed(status.source(), status, viewer.get())))
                        .column("source_name", TEXT, row -> row.source().name())
                        .column("state", TEXT, row -> row.status().state())
                        .column("lag", BIGINT, row -> row.status().lag())
                        .column("messages", BIGINT, row -> row.source().messages())
                        .column("rejected", BIGINT, row -> row.source().rejected())
                        .column(
                                "sqlstate",
                                TEXT,
                                row -> row.status()
                                        .trouble()
                                        .map(ReaderReport::sqlState)
                                        .orElse(null))
                        .column(
                                "error",
                                TEXT,
                                row -> row.status()
                                        .trouble()
                                        .map(ReaderReport::error)
                                        .orElse(null))
                        .column("nodes", TEXT, row -> row.status().nodes())
                        .column(
                                "owner",
                                TEXT,
                                row -> Grantees.name(
                                        row.source().owner(), row.state().users()))
                        .column("source_id", BIGINT, row -> row.source().id())
                        .column("topic", TEXT, row -> row.source().definition().topic())
                        .column(
                                "time_zone",
                                TEXT,
                                row -> row.source().definition().timeZone())
                        .column("definition", TEXT, row -> SourceText.of(row.source(), row.state())),
                new SystemTable<Partition>(
                                "system.source_offsets",
                                (system, viewer) -> statuses(system, viewer).flatMap(SourceTables::partitions))
                        .column("source_name", TEXT, Partition::source)
                        .column("partition_id", INTEGER, Partition::id)
                        .column("next_offset", BIGINT, Partition::next)
                        .column("end_offset", BIGINT, row -> row.end().orElse(null)));
    }

    private static Stream<SourceStatus> statuses(SystemTables system, Viewer viewer) {
        return SourceStatus.all(viewer.get(), viewer.permissions(), system.sourceReports()).stream();
    }

    private static Stream<Usable> connections(Viewer viewer) {
        return viewer.get().sources().connections().values().stream()
                .filter(connection -> connection.isUsableBy(viewer.permissions()))
                .map(connection -> new Usable(
                        connection,
                        connection.grantees().stream()
                                .filter(viewer.permissions()::actsAs)
                                .map(grantee ->
                                        Grantees.name(grantee, viewer.get().users()))
                                .collect(Collectors.joining(", "))));
    }

    private static Stream<Partition> partitions(SourceStatus status) {
        KafkaSource source = status.source();
        Set<Integer> all = new TreeSet<>(source.offsets().positions().keySet());
        status.reports().forEach(report -> all.addAll(report.ends().keySet()));
        return all.stream().map(id -> {
            long next = source.offsets().of(id).offset();
            return new Partition(
                    source.name(),
                    id,
                    next,
                    status.reports().stream()
                            .flatMap(report -> Stream.ofNullable(report.ends().get(id)))
                            .findFirst());
        });
    }
}
