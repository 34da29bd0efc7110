package dev.tideline.dataflow.measure;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lines of the log from which {@code ./tideline bench where} tells where a query's time went. Times are in microseconds, and
 * moments are by this machine's clock. They are off by default: see {@code logback.xml}.
 */
public final class TimelineLog {
    private static final Logger LOG = LoggerFactory.getLogger(TimelineLog.class);

    private TimelineLog() {}

    public static boolean isOn() {
        return LOG.isTraceEnabled();
    }

    /** A query has ended on its gateway. A hash stands for its text, whose constants must not reach a log. */
    public static void query(
            int gateway, long number, String text, long startedAt, long planning, long queued, long elapsed) {
        write("query", gateway, number, text.hashCode(), startedAt, planning, queued, elapsed);
    }

    static long now() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    static void write(String kind, long... fields) {
        LOG.trace("{} {}", kind, Arrays.stream(fields).mapToObj(Long::toString).collect(Collectors.joining(" ")));
    }
}
