package dev.tideline.bench.streams;

import dev.tideline.bench.run.Venue;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "streams",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Times rows from their commit to their subscribers, and reads of a materialized view. Checks every row.")
public final class StreamsCommand implements Callable<Integer> {
    @Mixin
    private Venue venue = new Venue("2g");

    @Option(names = "--rows", description = "In the table at the start.")
    private long rows = 10_000_000;

    @Option(names = "--subscriptions")
    private int subscriptions = 400;

    @Option(names = "--commits", description = "Each second.")
    private int commitsPerSecond = 50;

    @Option(names = "--rows-per-commit")
    private int rowsPerCommit = 1000;

    @Option(names = "--seconds", description = "Timed, after as long again to warm up.")
    private int seconds = 15;

    @Override
    public Integer call() throws Exception {
        try (var _ = venue.open()) {
            SensorTable readings = new SensorTable(venue.urls(), rowsPerCommit);
            readings.create(rows);
            new ViewReads(readings).measure();
            new SubscriberDelays(readings, subscriptions, commitsPerSecond, seconds).measure();
            return 0;
        }
    }
}
