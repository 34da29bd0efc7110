package dev.tideline.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.files.CopiedFolders;
import dev.tideline.objects.ObjectChangedException;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.ObjectUpload;
import dev.tideline.plan.physical.FileAccess;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway's part in a COPY TO: it claims an empty folder, and publishes the files of the attempts that counted. */
public final class FolderExport implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FolderExport.class);
    private static final long CLEANING_SECONDS = 5;

    private final ObjectStore store;
    private final String folder;

    /** What its mark holds. If it is taken for dead, the folder may be emptied, and get the mark of another COPY. */
    private final String claim = UUID.randomUUID().toString();

    /** Once it has begun to publish, a failure leaves the mark, since a file might still appear. */
    private boolean isPublishing;

    private FolderExport(ObjectStore store, String folder) {
        this.store = store;
        this.folder = folder;
    }

    static FolderExport begin(ObjectStore store, String folder) throws IOException {
        if (folder.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "COPY needs a folder of its own, beneath " + store.address());
        }
        FolderExport export = new FolderExport(store, folder);
        if (store.list(folder).isEmpty() && store.find(folder).isEmpty() && export.tryClaim()) {
            // An earlier COPY that is only paused then has nothing left to publish.
            export.clean(() -> store.discardUnpublished(folder));
            if (store.list(folder).size() == 1) {
                return export;
            }
            store.delete(export.mark());
        }
        throw new SqlException(
                SqlState.WRONG_STATE, store.address().urlOf(folder) + " is not empty. COPY replaces no files.");
    }

    public void publish(List<FileAccess.Unpublished> files) {
        isPublishing = true;
        StoreCalls.onGateway(() -> {
            String ownMark = placeOwnMark();
            List<String> published = StoreCalls.forEach(files, file -> {
                        store.publish(file.key(), file.token());
                        return file.key();
                    })
                    .toList();
            requireClaim();
            store.put(folder + "/_SUCCESS", new byte[0]);
            store.delete(mark());
            store.delete(ownMark);
            return published;
        });
    }

    /** It is uploaded before the claim is checked, so a COPY that takes over in between discards it. */
    private String placeOwnMark() throws IOException {
        String key = folder + "/" + CopiedFolders.markOf(claim);
        String token;
        requireClaim();
        try (ObjectUpload upload = store.upload(key)) {
            upload.write(claim.getBytes(UTF_8));
            token = upload.leaveUnpublished();
        }
        requireClaim();
        store.publish(key, token);
        return key;
    }

    private String mark() {
        return folder + "/" + CopiedFolders.UNFINISHED;
    }

    private boolean tryClaim() throws IOException {
        try {
            return store.putIfAbsent(mark(), claim.getBytes(UTF_8));
        } catch (NoSuchFileException | ObjectChangedException _) {
            // Another COPY won: it has discarded our unfinished mark, or its own changed as we read it.
            return false;
        }
    }

    private void requireClaim() throws IOException {
        if (store.get(mark()).filter(this::isOwn).isEmpty()) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "This COPY was given up, since its " + store.address().urlOf(mark()) + " was deleted.");
        }
    }

    private boolean isOwn(byte[] mark) {
        return Arrays.equals(mark, claim.getBytes(UTF_8));
    }

    @Override
    public void close() {
        clean(() -> {
            Optional<byte[]> found = store.get(mark());
            if (found.map(this::isOwn).orElse(true)) {
                store.discardUnpublished(folder);
                if (found.isPresent() && !isPublishing) {
                    store.delete(mark());
                }
            }
        });
    }

    private void clean(StoreCalls.Action cleaning) {
        StoreCalls.later(() -> {
                    cleaning.run();
                    return true;
                })
                .orTimeout(CLEANING_SECONDS, TimeUnit.SECONDS)
                .exceptionally(failure -> {
                    LOG.warn(
                            "Unpublished uploads may be left in {}: {}",
                            store.address().urlOf(folder),
                            failure.toString());
                    return false;
                })
                .join();
    }
}
