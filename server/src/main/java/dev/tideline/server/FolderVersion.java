package dev.tideline.server;

import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps a node off a folder that another version wrote. Each file would refuse to be read too, but the node would take
 * its segments for damaged and replace them. The version is an empty file's name, so no byte can flip.
 */
final class FolderVersion {
    private static final String PREFIX = "format-";

    /** What wrote a folder that has data but no mark. */
    private static final String UNMARKED = "1";

    private FolderVersion() {}

    /** Marks a new folder, and refuses one of another version. */
    static void check(Path folder) throws IOException {
        List<String> found;
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            found = files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith(PREFIX))
                    .map(name -> name.substring(PREFIX.length()))
                    .toList();
        }
        boolean hasData = Files.exists(folder.resolve("catalog")) || Files.exists(folder.resolve("storage"));
        if (found.isEmpty() && !hasData) {
            Files.createFile(folder.resolve(PREFIX + Versions.DISK));
            try (FileChannel names = FileChannel.open(folder)) {
                names.force(true);
            }
        } else if (!found.equals(List.of(Integer.toString(Versions.DISK)))) {
            throw new IOException(
                    "%s is in disk format %s, and this build reads only format %d. Nothing was changed; see docs/operations.md."
                            .formatted(
                                    folder, found.isEmpty() ? UNMARKED : String.join(" and ", found), Versions.DISK));
        }
    }
}
