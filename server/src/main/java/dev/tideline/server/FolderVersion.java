package dev.tideline.server;

import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a node off a folder that a later version wrote. Each file would refuse to be read too, but the node would take
 * its segments for damaged and replace them. The version is an empty file's name, so no byte can flip.
 */
public final class FolderVersion {
    private static final String PREFIX = "format-";

    /**
     * Builds of earlier revisions share this disk format. They could read much of the catalog's log, but would judge its
     * commits otherwise. Those of revision 1 refuse a folder with a second mark, and the others one with a later mark than their own.
     */
    static final String REVISED = markOf(Versions.REVISION);

    private static final List<String> REVISIONS = IntStream.rangeClosed(2, Versions.REVISION)
            .mapToObj(FolderVersion::markOf)
            .toList();

    /** No release had these, and nothing replays their loads as they judged them. */
    private static final List<Integer> UNRELEASED = List.of(9, 10, 11);

    private FolderVersion() {}

    /**
     * Marks the folder as this version's, or refuses it. Earlier files are read as they are, so one rename is the whole
     * upgrade. It is on disk before anything is written that the earlier build could not read.
     */
    static void check(Path folder) throws IOException {
        List<String> found;
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            found = files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith(PREFIX) && !REVISIONS.contains(name))
                    .map(name -> name.substring(PREFIX.length()))
                    .toList();
        }
        int latest = IntStream.rangeClosed(2, Versions.REVISION)
                .filter(revision -> Files.exists(folder.resolve(markOf(revision))))
                .max()
                .orElse(1);
        if (UNRELEASED.contains(latest)) {
            throw new IOException(
                    "%s is of revision %d, which no release had. Nothing was changed. Take a backup with the build that wrote it, and restore that."
                            .formatted(folder, latest));
        }
        Path mark = folder.resolve(PREFIX + Versions.DISK);
        if (found.isEmpty()) {
            // Every release has left a mark. Data without one is a refill, of a folder that was emptied while its node
            // ran.
            Files.createFile(mark);
        } else if (found.size() == 1 && isReadable(found.getFirst())) {
            Files.move(folder.resolve(PREFIX + found.getFirst()), mark, StandardCopyOption.ATOMIC_MOVE);
        } else {
            throw new IOException(
                    "%s is in disk format %s, and this build reads formats %d to %d. Nothing was changed; see docs/operate/operations.md."
                            .formatted(folder, String.join(" and ", found), Versions.OLDEST_DISK, Versions.DISK));
        }
        DurableFiles.sync(folder);
    }

    /** Whether a build that can talk to this one has served from the folder. */
    public static boolean isOfThisWire(Path folder) {
        return IntStream.rangeClosed(Versions.REVISION_OF_WIRE, Versions.REVISION)
                .anyMatch(revision -> Files.exists(folder.resolve(markOf(revision))));
    }

    private static String markOf(int revision) {
        return PREFIX + "revision-" + revision;
    }

    private static boolean isReadable(String version) {
        return IntStream.rangeClosed(Versions.OLDEST_DISK, Versions.DISK)
                .mapToObj(Integer::toString)
                .anyMatch(version::equals);
    }
}
