package dev.tideline.cli;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.files.DataFiles;
import dev.tideline.cli.files.DataFolders;
import dev.tideline.cli.files.FileProgress;
import dev.tideline.cli.files.ListedFiles;
import dev.tideline.cli.files.NewTable;
import dev.tideline.cli.files.ReadOptions;
import dev.tideline.cli.output.LiveLine;
import dev.tideline.cli.output.LoadProgress;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "load",
        sortOptions = false,
        description = "Loads Parquet, CSV or JSON files as one atomic commit. Exit code 0 means saved.")
final class LoadCommand implements Callable<Integer> {
    /** Without a terminal, as in a script's log, progress is a line this often. */
    private static final Duration LOGGED_EVERY = Duration.ofMinutes(1);

    @Mixin
    private Nodes nodes;

    /**
     * Makes the whole command safe to run again. Off because a second load of the same files may be meant; a run's own
     * retries are safe without it. Give it in scripts that repeat a failed load. The gain was not measured. See
     * journal/bugs/writes/load-says-saved-and-adds-nothing.md.
     */
    @Option(
            names = "--load-id",
            paramLabel = "ID",
            description = "Commits at most once under this id, so the command can be repeated.")
    private String loadId;

    @Option(names = "--create", description = "Makes the table from the files' columns, unless it exists.")
    private boolean creates;

    @Option(
            names = "--plain",
            description =
                    "Says that the files are no part of a Delta, Hudi or Iceberg table, whatever lies above them.")
    private boolean isPlain;

    @Mixin
    private ReadOptions options;

    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Files, or folders of them. A folder named like day=2026-01-01 gives that column its value.")
    private List<Path> paths;

    /** Each warning, with the files that it is about. A load that starts again meets the same ones again. */
    private final Map<String, SequencedSet<Path>> warnings = Collections.synchronizedMap(new LinkedHashMap<>());

    private volatile String status = "connecting";

    @Override
    public Integer call() throws IOException, SQLException {
        if (nodes.urls().stream().anyMatch(Connections::setsLoadId)) {
            throw new IllegalArgumentException("Give the load id with --load-id, and not in the URL.");
        }
        if (options.namesTypes() && !creates) {
            throw new IllegalArgumentException("--type needs --create, since a table has its own types.");
        }
        ListedFiles files = DataFolders.expand(paths, isPlain, this::warn);
        Loader.Receipt receipt;
        try (LiveLine live = new LiveLine(() -> status)) {
            Loader loader = new Loader(nodes.urls(), retry -> live.above(() -> System.err.println(retry))).withPeers();
            if (creates && !loader.exists(table)) {
                status = "finding the columns' types";
                String definition = loader.create(table, NewTable.columns(files.paths(), options));
                live.above(() -> System.out.printf("Created %s %s.%n", table, definition));
            }
            List<Column> columns = loader.columns(table);
            options.useDefaults(loader.defaults(table, options.zoneName()));
            receipt = loader.load(table, columns, Optional.ofNullable(loadId), out -> send(files, columns, out));
        }
        warnings.forEach((warning, about) -> System.err.printf(
                "Warning: %s (%s%s).%n",
                warning, about.getFirst(), about.size() > 1 ? " and " + (about.size() - 1) + " more" : ""));
        // An id that was drawn here can only have been saved by an earlier attempt of this very command.
        if (receipt.added() == receipt.sent() || loadId == null) {
            System.out.printf("Saved %d rows in %s.%n", receipt.sent(), table);
        } else {
            System.out.printf("Added no rows to %s: a load with the id %s is already saved there.%n", table, loadId);
        }
        return 0;
    }

    private void warn(String warning, Path file) {
        warnings.computeIfAbsent(warning, _ -> new LinkedHashSet<>()).add(file);
    }

    private void send(ListedFiles listed, List<Column> columns, Consumer<Batch> out) throws IOException {
        List<Path> files = listed.paths();
        AtomicLong sent = new AtomicLong();
        long startNanos = System.nanoTime();
        AtomicLong loggedNanos = new AtomicLong(startNanos);
        long[] sizes = files.stream().mapToLong(file -> file.toFile().length()).toArray();
        long bytes = LongStream.of(sizes).sum();
        long bytesDone = 0;
        for (int index = 0; index < files.size(); index++) {
            Path file = files.get(index);
            Consumer<String> warn = warning -> warn(warning, file);
            String place = "file %d of %d, %s".formatted(index + 1, files.size(), file.getFileName());
            FileProgress progress = new FileProgress();
            long before = bytesDone;
            long size = sizes[index];
            bytesDone += size;
            Consumer<Batch> counted = batch -> {
                out.accept(batch);
                long now = System.nanoTime();
                status = new LoadProgress(
                                        sent.addAndGet(batch.size()),
                                        before + (long) (size * progress.share()),
                                        bytes,
                                        Duration.ofNanos(now - startNanos))
                                .text()
                        + " | " + place;
                if (!LiveLine.VISIBLE && now - loggedNanos.get() > LOGGED_EVERY.toNanos()) {
                    loggedNanos.set(now);
                    System.err.println(status);
                }
            };
            listed.read(file, () -> DataFiles.read(file, table, columns, options, warn, progress, counted));
        }
        status = LiveLine.rows(sent.get()) + " sent | waiting for the copies and the commit";
    }
}
