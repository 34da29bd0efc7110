package dev.tideline.cli;

import dev.tideline.columns.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The commands of {@code ./tideline} that run a cluster or talk to one. */
@Command(
        name = "./tideline",
        subcommands = {
            UpCommand.class,
            DownCommand.class,
            RestartCommand.class,
            StatusCommand.class,
            DrainCommand.class,
            NodeCommand.class,
            LoadCommand.class,
            ExportCommand.class,
            SqlCommand.class
        })
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Shows this help.")
    private boolean help;

    public static void main(String[] arguments) {
        CommandLine commands =
                new CommandLine(new Main()).setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
        commands.setExecutionExceptionHandler((error, _, _) -> {
            System.err.println(describe(error));
            return 1;
        });
        System.exit(commands.execute(arguments));
    }

    /** One line for what users can put right. Anything else is a bug, and keeps its stack trace. */
    private static String describe(Exception error) throws Exception {
        return switch (error) {
            case SqlException e -> "ERROR " + e.state().code() + ": " + e.getMessage();
            case SQLException e ->
                "ERROR " + e.getSQLState() + ": " + e.getMessage().replaceFirst("^(ERROR|FATAL): ", "");
            case IllegalArgumentException _, IllegalStateException _ -> "ERROR: " + error.getMessage();
            case UncheckedIOException e -> describe(e.getCause());
            case IOException e -> "ERROR: " + e;
            default -> throw error;
        };
    }
}
