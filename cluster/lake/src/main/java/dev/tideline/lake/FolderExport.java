package dev.tideline.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.files.CopiedFolders;
import dev.tideline.objects.ObjectChangedException;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.ObjectUpload;
import dev.tideline.objects.RequestRefusedException;
import dev.tideline.plan.physical.FileAccess;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway's part in a COPY TO: it claims an empty folder, and publishes the files of the attempts that counted. */
public final class FolderExport implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FolderExport.class);
    private static final long CLEANING_SECONDS = 5;

    private final ObjectStore store;
    private final String folder;
    private final PendingUploads pending;
    private final TracedNames names;

    /** What its mark holds. If it is taken for dead, the folder may be emptied, and get the mark of another COPY. */
    private final String claim = UUID.randomUUID().toString();

    /** What it may have made visible, or still could. */
    private volatile List<FileAccess.Unpublished> published = List.of();

    private volatile Optional<FileAccess.Unpublished> ownMark = Optional.empty();

    /** Set by whichever comes first: the end of {@link #publish}, which keeps the files, or {@link #close}, which removes them. */
    private final AtomicBoolean isDecided = new AtomicBoolean();

    private FolderExport(ObjectStore store, String folder) {
        this.store = store;
        this.folder = folder;
        this.pending = new PendingUploads(store, folder);
        this.names = new TracedNames(store, folder);
    }

    static FolderExport begin(ObjectStore store, String folder) throws IOException {
        if (folder.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "COPY needs a folder of its own, beneath " + store.address());
        }
        FolderExport export = new FolderExport(store, folder);
        if (store.list(folder).isEmpty() && store.find(folder).isEmpty() && export.tryClaim()) {
            // An earlier COPY that is only paused then has nothing left to publish.
            boolean isAlone = false;
            try {
                export.discardListed();
                export.pending.discardAll();
                isAlone = store.list(folder).size() == 1;
            } finally {
                if (!isAlone) {
                    export.clean(() -> store.delete(export.mark()));
                }
            }
            if (isAlone) {
                return export;
            }
        }
        throw new SqlException(
                SqlState.WRONG_STATE, store.address().urlOf(folder) + " is not empty. COPY replaces no files.");
    }

    public void publish(List<FileAccess.Unpublished> files) {
        published = files;
        StoreCalls.onGateway(() -> {
            FileAccess.Unpublished own = placeOwnMark();
            List<String> keys = StoreCalls.forEach(files, file -> {
                        store.publish(file.key(), file.token());
                        return file.key();
                    })
                    .toList();
            requireClaim();
            // Never over the record of a COPY that took the folder over just now.
            boolean isRecorded = store.putIfAbsent(success(), record());
            requireClaim();
            if (!isRecorded || isDecided.getAndSet(true)) {
                throw givenUp();
            }
            store.delete(mark());
            store.delete(own.key());
            return keys;
        });
    }

    /** It is uploaded before the claim is checked, so a COPY that takes over in between can discard it. */
    private FileAccess.Unpublished placeOwnMark() throws IOException {
        String key = names.newMark();
        FileAccess.Unpublished own;
        requireClaim();
        try (ObjectUpload upload = store.upload(key)) {
            upload.write(claim.getBytes(UTF_8));
            own = new FileAccess.Unpublished(key, upload.leaveUnpublished(), 0);
        }
        ownMark = Optional.of(own);
        pending.note(claim, Stream.concat(Stream.of(own), published.stream()).toList());
        requireClaim();
        store.publish(key, own.token());
        return own;
    }

    /** A key that may not list uploads can still COPY, and has only the {@link PendingUploads}. */
    private void discardListed() throws IOException {
        try {
            store.discardUnpublished(folder);
            names.discardAll();
        } catch (AccessDeniedException | RequestRefusedException refused) {
            warnOfLeftovers(refused);
        }
    }

    private void warnOfLeftovers(Throwable failure) {
        LOG.warn("Unpublished uploads may be left in {}: {}", store.address().urlOf(folder), failure.toString());
    }

    private String success() {
        return folder + "/" + CopiedFolders.SUCCESS;
    }

    private byte[] record() {
        return CopiedFolders.recordOf(
                published.stream().map(FileAccess.Unpublished::key).toList());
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
            throw givenUp();
        }
    }

    private SqlException givenUp() {
        return new SqlException(
                SqlState.WRONG_STATE,
                "This COPY was given up, since %s was emptied while it ran."
                        .formatted(store.address().urlOf(folder)));
    }

    private boolean isOwn(byte[] mark) {
        return Arrays.equals(mark, claim.getBytes(UTF_8));
    }

    /** Unless it has succeeded, this leaves nothing of its own. The marks go last, so a failure here leaves a folder that is refused. */
    @Override
    public void close() {
        boolean hasFailed = !isDecided.getAndSet(true);
        clean(() -> {
            if (hasFailed) {
                withdraw();
            }
            Optional<byte[]> found = store.get(mark());
            if (found.map(this::isOwn).orElse(true)) {
                discardListed();
                if (found.isPresent() && hasFailed) {
                    store.delete(mark());
                }
            }
            pending.forget(claim);
        });
    }

    /** No other COPY has these names, so this is safe whoever has the folder now. */
    private void withdraw() throws IOException {
        var _ = StoreCalls.forEach(published, this::remove).toList();
        if (store.get(success()).filter(found -> Arrays.equals(found, record())).isPresent()) {
            store.delete(success());
        }
        Optional<FileAccess.Unpublished> own = ownMark;
        if (own.isPresent()) {
            remove(own.get());
        }
    }

    /** The upload goes first, or a request that is still on its way could publish the file afterwards. */
    private String remove(FileAccess.Unpublished file) throws IOException {
        store.discard(file.key(), file.token());
        store.delete(file.key());
        return file.key();
    }

    private void clean(StoreCalls.Action cleaning) {
        StoreCalls.later(() -> {
                    cleaning.run();
                    return true;
                })
                .orTimeout(CLEANING_SECONDS, TimeUnit.SECONDS)
                .exceptionally(failure -> {
                    warnOfLeftovers(failure);
                    return false;
                })
                .join();
    }
}
