package dev.tideline.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Changes to small files and to folders that outlive a power cut, once the call has returned. */
public final class DurableFiles {
    /** The number is its writer's process. */
    private static final Pattern DRAFT = Pattern.compile("draft-.+-(\\d{1,18})");

    /** One for each folder, so that a disk that hangs keeps no other waiting. */
    private static final Map<Path, Object> FOLDER_LOCKS = new ConcurrentHashMap<>();

    private DurableFiles() {}

    /** All or nothing. Two processes may replace one file at once, but not two threads. */
    public static void replace(Path file, byte[] content) throws IOException {
        write(file, content);
    }

    public static void replace(Path file, List<String> lines) throws IOException {
        write(file, (String.join("\n", lines) + "\n").getBytes(UTF_8));
    }

    /** No other user can read it at any moment. */
    public static void replaceSecret(Path file, String line) throws IOException {
        write(
                file,
                (line + "\n").getBytes(UTF_8),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    /** Makes an empty file, whose name says all. */
    public static void mark(Path file) throws IOException {
        Files.write(file, new byte[0]);
        sync(file);
        sync(folderOf(file));
    }

    /** Does nothing if there is no such file. */
    public static void delete(Path file) throws IOException {
        if (Files.exists(file) && Files.deleteIfExists(file)) {
            sync(folderOf(file));
        }
    }

    /** A folder that is not itself synced into its parent can vanish with all that it holds. Returns the folder. */
    public static Path createFolders(Path folder) throws IOException {
        synchronized (FOLDER_LOCKS.computeIfAbsent(folder, _ -> new Object())) {
            if (!Files.isDirectory(folder)) {
                Files.createDirectories(folder);
                for (Path parent = folder.toAbsolutePath().getParent();
                        parent != null && Files.isWritable(parent) && Files.isReadable(parent);
                        parent = parent.getParent()) {
                    sync(parent);
                }
            }
        }
        return folder;
    }

    /** A file's content, or a folder's names. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static void write(Path file, byte[] content, FileAttribute<?>... attributes) throws IOException {
        if (holds(file, content)) {
            // This needs no room, so a node on a full disk can still start.
            sync(file);
            sync(folderOf(file));
            return;
        }
        long self = ProcessHandle.current().pid();
        Path draft = file.resolveSibling("draft-" + file.getFileName() + "-" + self);
        Files.deleteIfExists(draft);
        deleteDraftsOfTheDead(folderOf(file));
        try {
            Files.write(Files.createFile(draft, attributes), content);
            sync(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            sync(folderOf(file));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private static boolean holds(Path file, byte[] content) {
        try {
            return Files.size(file) == content.length && Arrays.equals(Files.readAllBytes(file), content);
        } catch (IOException missingOrDamaged) {
            return false;
        }
    }

    private static void deleteDraftsOfTheDead(Path folder) throws IOException {
        for (String name : Objects.requireNonNullElse(folder.toFile().list(), new String[0])) {
            Matcher draft = DRAFT.matcher(name);
            if (draft.matches()
                    && ProcessHandle.of(Long.parseLong(draft.group(1))).isEmpty()) {
                Files.deleteIfExists(folder.resolve(name));
            }
        }
    }

    private static Path folderOf(Path file) {
        return file.toAbsolutePath().resolveSibling("");
    }
}
