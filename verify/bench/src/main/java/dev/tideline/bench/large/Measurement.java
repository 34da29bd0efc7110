package dev.tideline.bench.large;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.run.Clients;
import dev.tideline.bench.run.Condition;
import dev.tideline.bench.workload.Template;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * One run of a query, in milliseconds.
 *
 * @param failure an SQLSTATE, {@code timeout} or {@link #WRONG}; null if there was none
 */
record Measurement(
        Template.Instance query, double firstRow, double halfOfRows, double millis, Digest digest, String failure) {
    static final String WRONG = "WRONG";

    /** Asks on a connection of its own, which it cuts if the time runs out. */
    static Measurement take(String url, String settings, Template.Instance query, Duration limit, Runnable onStart) {
        StoredResult stored = StoredResult.of(query);
        Digest digest = new Digest(query.sql());
        LongStream.Builder arrivals = LongStream.builder();
        long[] start = {System.nanoTime()};
        CompletableFuture<Void> ended = new CompletableFuture<>();
        try (StreamingClient client = new StreamingClient(url)) {
            ended.orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS).whenComplete((_, _) -> client.close());
            if (stored != null) {
                client.run(stored.preparation());
            }
            Clients.configure(client, Condition.REUSE_OFF);
            client.run(settings);
            onStart.run();
            start[0] = System.nanoTime();
            client.run(query.sql(), row -> {
                arrivals.add(System.nanoTime() - start[0]);
                digest.add(row);
            });
            long end = System.nanoTime() - start[0];
            long[] times =
                    digest.rows() == 0 ? new long[] {end} : arrivals.build().toArray();
            if (stored != null) {
                client.run(stored.checksum(), digest::add);
                client.run(stored.removal());
            }
            return new Measurement(query, times[0] / 1e6, times[(times.length - 1) / 2] / 1e6, end / 1e6, digest, null);
        } catch (SQLException error) {
            String failure = ended.isCompletedExceptionally() ? "timeout" : String.valueOf(error.getSQLState());
            System.out.printf("  %s: %s: %.300s%n", query.template().name(), failure, error.getMessage());
            return new Measurement(
                    query, Double.NaN, Double.NaN, (System.nanoTime() - start[0]) / 1e6, digest, failure);
        } finally {
            ended.complete(null);
        }
    }

    String name() {
        return query.template().name();
    }

    boolean failed() {
        return failure != null;
    }

    Measurement failing(String reason) {
        return new Measurement(query, firstRow, halfOfRows, millis, digest, reason);
    }

    /** The nearest rank. */
    static double percentile(DoubleStream values, double share) {
        double[] sorted = values.sorted().toArray();
        return sorted[Math.max(0, (int) Math.ceil(share * sorted.length) - 1)];
    }
}
