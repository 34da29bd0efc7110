package dev.tideline.objects;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** A folder that every node sees under the same path. */
record FolderStore(StoreAddress address, Path root, PathCheck allowed) implements ObjectStore {
    private static final String UNFINISHED = ".tideline-upload-";
    private static final char BEFORE_INODE = '#';

    @Override
    public Optional<StoredObject> find(String key) throws IOException {
        Path file = resolve(key);
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()
                    ? described(key, file)
                    : Optional.empty();
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    @Override
    public List<StoredObject> list(String folder) throws IOException {
        Path start = folder.isEmpty() ? realRoot() : resolve(folder);
        List<StoredObject> found = new ArrayList<>();
        Files.walkFileTree(start, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
                    throws IOException {
                requireInside(directory);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (attributes.isSymbolicLink()) {
                    throw new IOException(file + " is a link that leads nowhere");
                }
                if (attributes.isRegularFile()
                        && !file.equals(start)
                        && !file.getFileName().toString().startsWith(UNFINISHED)) {
                    described((folder.isEmpty() ? "" : folder + "/") + start.relativize(file), file)
                            .ifPresent(found::add);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                return failure instanceof NoSuchFileException
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(file, failure);
            }
        });
        found.sort(Comparator.comparing(StoredObject::key));
        return found;
    }

    @Override
    public byte[] read(StoredObject object, long offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, object.size());
        Path file = resolve(object.key());
        byte[] bytes = new byte[length];
        try (FileChannel channel = FileChannel.open(file)) {
            int count = Channels.newInputStream(channel.position(offset)).readNBytes(bytes, 0, length);
            // Looked at afterwards, so that a change during the read is seen too.
            if (count == length
                    && described(object.key(), file)
                            .filter(now -> isStill(object, now))
                            .isPresent()) {
                return bytes;
            }
        } catch (NoSuchFileException _) {
            throw new ObjectChangedException(address.urlOf(object.key()));
        }
        throw new ObjectChangedException(address.urlOf(object.key()));
    }

    @Override
    public ObjectUpload upload(String key) throws IOException {
        return new Unfinished(resolve(key));
    }

    @Override
    public void publish(String key, String token) throws IOException {
        Path target = resolve(key);
        Files.move(target.resolveSibling(UNFINISHED + UUID.fromString(token)), target, StandardCopyOption.ATOMIC_MOVE);
        sync(requireNonNull(target.getParent()));
    }

    @Override
    public void discardUnpublished(String folder) throws IOException {
        try (DirectoryStream<Path> left = Files.newDirectoryStream(resolve(folder), UNFINISHED + "*")) {
            for (Path file : left) {
                Files.deleteIfExists(file);
            }
        }
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
        try (Unfinished upload = new Unfinished(resolve(key))) {
            upload.write(bytes);
            upload.finishIfAbsent();
            return true;
        } catch (FileAlreadyExistsException _) {
            // Not by its version, which changes as the winner removes its temporary link.
            return Arrays.equals(Files.readAllBytes(resolve(key)), bytes);
        }
    }

    @Override
    public void delete(String key) throws IOException {
        Path file = resolve(key);
        if (Files.deleteIfExists(file)) {
            sync(requireNonNull(file.getParent()));
        }
    }

    @Override
    public void tidy(String folder) throws IOException {
        File directory = resolve(folder).toFile();
        for (File left : Objects.requireNonNullElse(
                directory.listFiles((_, name) -> name.startsWith(UNFINISHED)), new File[0])) {
            Files.deleteIfExists(left.toPath());
        }
        var _ = directory.delete();
    }

    /** A program can set a file's time of modification, but neither its time of change nor its inode. Empty if it is gone. */
    private static Optional<StoredObject> described(String key, Path file) throws IOException {
        try {
            Map<String, Object> status = Files.readAttributes(file, "unix:size,lastModifiedTime,ctime,ino");
            String version =
                    status.get("lastModifiedTime") + " " + status.get("ctime") + BEFORE_INODE + status.get("ino");
            return Optional.of(new StoredObject(key, (Long) requireNonNull(status.get("size")), version));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /** Another machine may have listed it, and some network folders give each machine inodes of its own. */
    private static boolean isStill(StoredObject listed, StoredObject now) {
        String times = listed.version().substring(0, listed.version().indexOf(BEFORE_INODE) + 1);
        return now.size() == listed.size() && now.version().startsWith(times);
    }

    /** A missing root is never made, or taken for empty: its disk may not be mounted. */
    private Path realRoot() throws IOException {
        try {
            return root.toRealPath();
        } catch (NoSuchFileException e) {
            throw new IOException("The folder " + root + " does not exist on this machine", e);
        }
    }

    private Path resolve(String key) throws IOException {
        Path file = root.resolve(StoreAddress.checkKey(key));
        requireInside(file);
        return file;
    }

    private void requireInside(Path path) throws IOException {
        Path realRoot = realRoot();
        Path existing = path;
        while (!Files.exists(existing)) {
            existing = requireNonNull(existing.getParent());
        }
        Path real = existing.toRealPath();
        allowed.check(real);
        if (!real.startsWith(realRoot)) {
            throw new AccessDeniedException(path.toString(), null, "a link leads out of " + root);
        }
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    private final class Unfinished extends ObjectUpload {
        private final Path target;
        private final Path temporary;
        private final FileChannel channel;
        private final OutputStream out;
        private boolean isLeft;

        Unfinished(Path target) throws IOException {
            this.target = target;
            this.temporary =
                    Files.createDirectories(requireNonNull(target.getParent())).resolve(UNFINISHED + UUID.randomUUID());
            this.channel = FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
            this.out = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
        }

        @Override
        public void finish() throws IOException {
            syncBytes();
            Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
            syncFolders();
        }

        @Override
        public String leaveUnpublished() throws IOException {
            syncBytes();
            syncFolders();
            channel.close();
            isLeft = true;
            return temporary.getFileName().toString().substring(UNFINISHED.length());
        }

        void finishIfAbsent() throws IOException {
            syncBytes();
            Files.createLink(target, temporary);
            syncFolders();
        }

        private void syncBytes() throws IOException {
            out.flush();
            channel.force(true);
        }

        private void syncFolders() throws IOException {
            for (Path folder = target.getParent();
                    folder != null && folder.startsWith(root);
                    folder = folder.getParent()) {
                sync(folder);
            }
        }

        @Override
        public void close() throws IOException {
            channel.close();
            if (!isLeft) {
                Files.deleteIfExists(temporary);
            }
        }
    }
}
