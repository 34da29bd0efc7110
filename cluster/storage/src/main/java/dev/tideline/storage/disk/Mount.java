package dev.tideline.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Notices that the file system of a folder has been unmounted, which leaves an empty folder on another. Thread-safe. */
public final class Mount {
    private record Seen(Object device, Path point) {}

    private final Path folder;
    private volatile @Nullable Seen last;

    Mount(Path folder) {
        this.folder = folder;
    }

    /** Another file system will do, if it is mounted at the same place or nearer. */
    void requireInPlace() throws IOException {
        Path existing = nearestExisting(folder);
        Object device = device(existing);
        Seen before = last;
        if (before != null && before.device().equals(device)) {
            return;
        }
        Path point = pointOf(existing);
        if (before != null
                && !before.point().equals(point)
                && (before.point().startsWith(point) || Files.notExists(folder))) {
            throw new IOException(before.point() + " is no longer mounted");
        }
        last = new Seen(device, point);
    }

    /** Where the file system that holds it is mounted. */
    public static Path pointOf(Path existing) throws IOException {
        Object device = device(existing);
        Path point = existing.toRealPath();
        for (Path above = point.getParent(); above != null && device(above).equals(device); above = above.getParent()) {
            point = above;
        }
        return point;
    }

    static Path nearestExisting(Path path) {
        Path parent = path.toAbsolutePath().getParent();
        return parent != null && Files.notExists(path) ? nearestExisting(parent) : path;
    }

    private static Object device(Path path) throws IOException {
        return Files.getAttribute(path, "unix:dev");
    }
}
