package dev.tideline.cli;

import dev.tideline.cli.output.ControlCharacters;
import dev.tideline.columns.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The commands of {@code ./tideline} that run a cluster or talk to one. */
@Command(
        name = "./tideline",
        versionProvider = VersionProvider.class,
        subcommands = {
            UpCommand.class,
            DownCommand.class,
            RestartCommand.class,
            StatusCommand.class,
            DrainCommand.class,
            NodeCommand.class,
            InitCommand.class,
            LoadCommand.class,
            ExportCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            SalvageCommand.class,
            SqlCommand.class,
            ProxyCommand.class
        })
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Shows this help.")
    private boolean help;

    @Option(names = "--version", versionHelp = true, description = "Shows the release, its build and its formats.")
    private boolean version;

    public static void main(String[] arguments) {
        if (areGarbled(arguments)) {
            System.err.println("ERROR 22021: An argument has bytes that are not text in the locale's encoding, "
                    + System.getProperty("native.encoding") + ".");
            System.exit(1);
        }
        CommandLine commands =
                new CommandLine(new Main()).setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
        commands.setExecutionExceptionHandler((error, _, _) -> {
            System.err.println(ControlCharacters.escaped(describe(error)));
            return 1;
        });
        System.exit(commands.execute(arguments));
    }

    /** Java puts U+FFFD in the place of bytes that it cannot decode. Only the bytes tell whether it was meant. */
    private static boolean areGarbled(String[] arguments) {
        if (Stream.of(arguments).noneMatch(argument -> argument.contains("\uFFFD"))) {
            return false;
        }
        try {
            Files.readString(Path.of("/proc/self/cmdline"), Charset.forName(System.getProperty("native.encoding")));
            return false;
        } catch (IOException _) {
            return true;
        }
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
