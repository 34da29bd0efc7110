package dev.tideline.bench.kernels;

import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Haulier;
import java.io.OutputStream;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import org.postgresql.PGConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "results",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Times a long result of five columns through JDBC, as rows and as each form of COPY.")
public final class ResultsCommand implements Callable<Integer> {
    private static final String TRIPS = "SELECT trip, started, driver, km, price FROM trips";
    private static final String QUERY = TRIPS + " UNION ALL " + TRIPS;
    private static final int FETCH_ROWS = 100_000;

    @Mixin
    private Venue venue = new Venue("2g");

    @Option(names = "--rows", description = "The fleet's trips. The result has each twice.")
    private long rows = 10_000_000;

    @Option(names = "--repeats", description = "Runs of each way, of which the quickest is shown.")
    private int repeats = 3;

    @Override
    public Integer call() throws Exception {
        try (var _ = venue.open();
                var _ = venue.clientCpus().occupy()) {
            Loading loading = new Loading(Haulier.workload(rows, 1), venue.urls());
            loading.createTables();
            if (!loading.isLoaded()) {
                loading.load(0, 1);
            }
            URI node = URI.create(venue.urls().getLast());
            try (Connection connection = DriverManager.getConnection(
                    "jdbc:postgresql://%s:%d/tideline?user=tideline".formatted(node.getHost(), node.getPort()))) {
                connection.setAutoCommit(false);
                time("rows", () -> read(connection));
                for (String format : new String[] {"binary", "csv"}) {
                    time(
                            "copy " + format,
                            () -> connection
                                    .unwrap(PGConnection.class)
                                    .getCopyAPI()
                                    .copyOut(
                                            "COPY (%s) TO STDOUT (FORMAT %s)".formatted(QUERY, format),
                                            OutputStream.nullOutputStream()));
                }
            }
            return 0;
        }
    }

    private void time(String way, Callable<Long> reading) throws Exception {
        long least = Long.MAX_VALUE;
        for (int run = 0; run < repeats; run++) {
            long start = System.nanoTime();
            long count = reading.call();
            least = Math.min(least, System.nanoTime() - start);
            if (count != 2 * rows) {
                throw new IllegalStateException("%s gave %d rows".formatted(way, count));
            }
        }
        System.out.printf("%-12s%6.1f million rows a second%n", way, 2e3 * rows / (double) least);
    }

    /** It takes each row from the driver, and converts no value. */
    private static long read(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(FETCH_ROWS);
            long count = 0;
            try (ResultSet result = statement.executeQuery(QUERY)) {
                while (result.next()) {
                    count++;
                }
            }
            return count;
        }
    }
}
