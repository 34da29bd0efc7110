package dev.tideline.bench.streams;

import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.postgresql.PGConnection;

/** A year of sensor readings, and commits of more. In each commit one new trailer overheats, whose number is minus the commit's. */
record SensorTable(List<String> urls, int rowsPerCommit) {
    static final int DEPOTS = 40;
    static final int TRAILERS = 5000;

    void create(long rows) throws SQLException, InterruptedException {
        try (StreamingClient client = new StreamingClient(urls.getFirst())) {
            client.run("CREATE TABLE depots AS SELECT n AS id, 'depot ' || n AS name FROM generate_series(0, %d) s(n)"
                    .formatted(DEPOTS - 1));
            client.run("""
                    CREATE TABLE readings PARTITION BY HASH (trailer) PARTITIONS 64 AS
                    SELECT (n %% %d)::int AS trailer, (n %% 997 %% %d)::int AS depot, DATE '2026-01-01' + (n * 365 / %d)::int AS day,
                        (n * 31 %% 797) / 100::float8 AS celsius, (n * 17 %% 1009)::int AS kg
                    FROM generate_series(0::bigint, %d) s(n)""".formatted(TRAILERS, DEPOTS, rows, rows - 1));
            for (AtomicBoolean busy = new AtomicBoolean(true); busy.getAndSet(false); Thread.sleep(500)) {
                client.run("SELECT 1 FROM system.storage WHERE to_compact + to_move > 0", _ -> busy.set(true));
            }
        }
    }

    /** No trailer overheats in a commit whose number is not positive. */
    void commit(Connection connection, int number) throws SQLException, IOException {
        Random random = new Random(number);
        StringBuilder csv = new StringBuilder();
        for (int row = 0; row < rowsPerCommit; row++) {
            boolean overheats = number > 0 && row < 2;
            csv.append(overheats ? -number : random.nextInt(TRAILERS))
                    .append(',')
                    .append(overheats ? number % DEPOTS : random.nextInt(DEPOTS))
                    .append(",2027-01-01,")
                    .append(overheats ? 20 + 10 * row : random.nextInt(800) / 100.0)
                    .append(',')
                    .append(random.nextInt(1000))
                    .append('\n');
        }
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY readings FROM STDIN (FORMAT csv)", new StringReader(csv.toString()));
    }

    static String percentiles(Collection<Long> nanos) {
        long[] sorted = nanos.stream().mapToLong(Long::longValue).sorted().toArray();
        return "median %.1f ms, p99 %.1f ms, most %.1f ms, of %d"
                .formatted(
                        sorted[sorted.length / 2] / 1e6,
                        sorted[(int) (sorted.length * 0.99)] / 1e6,
                        sorted[sorted.length - 1] / 1e6,
                        sorted.length);
    }
}
