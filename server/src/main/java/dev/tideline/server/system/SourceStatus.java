package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.server.system.SourceReports.ReaderReport;
import dev.tideline.server.system.SourceReports.ReaderState;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one source is doing.
 *
 * @param reports the best of each reader that has answered
 */
public record SourceStatus(KafkaSource source, List<ReaderReport> reports) {
    /** Of the sources that the user owns, since an error may quote a message. */
    public static List<SourceStatus> all(CatalogState state, Permissions user, SourceReports readers) {
        List<KafkaSource> sources = state.sources().byId().values().stream()
                .filter(source -> user.actsAs(source.owner()))
                .toList();
        List<ReaderReport> heard = readers.ask(sources.stream()
                .filter(source -> !source.isPaused())
                .flatMap(source -> readers.candidates(source).stream())
                .flatMap(List::stream)
                .toList());
        return sources.stream()
                .map(source -> new SourceStatus(
                        source,
                        IntStream.range(0, source.definition().readers())
                                .boxed()
                                .flatMap(reader -> heard.stream()
                                        .filter(report -> report.isOf(source, reader))
                                        .min(Comparator.comparing((ReaderReport report) -> isStarting(report))
                                                .thenComparing(ReaderReport::state))
                                        .stream())
                                .toList()))
                .toList();
    }

    public String state() {
        if (source.isPaused()) {
            return "paused";
        }
        boolean isStarting = !isWhole() || reports.stream().anyMatch(SourceStatus::isStarting);
        return trouble()
                .map(ReaderReport::state)
                .orElse(isStarting ? ReaderState.STARTING : ReaderState.RUNNING)
                .name()
                .toLowerCase(Locale.ROOT);
    }

    public Optional<ReaderReport> trouble() {
        return reports.stream()
                .filter(report -> !report.error().isEmpty())
                .min(Comparator.comparing(ReaderReport::state));
    }

    /** Null unless every reader knows where its partitions end. */
    public @Nullable Long lag() {
        return isWhole()
                        && reports.stream()
                                .allMatch(report -> report.state() == ReaderState.RUNNING
                                        || !report.ends().isEmpty())
                ? reports.stream().mapToLong(report -> report.lag(source)).sum()
                : null;
    }

    public String nodes() {
        return reports.stream().map(report -> Integer.toString(report.node())).collect(Collectors.joining(", "));
    }

    private boolean isWhole() {
        return reports.size() == source.definition().readers();
    }

    private static boolean isStarting(ReaderReport report) {
        return report.state() == ReaderState.STARTING;
    }
}
