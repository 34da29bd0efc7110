package dev.tideline.bench.peers;

import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Workload;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.Statement;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Trino's Hive connector over Parquet, with table statistics. */
public final class Trino extends PeerCluster {
    private final Path data;
    private final Connection connection;
    private final SequencedMap<String, Peer> modes = new LinkedHashMap<>();

    public Trino(Venue venue, Workload workload, Path data) throws Exception {
        super("trino", venue);
        run("install");
        run("start", data.toString());
        // Its driver comes with the installation, so that no build of Tideline has to fetch it.
        URLClassLoader jar =
                new URLClassLoader(new URL[] {home.resolve("driver.jar").toUri().toURL()});
        Driver driver = (Driver)
                jar.loadClass("io.trino.jdbc.TrinoDriver").getConstructor().newInstance();
        String url = "jdbc:trino://127.0.0.1:" + port + "/hive/bench?user=bench";
        this.data = data;
        this.connection = driver.connect(url, new Properties());
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA bench");
            for (GeneratedTable table : workload.tables()) {
                statement.execute(workload.definition(table.name())
                        .replace(" NOT NULL", "")
                        .replaceAll(
                                "PARTITION BY HASH.*",
                                "WITH (format = 'PARQUET', external_location = 'local:///" + table.name() + "')"));
                statement.execute("ANALYZE " + table.name());
            }
        }
        modes.put("Trino", Peer.over(connection));
        modes.put(
                "Trino with task retry",
                Peer.over(driver.connect(url + "&sessionProperties=retry_policy:TASK", new Properties())));
    }

    /** Copies each table to Iceberg, and reads those copies from now on. Gives the metadata file of each. */
    public Map<String, Path> switchToIceberg(Workload workload) throws Exception {
        Map<String, Path> versions = new LinkedHashMap<>();
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA iceberg.bench");
            for (GeneratedTable table : workload.tables()) {
                statement.execute("CREATE TABLE iceberg.bench.%1$s AS TABLE %1$s".formatted(table.name()));
                try (Stream<Path> files = Files.list(data.resolve("iceberg/bench/" + table.name() + "/metadata"))) {
                    versions.put(
                            table.name(),
                            files.filter(file -> file.toString().endsWith(".metadata.json"))
                                    .max(Comparator.naturalOrder())
                                    .orElseThrow());
                }
            }
        }
        connection.setCatalog("iceberg");
        return versions;
    }

    @Override
    public SequencedMap<String, Peer> modes() {
        return modes;
    }
}
