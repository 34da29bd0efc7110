package dev.tideline.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        sortOptions = false,
        description = {"Checks a backup, and gives a new cluster all that it holds.", "See docs/operate/backup.md."})
final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private BackupTarget target = new BackupTarget();

    @Option(names = "--backup", paramLabel = "N", description = "Its number. The default is the latest.")
    private @Nullable Integer number;

    @Override
    public Integer call() throws IOException, SQLException {
        return target.run(List.of("RESTORE BACKUP " + Objects.toString(number, "") + " FROM %s"));
    }
}
