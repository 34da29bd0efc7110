package dev.tideline.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What a local cluster's folder says about single nodes: which rack each is in, and which were drained. */
record LocalRoster(Path directory) {
    /** Nodes take the names in turn. */
    void nameRacks(List<String> names) {
        try {
            Files.write(directory.resolve("racks"), names);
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

    boolean isRetired(int node) {
        return Files.exists(mark(node));
    }

    void setRetired(int node, boolean retired) {
        try {
            if (retired) {
                Files.writeString(mark(node), "");
            } else {
                Files.deleteIfExists(mark(node));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path mark(int node) {
        return directory.resolve("node-" + node + ".drained");
    }
}
