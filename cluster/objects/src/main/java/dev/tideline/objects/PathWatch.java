package dev.tideline.objects;

import java.io.IOException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Tells whether paths still lead to the files and folders that they did, so that a reader never mixes two folders. */
public final class PathWatch {
    /** The two differ for a symbolic link. */
    private record Seen(Optional<FileStamp> own, Optional<FileStamp> target) {
        static Seen at(Path path) throws IOException {
            return new Seen(FileStamp.of(path, LinkOption.NOFOLLOW_LINKS), FileStamp.of(path));
        }
    }

    private final Map<Path, Seen> seen = new HashMap<>();

    /** Notes a path and the folders above it, before they are used. */
    public void add(Path path) throws IOException {
        for (Path step = path.toAbsolutePath(); step != null && !seen.containsKey(step); step = step.getParent()) {
            seen.put(step, Seen.at(step));
        }
    }

    public boolean hasAnyChanged() throws IOException {
        for (Path path : seen.keySet()) {
            if (differs(path)) {
                return true;
            }
        }
        return false;
    }

    /** Looks only at that path and the folders above it. */
    public boolean hasChanged(Path path) throws IOException {
        for (Path step = path.toAbsolutePath(); step != null; step = step.getParent()) {
            if (differs(step)) {
                return true;
            }
        }
        return false;
    }

    private boolean differs(Path path) throws IOException {
        Seen before = seen.get(path);
        Seen now = Seen.at(path);
        return before == null || !isStill(before.own(), now.own()) || !isStill(before.target(), now.target());
    }

    private static boolean isStill(Optional<FileStamp> before, Optional<FileStamp> now) {
        return before.isEmpty()
                ? now.isEmpty()
                : now.filter(before.get()::isStill).isPresent();
    }
}
