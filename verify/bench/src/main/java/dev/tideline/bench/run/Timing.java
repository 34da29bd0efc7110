package dev.tideline.bench.run;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.workload.Template;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.stream.LongStream;

/** One query as its client saw it, in milliseconds. With no rows, all three times are the time to final. */
public record Timing(Template.Instance query, double firstRow, double mostRows, double toFinal, Digest digest) {
    public interface Asker {
        void run(String sql, StreamingClient.Listener listener) throws SQLException;
    }

    public static Timing of(Template.Instance query, Asker client) throws SQLException {
        Digest digest = new Digest(query.sql());
        LongStream.Builder arrivals = LongStream.builder();
        long start = System.nanoTime();
        client.run(query.sql(), row -> {
            arrivals.add(System.nanoTime() - start);
            digest.add(row);
        });
        long end = System.nanoTime() - start;
        long[] times = digest.rows() == 0 ? new long[] {end} : arrivals.build().toArray();
        return new Timing(
                query, times[0] / 1e6, times[(int) Math.ceil(0.9 * times.length) - 1] / 1e6, end / 1e6, digest);
    }
}
