package dev.tideline.objects;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The files beneath one root. No key leads out of it. Any thread may use a store, and it holds nothing that needs
 * closing. Calls block, and end with {@link java.io.InterruptedIOException} or the like if the thread is interrupted.
 */
public interface ObjectStore {
    /** Is asked before any use of a path in a folder, with all links followed. */
    interface PathCheck {
        void check(Path real) throws IOException;
    }

    static ObjectStore open(StoreAddress address) {
        return open(address, _ -> {});
    }

    static ObjectStore open(StoreAddress address, PathCheck check) {
        return address.path()
                .<ObjectStore>map(root -> new FolderStore(address, root, check))
                .orElseGet(() -> new S3Store(address, PatientHttp.NO_DEADLINE));
    }

    StoreAddress address();

    /** The same store, where a request to a server fails after so long, with all its repeats. A listing may take many. */
    default ObjectStore within(Duration deadline) {
        return this;
    }

    Optional<StoredObject> find(String key) throws IOException;

    /** Every file beneath a folder, at any depth, in the order of their keys. The empty key is the root. */
    List<StoredObject> list(String folder) throws IOException;

    /**
     * Likewise, but on a disk it starts again if a file or subfolder vanishes or is swapped meanwhile, and in the end
     * throws {@link ObjectChangedException}.
     *
     * @param isData which names that holds for. Others may come and go, with all that is beneath them.
     */
    default List<StoredObject> list(String folder, Predicate<String> isData) throws IOException {
        return list(folder);
    }

    /**
     * Whether a file or subfolder directly in a folder has such a name. A subfolder's ends in a slash. On S3 it stops at the
     * first, and throws {@link RequestRefusedException} if there are too many to look through.
     */
    default boolean hasName(String folder, Predicate<String> isWanted) throws IOException {
        return list(folder).stream()
                .map(file -> file.key()
                        .substring(folder.isEmpty() ? 0 : folder.length() + 1)
                        .replaceFirst("/.*", "/"))
                .anyMatch(isWanted);
    }

    /** Throws {@link ObjectChangedException} rather than give any byte of another version */
    byte[] read(StoredObject object, long offset, int length) throws IOException;

    ObjectUpload upload(String key) throws IOException;

    /** Finishes an upload that was {@linkplain ObjectUpload#leaveUnpublished left}. */
    void publish(String key, String token) throws IOException;

    /** Ends an upload that was left, so that nobody can publish it. Does nothing if it has been published or discarded. */
    void discard(String key, String token) throws IOException;

    /** Removes the uploads into a folder that were never finished or published, as far as the store lists them. MinIO does not. */
    void discardUnpublished(String folder) throws IOException;

    /** Whether {@link #discardUnpublished} is sure to find them all. */
    default boolean listsAllUploads() {
        return false;
    }

    /** Begins an upload, with no bytes, and gives its id, which is unique. A store that lists all uploads need begin none. */
    default String beginEmptyUpload(String key) throws IOException {
        return UUID.randomUUID().toString();
    }

    /** The ids of the unfinished uploads to just this key. MinIO lists these. */
    default List<String> uploadsTo(String key) throws IOException {
        return List.of();
    }

    /** Ends one of {@link #uploadsTo}. Does nothing if it has ended. */
    default void abort(String key, String uploadId) throws IOException {}

    /** Of writers that race with different bytes, exactly one gets true. So does a repeat of the winner's bytes. */
    boolean putIfAbsent(String key, byte[] bytes) throws IOException;

    /** Does nothing if there is no such file. */
    void delete(String key) throws IOException;

    /** For a folder that nobody writes to any more. Deletes what dead writers left half done, and the folder if it is empty. On S3 a lifecycle rule does that. */
    default void tidy(String folder) throws IOException {}

    default void put(String key, byte[] bytes) throws IOException {
        try (ObjectUpload upload = upload(key)) {
            upload.write(bytes);
            upload.finish();
        }
    }

    /** The whole of a file that fits in memory. */
    default Optional<byte[]> get(String key) throws IOException {
        try {
            return getAsFound(key);
        } catch (ObjectChangedException _) {
            // In a folder a new file's version changes once, as its temporary name is removed.
            return getAsFound(key);
        }
    }

    private Optional<byte[]> getAsFound(String key) throws IOException {
        Optional<StoredObject> found = find(key);
        return found.isEmpty()
                ? Optional.empty()
                : Optional.of(read(found.get(), 0, Math.toIntExact(found.get().size())));
    }
}
