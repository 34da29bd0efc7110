package dev.tideline.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Finds the folders that hold a file, or any link on the way to it. A link may lead into a table, or be part of one. */
public final class FoldersAbove {
    private final Set<Path> known = new HashSet<>();
    private final Set<Path> withData = new HashSet<>();

    /** Leaves out those of earlier files. */
    public List<Path> newFor(Path file) throws IOException {
        List<Path> found = new ArrayList<>();
        climb(withoutDots(file.toAbsolutePath()), found);
        climb(file.toRealPath(), found);
        return found;
    }

    /** Whether the way from this folder to any file so far starts with a partition, or is just that file. */
    public boolean leadsStraightToData(Path folder) {
        return withData.contains(folder);
    }

    private void climb(Path entry, List<Path> found) throws IOException {
        if (Files.isSymbolicLink(entry)) {
            climb(target(entry), found);
        }
        Path parent = entry.getParent();
        if (parent == null) {
            return;
        }
        if (!withData.contains(parent)
                && (FolderLayout.isPartition(String.valueOf(entry.getFileName())) || !Files.isDirectory(entry))) {
            withData.add(parent);
        }
        if (known.add(parent)) {
            found.add(parent);
            climb(parent, found);
        }
    }

    /** Follows this link, and no further one. */
    private static Path target(Path link) throws IOException {
        // Fails if links form a loop.
        var _ = link.toRealPath();
        return withoutDots(link.resolveSibling(Files.readSymbolicLink(link)));
    }

    /** Unlike {@link Path#normalize}, this knows that {@code link/..} is the folder above the link's target. */
    private static Path withoutDots(Path absolute) throws IOException {
        Path plain = Objects.requireNonNull(absolute.getRoot());
        for (Path written : absolute) {
            Path step = withoutSlashes(written);
            if (step.toString().equals("..")) {
                while (Files.isSymbolicLink(plain)) {
                    plain = target(plain);
                }
            }
            plain = plain.resolve(step).normalize();
        }
        return plain;
    }

    /** A link's target keeps its slashes, and with one at its end a link passes for a folder. Other steps keep their bytes. */
    private static Path withoutSlashes(Path step) {
        return step.toString().contains("/") ? Path.of(step.toString().replace("/", "")) : step;
    }
}
