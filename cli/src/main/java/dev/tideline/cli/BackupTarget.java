package dev.tideline.cli;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.output.OutputFormat;
import dev.tideline.cli.shell.StatementRunner;
import dev.tideline.plan.function.QuotingFunctions;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The cluster and the location that {@code backup} or {@code restore} is about. */
final class BackupTarget {
    @Option(names = "--url", paramLabel = "URL", description = "Any node, as an admin.")
    private String url = Connections.DEFAULT_URL;

    @Parameters(
            paramLabel = "LOCATION",
            description = "The name that CREATE LOCATION ... FOR BACKUPS gave a folder or a bucket.")
    private String location = "";

    /**
     * Runs statements until one fails, and returns the exit code. Each is a format, of the location and then of the number
     * of the backup that the statement before it gave.
     */
    int run(List<String> statements) throws IOException, SQLException {
        if (location.contains("/")) {
            throw new IllegalArgumentException("LOCATION is a name, and no path. Run CREATE LOCATION vault '" + location
                    + "' FOR BACKUPS, and then give vault.");
        }
        try (StatementRunner runner = new StatementRunner(List.of(url), new FileOutputStream(FileDescriptor.out))) {
            for (String statement : statements) {
                String number =
                        runner.lastRow().isEmpty() ? "" : runner.lastRow().getFirst();
                if (!runner.run(
                        statement.formatted(QuotingFunctions.delimited(location), number), OutputFormat.TABLE)) {
                    return 1;
                }
            }
            return 0;
        }
    }
}
