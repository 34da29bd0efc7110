package dev.tideline.bench.day;

import dev.tideline.bench.oracle.DayQueries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A query of a day's record, and when it was sent by the driver's own clock. */
public record SentQuery(String phase, String kind, String sql, long sentNanos) {
    public static List<SentQuery> allIn(Path recordFile) throws IOException {
        DayRecord day = DayRecord.read(recordFile);
        DayQueries queries = day.queries();
        return day.results().stream()
                .filter(result -> !result.request().isCommit() && result.tries() > 0)
                .map(result -> new SentQuery(
                        result.phase(),
                        result.request().traffic().label(),
                        result.request().query(queries).sql(),
                        result.sent()))
                .toList();
    }
}
