package dev.tideline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.Statements;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "sql",
        sortOptions = false,
        description = "The SQL shell. Rows appear as they arrive, and each result ends in FINAL or in an error.")
final class SqlCommand implements Callable<Integer> {
    private static final Set<String> QUIT = Set.of("\\q", "quit", "exit");

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "Any node; with several, the shell leaves one that is slow or lost. The default is "
                    + Connections.DEFAULT_URL + ".")
    private List<String> urls = List.of(Connections.DEFAULT_URL);

    @Option(
            names = "-c",
            paramLabel = "SQL",
            description = "Runs this and exits. Otherwise statements come from standard input.")
    private List<String> commands;

    private final PrintStream out =
            new PrintStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)), false, UTF_8);

    @Override
    public Integer call() throws IOException, SQLException {
        try (RoamingClient client = new RoamingClient(urls)) {
            return (commands == null ? runInput(client) : run(client, String.join("\n;", commands))) ? 0 : 1;
        }
    }

    /** A script stops at its first error. A person carries on. */
    private boolean runInput(RoamingClient client) throws IOException {
        boolean interactive = System.console() != null && System.console().isTerminal();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        StringBuilder pending = new StringBuilder();
        while (true) {
            if (interactive) {
                out.append(pending.isEmpty() ? "tideline> " : "     ...> ").flush();
            }
            String line = input.readLine();
            if (line == null || pending.isEmpty() && QUIT.contains(line.strip())) {
                return run(client, pending.toString());
            }
            if (!line.isBlank() || !pending.isEmpty()) {
                pending.append(line).append('\n');
            }
            if (line.contains(";") && isComplete(pending.toString())) {
                if (!run(client, pending.toString()) && (!interactive || client.isStranded())) {
                    return false;
                }
                pending.setLength(0);
            }
        }
    }

    /** It is if one more word would be a statement of its own, rather than part of an open one, a string or a comment. */
    private static boolean isComplete(String text) {
        try {
            return Statements.split(text + "more").size()
                    > Statements.split(text).size();
        } catch (SqlException e) {
            // Any other mistake is for the node to report.
            return !e.getMessage().startsWith("unterminated");
        }
    }

    private boolean run(RoamingClient client, String sql) {
        ResultPrinter printer = new ResultPrinter(out, client::hasMoreReady);
        try {
            client.run(sql, printer);
            return true;
        } catch (SQLException e) {
            out.flush();
            System.err.println(printer.describeFailure(e));
            return false;
        }
    }
}
