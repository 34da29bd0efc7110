package dev.tideline.objects;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** One attempt to find the files beneath a folder that other programs may be changing. It follows links. */
final class FolderWalk {
    private final ObjectStore.PathCheck beforeFolder;
    private final Predicate<String> isData;
    private final PathWatch folders = new PathWatch();
    private final Map<Path, FileStamp> files = new HashMap<>();
    private boolean hasMissedData;

    private FolderWalk(ObjectStore.PathCheck beforeFolder, Predicate<String> isData) {
        this.beforeFolder = beforeFolder;
        this.isData = isData;
    }

    /** Empty if a folder was swapped meanwhile, or if data vanished, since what took its place may have been missed. */
    static Optional<Map<Path, FileStamp>> beneath(
            Path start, ObjectStore.PathCheck beforeFolder, Predicate<String> isData) throws IOException {
        FolderWalk walk = new FolderWalk(beforeFolder, isData);
        walk.folders.add(start);
        if (FileStamp.of(start).filter(FileStamp::isFolder).isPresent()) {
            walk.enter(start, true);
        } else {
            requireNoDeadLink(start);
        }
        return walk.hasMissedData || walk.folders.hasAnyChanged() ? Optional.empty() : Optional.of(walk.files);
    }

    private void enter(Path folder, boolean holdsData) throws IOException {
        if (holdsData) {
            folders.add(folder);
        }
        List<Path> entries = new ArrayList<>();
        try {
            beforeFolder.check(folder);
            try (DirectoryStream<Path> names = Files.newDirectoryStream(folder)) {
                names.forEach(entries::add);
            }
        } catch (NoSuchFileException _) {
            hasMissedData |= holdsData;
        } catch (DirectoryIteratorException e) {
            throw new IOException(e.getMessage(), e);
        }
        for (Path entry : entries) {
            visit(entry, holdsData && isData.test(entry.getFileName().toString()));
        }
    }

    private void visit(Path entry, boolean holdsData) throws IOException {
        FileStamp stamp = FileStamp.of(entry).orElse(null);
        if (stamp == null) {
            requireNoDeadLink(entry);
            hasMissedData |= holdsData;
        } else if (stamp.isFolder()) {
            enter(entry, holdsData);
        } else if (stamp.isFile()) {
            files.put(entry, stamp);
        }
    }

    private static void requireNoDeadLink(Path path) throws IOException {
        if (Files.isSymbolicLink(path) && !Files.exists(path)) {
            throw new IOException(path + " is a link that leads nowhere");
        }
    }
}
