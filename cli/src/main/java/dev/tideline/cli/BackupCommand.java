package dev.tideline.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        sortOptions = false,
        description = {
            "Copies one snapshot of the running cluster to a location, less what is there already.",
            "See docs/operate/backup.md."
        })
final class BackupCommand implements Callable<Integer> {
    @Mixin
    private BackupTarget target = new BackupTarget();

    @Option(names = "--verify", description = "Then reads the whole backup back, and checks it.")
    private boolean verifies;

    @Option(names = "--keep", paramLabel = "N", description = "Then expires all but the latest N backups.")
    private @Nullable Integer kept;

    @Option(names = "--list", description = "Only lists the backups that are there.")
    private boolean lists;

    @Override
    public Integer call() throws IOException, SQLException {
        if (kept != null && kept < 1) {
            throw new IllegalArgumentException("--keep must be at least 1.");
        }
        if (lists && (verifies || kept != null)) {
            throw new IllegalArgumentException("--list takes no backup, so it goes with neither --verify nor --keep.");
        }
        List<String> statements = new ArrayList<>(List.of(lists ? "SHOW BACKUPS IN %s" : "BACKUP TO %s"));
        if (verifies) {
            statements.add("VERIFY BACKUP %2$s IN %1$s");
        }
        if (kept != null) {
            statements.add("EXPIRE BACKUPS IN %s KEEP " + kept);
        }
        return target.run(statements);
    }
}
