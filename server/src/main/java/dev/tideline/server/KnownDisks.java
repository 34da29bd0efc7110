package dev.tideline.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.DurableFiles;
import dev.tideline.storage.disk.Mount;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code --data} folders that this node has used, and where each one's disk was mounted. It is kept in the node's own
 * folder, since a disk that is not mounted looks just like a new one. Thread-safe.
 */
final class KnownDisks {
    private static final Logger LOG = LoggerFactory.getLogger(KnownDisks.class);

    private final Path file;
    private final Properties mountPoints = new Properties();

    /** Forgets any folder that is no longer given. */
    KnownDisks(Path nodeFolder, List<Path> given) throws IOException {
        this.file = nodeFolder.resolve("known-disks");
        if (Files.exists(file)) {
            mountPoints.load(new StringReader(new String(Files.readAllBytes(file), UTF_8)));
        }
        if (mountPoints.keySet().retainAll(given.stream().map(Path::toString).toList())) {
            save();
        }
    }

    boolean has(Path folder) {
        return mountPoints.containsKey(folder.toString());
    }

    /** Throws if the folder now lies on the file system that its disk used to cover. */
    void requireMounted(Path folder) throws IOException {
        if (mountPoints.get(folder.toString()) instanceof String before) {
            Path now = Mount.pointOf(folder);
            if (!now.equals(Path.of(before)) && Path.of(before).startsWith(now)) {
                throw new IOException(
                        "%s is not mounted. If it never will be, delete its line in %s, and restart the node"
                                .formatted(before, file));
            }
        }
    }

    void add(Path folder) throws IOException {
        String point = Mount.pointOf(folder).toString();
        if (!point.equals(mountPoints.put(folder.toString(), point))) {
            save();
        }
    }

    /** A failure of the node's own disk must not take the others out of use. */
    private synchronized void save() {
        try {
            StringWriter text = new StringWriter();
            mountPoints.store(text, "Each --data folder, and where its disk is mounted");
            DurableFiles.replace(file, text.toString().lines().toList());
        } catch (IOException e) {
            LOG.warn("Could not save {}: {}", file, e.toString());
        }
    }
}
