package dev.tideline.server.source;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.KafkaConnection;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.catalog.state.Sources;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.server.session.Database;
import dev.tideline.server.system.SourceReports;
import dev.tideline.server.system.SourceReports.ReaderReport;
import dev.tideline.server.system.SourceReports.ReaderState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops this node's readers. Each reader of a source has a few candidates, and one reads unless a candidate ahead of it
 * says that it is doing so. Nothing is agreed or stored: two at once only waste work, since the catalog takes each offset once.
 */
public final class SourceReaders {
    private static final Logger LOG = LoggerFactory.getLogger(SourceReaders.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);

    /** For each candidate that is ahead. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private record Slot(long source, long generation, int reader, KafkaConnection connection) {}

    private record Candidacy(Slot slot, KafkaSource source, List<Integer> ahead) {}

    private final Catalog catalog;
    private final Database database;
    private final SourceReports reports;
    private final Map<Slot, SourceReader> running = new ConcurrentHashMap<>();

    /** When a candidate ahead last said that all was well. Only this class's thread uses it. */
    private final Map<Slot, Long> heardNanos = new HashMap<>();

    public SourceReaders(Catalog catalog, Database database, SourceReports reports) {
        this.catalog = catalog;
        this.database = database;
        this.reports = reports;
    }

    public void start() {
        reports.takeFrom(
                () -> running.values().stream().map(SourceReader::report).toList());
        Thread.ofPlatform().name("sources").daemon().start(() -> {
            while (true) {
                try {
                    look();
                } catch (RuntimeException | OutOfMemoryError failure) {
                    LOG.warn(
                            "Postponed a look at the sources: {}",
                            Errors.forClient("The sources", failure).getMessage());
                }
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
            }
        });
    }

    private void look() {
        List<Candidacy> own = candidacies();
        List<ReaderReport> heard =
                reports.ask(own.stream().flatMap(each -> each.ahead().stream()).toList());
        long now = System.nanoTime();
        Set<Slot> wanted = new HashSet<>();
        for (Candidacy candidacy : own) {
            Slot slot = candidacy.slot();
            if (heard.stream()
                    .anyMatch(report -> report.isOf(candidacy.source(), slot.reader())
                            && candidacy.ahead().contains(report.node())
                            && report.state() != ReaderState.RETRYING)) {
                heardNanos.put(slot, now);
            }
            if (now - heardNanos.computeIfAbsent(slot, _ -> now)
                    >= PATIENCE.toNanos() * candidacy.ahead().size()) {
                wanted.add(slot);
                running.computeIfAbsent(
                        slot,
                        _ -> new SourceReader(
                                        catalog,
                                        database,
                                        candidacy.source(),
                                        slot.connection(),
                                        slot.reader(),
                                        running::size)
                                .start());
            }
        }
        heardNanos
                .keySet()
                .retainAll(Set.copyOf(own.stream().map(Candidacy::slot).toList()));
        running.forEach((slot, reader) -> {
            if (!wanted.contains(slot)) {
                reader.stop();
                running.remove(slot);
            }
        });
    }

    private List<Candidacy> candidacies() {
        Sources all = catalog.local().sources();
        List<Candidacy> own = new ArrayList<>();
        for (KafkaSource source : all.byId().values()) {
            List<List<Integer>> candidates = source.isPaused() ? List.of() : reports.candidates(source);
            for (int reader = 0; reader < candidates.size(); reader++) {
                int rank = candidates.get(reader).indexOf(catalog.self());
                if (rank >= 0) {
                    KafkaConnection connection =
                            all.connection(source.definition().connection());
                    own.add(new Candidacy(
                            new Slot(source.id(), source.generation(), reader, connection),
                            source,
                            candidates.get(reader).subList(0, rank)));
                }
            }
        }
        return own;
    }
}
