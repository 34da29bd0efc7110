package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Searches the folders of nodes that are running. */
public final class LiveFolders {
    /** Is asked of each file and each folder. */
    public interface Check {
        boolean holds(Path path) throws IOException;
    }

    private LiveFolders() {}

    public static List<Path> find(Path folder, Check check) throws IOException {
        assertThat(folder).isDirectory();
        while (true) {
            try (Stream<Path> paths = Files.walk(folder)) {
                List<Path> found = new ArrayList<>();
                for (Path path : paths.toList()) {
                    if (check.holds(path)) {
                        found.add(path);
                    }
                }
                return found;
            } catch (NoSuchFileException _) {
                // A file went meanwhile, perhaps to another name.
            } catch (UncheckedIOException e) {
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
    }
}
