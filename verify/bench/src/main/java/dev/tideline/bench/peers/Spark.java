package dev.tideline.bench.peers;

import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Spark SQL over Parquet, with speculation. Its driver takes a query on each line, and answers with a row count. */
public final class Spark extends PeerCluster {
    private final Process driver;

    public Spark(Venue venue, Workload workload, Path data) throws IOException {
        super("spark", venue);
        run("install");
        run("start");
        List<String> tables = workload.tables().stream()
                .map(table -> data.resolve(table.name()).toString())
                .toList();
        driver = script("sql", tables.toArray(String[]::new))
                .redirectError(home.resolve("nodes/driver.log").toFile())
                .start();
    }

    @Override
    public SequencedMap<String, Peer> modes() {
        return new LinkedHashMap<>(Map.of("Spark with speculation", this::countRows));
    }

    @Override
    public void close() {
        driver.destroyForcibly();
        super.close();
    }

    private long countRows(String sql) throws IOException {
        driver.outputWriter().append(sql.replace('\n', ' ')).append('\n').flush();
        String answer = driver.inputReader().readLine();
        if (answer == null) {
            throw new IOException("Spark's driver stopped. Its logs are in " + home + ".");
        }
        return Long.parseLong(answer);
    }
}
