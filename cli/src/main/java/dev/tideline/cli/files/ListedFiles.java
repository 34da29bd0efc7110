package dev.tideline.cli.files;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.objects.PathWatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A load's files, in the versions that were listed. */
public record ListedFiles(List<Path> paths, PathWatch watch) {
    public interface Use {
        void run() throws IOException;
    }

    /** Fails unless it read the file that was listed. That failure replaces any other, which the change may have caused. */
    public void read(Path file, Use use) throws IOException {
        try {
            use.run();
        } finally {
            requireUnchanged(file);
        }
    }

    private void requireUnchanged(Path file) throws IOException {
        if (watch.hasChanged(file)) {
            throw new SqlException(
                    SqlState.CONCURRENT_CHANGE,
                    file + ", or a folder above it, was changed during the load. Load it again when it is at rest.");
        }
    }
}
