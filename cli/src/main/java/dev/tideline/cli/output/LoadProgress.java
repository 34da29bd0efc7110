package dev.tideline.cli.output;

import java.time.Duration;
import java.util.Locale;

/** Words for how far a load has got. Files count by their sizes. */
public record LoadProgress(long rows, long bytesRead, long bytes, Duration elapsed) {
    /** Such as "42% | 1,204 rows sent, none saved yet | 602 rows a second | 0:03 left". */
    public String text() {
        double seconds = Math.max(1e-3, (double) elapsed.toNanos() / 1e9);
        String text = "%d%% | %s sent, none saved yet | %s a second"
                .formatted(Math.min(99, 100 * bytesRead / Math.max(1, bytes)), LiveLine.rows(rows), LiveLine.rows((long)
                        ((double) rows / seconds)));
        if (bytesRead == 0) {
            return text;
        }
        long left = Math.round(seconds * (double) (bytes - bytesRead) / (double) bytesRead);
        return text + String.format(Locale.ROOT, " | %d:%02d left", left / 60, left % 60);
    }
}
