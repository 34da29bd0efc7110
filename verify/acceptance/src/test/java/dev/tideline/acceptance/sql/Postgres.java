package dev.tideline.acceptance.sql;

import dev.tideline.acceptance.Finished;
import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** A throwaway PostgreSQL server: the reference for what SQL means. It sorts text by bytes, as Tideline does. */
public final class Postgres implements AutoCloseable {
    private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");

    private final String data = Path.of(System.getProperty("java.io.tmpdir"), "tideline-postgres-" + System.nanoTime())
            .toString();
    private final int port;

    public Postgres() {
        run("initdb", "-D", data, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C.UTF-8", "--no-sync");
        // Chosen only now, so that another test has no time to take it.
        port = ThreadLocalRandom.current()
                .ints(14000, 15000)
                .filter(LocalCluster::isFree)
                .findFirst()
                .orElseThrow();
        String options = "-p %d -k %s -c fsync=off -c jit=off".formatted(port, data);
        run("pg_ctl", "start", "-D", data, "-l", data + "/log", "-o", options);
    }

    public String url() {
        return "postgresql://postgres@127.0.0.1:" + port + "/postgres";
    }

    Connection connect() throws SQLException {
        Connection connection =
                DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres");
        connection.createStatement().execute("SET timezone = 'UTC'");
        return connection;
    }

    @Override
    public void close() {
        run("pg_ctl", "stop", "-D", data, "-m", "immediate");
        Finished.run("", "rm", "-rf", data);
    }

    private static void run(String program, String... arguments) {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            // PostgreSQL is to be run by its own account, which its package creates.
            command.addAll(List.of("runuser", "-u", "postgres", "--"));
        }
        command.add(locate(program));
        command.addAll(List.of(arguments));
        Finished finished = Finished.run("", command.toArray(String[]::new));
        if (finished.exitCode() != 0) {
            throw new IllegalStateException(command + ": " + finished.errors());
        }
    }

    /** Debian keeps the server's programs off the path. */
    private static String locate(String program) {
        try (Stream<Path> versions = Files.list(INSTALLATIONS)) {
            return versions.map(version -> version.resolve("bin").resolve(program))
                    .filter(Files::isExecutable)
                    .map(Path::toString)
                    .findFirst()
                    .orElse(program);
        } catch (IOException _) {
            return program;
        }
    }
}
