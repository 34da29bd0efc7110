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
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/** A folder that every node sees under the same path. */
record FolderStore(StoreAddress address, Path root, PathCheck allowed) implements ObjectStore {
    private static final String UNFINISHED = ".tideline-upload-";
    private static final char BEFORE_INODE = '#';
    private static final int MOST_WALKS = 8;

    @Override
    public Optional<StoredObject> find(String key) throws IOException {
        return FileStamp.of(resolve(key)).filter(FileStamp::isFile).map(stamp -> described(key, stamp));
    }

    @Override
    public List<StoredObject> list(String folder) throws IOException {
        return list(folder, _ -> false);
    }

    @Override
    public List<StoredObject> list(String folder, Predicate<String> isData) throws IOException {
        Path start = folder.isEmpty() ? root : root.resolve(StoreAddress.checkKey(folder));
        String prefix = folder.isEmpty() ? "" : folder + "/";
        for (int walk = 0; walk < MOST_WALKS; walk++) {
            requireInside(start);
            Optional<Map<Path, FileStamp>> files = FolderWalk.beneath(start, this::requireInside, isData);
            if (files.isPresent()) {
                return files.get().entrySet().stream()
                        .filter(file -> !file.getKey().getFileName().toString().startsWith(UNFINISHED))
                        .map(file -> described(prefix + start.relativize(file.getKey()), file.getValue()))
                        .sorted(Comparator.comparing(StoredObject::key))
                        .toList();
            }
        }
        throw new ObjectChangedException(address.urlOf(folder));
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
                    && FileStamp.of(file)
                            .filter(now -> isStill(object, described(object.key(), now)))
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
    public void discard(String key, String token) throws IOException {
        Files.deleteIfExists(resolve(key).resolveSibling(UNFINISHED + UUID.fromString(token)));
    }

    @Override
    public boolean listsAllUploads() {
        return true;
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
            try {
                sync(requireNonNull(file.getParent()));
            } catch (NoSuchFileException _) {
                // Another has removed the emptied folder, so that is the change that must last.
                sync(nearestReal(file));
            }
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

    private static StoredObject described(String key, FileStamp stamp) {
        return new StoredObject(
                key, stamp.size(), stamp.modified() + " " + stamp.changed() + BEFORE_INODE + stamp.inode());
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
        Path real = nearestReal(path);
        allowed.check(real);
        if (!real.startsWith(realRoot)) {
            throw new AccessDeniedException(path.toString(), null, "a link leads out of " + root);
        }
    }

    /** Where the longest part of a path that exists leads. */
    private static Path nearestReal(Path path) throws IOException {
        for (Path part = path; ; part = requireNonNull(part.getParent())) {
            try {
                if (Files.exists(part)) {
                    return part.toRealPath();
                }
            } catch (NoSuchFileException _) {
                // It was deleted between the two looks, which is as if it had been before the first.
            }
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
