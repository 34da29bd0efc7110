package dev.tideline.cli;

import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What a local cluster's folder says about single nodes: which rack each is in, its further disks, and which were drained. */
record LocalRoster(Path directory) {
    /** Nodes take the names in turn. */
    void nameRacks(List<String> names) {
        try {
            DurableFiles.replace(directory.resolve("racks"), names);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Empty if racks have no names. */
    String rack(int node) {
        try {
            Path file = directory.resolve("racks");
            List<String> names = Files.exists(file) ? Files.readAllLines(file) : List.of("");
            return names.get(node % names.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** None is ever dropped, since every node would lose its copies there at once. */
    void addDisks(List<Path> folders) {
        List<String> known = disks();
        List<String> all = Stream.concat(
                        known.stream(),
                        folders.stream()
                                .map(folder ->
                                        folder.toAbsolutePath().normalize().toString()))
                .distinct()
                .toList();
        try {
            for (Path folder : folders) {
                if (Files.isSameFile(DurableFiles.createFolders(folder), directory)) {
                    throw new IllegalArgumentException("--data must name another folder than --dir.");
                }
            }
            if (!all.equals(known)) {
                DurableFiles.replace(
                        directory.resolve("data-folders"),
                        Stream.concat(Stream.of(directory.toRealPath().toString()), all.stream())
                                .toList());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<Path> dataFolders(int node) {
        return disks().stream().map(disk -> Path.of(disk, "node-" + node)).toList();
    }

    /** The file's first line is the folder that they belong to. A copy of that would delete files that the original needs. */
    private List<String> disks() {
        try {
            Path file = directory.resolve("data-folders");
            List<String> lines = Files.isRegularFile(file)
                    ? Files.readAllLines(file).stream()
                            .filter(line -> !line.isBlank())
                            .toList()
                    : List.of();
            if (!lines.isEmpty()
                    && !lines.getFirst().equals(directory.toRealPath().toString())) {
                throw new IllegalArgumentException(
                        ("The disks in %s belong to %s, and a copy of that folder would delete its files there. Put this"
                                        + " folder's full path on the first line. Unless it was only moved, also copy the"
                                        + " disks, and put the copies' paths on the other lines.")
                                .formatted(file, lines.getFirst()));
            }
            return lines.stream().skip(1).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isRetired(int node) {
        return Files.exists(mark(node));
    }

    void setRetired(int node, boolean retired) {
        try {
            if (retired) {
                DurableFiles.mark(mark(node));
            } else {
                DurableFiles.delete(mark(node));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path mark(int node) {
        return directory.resolve("node-" + node + ".drained");
    }
}
