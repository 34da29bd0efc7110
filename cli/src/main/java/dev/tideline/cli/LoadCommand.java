package dev.tideline.cli;

import dev.tideline.cli.files.DataFiles;
import dev.tideline.columns.Column;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "load",
        sortOptions = false,
        description = "Loads Parquet or CSV files as one atomic commit. Exit code 0 means saved.")
final class LoadCommand implements Callable<Integer> {
    @Option(names = "--url", paramLabel = "URL", description = "Any node. The default is ${DEFAULT-VALUE}.")
    private String url = Connections.DEFAULT_URL;

    @Option(
            names = "--load-id",
            paramLabel = "ID",
            description = "Commits at most once under this id, so the command can be repeated.")
    private String loadId = UUID.randomUUID().toString();

    @Option(
            names = "--header",
            negatable = true,
            description = "Whether CSV files start with a header. By default they do if the first line names columns.")
    private Boolean header;

    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE")
    private List<Path> files;

    @Override
    public Integer call() throws IOException, SQLException {
        for (Path file : files) {
            if (!Files.isRegularFile(file)) {
                throw new IllegalArgumentException(file + " is not a file.");
            }
        }
        Loader loader = new Loader(url);
        List<Column> columns = loader.columns(table);
        long rows = loader.load(table, loadId, out -> {
            for (Path file : files) {
                DataFiles.read(file, table, columns, Optional.ofNullable(header), out);
            }
        });
        System.out.printf("Saved %d rows in %s.%n", rows, table);
        return 0;
    }
}
