package dev.tideline.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.files.CopiedFolders;
import dev.tideline.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.UUID;

/**
 * Names a COPY's files so that a successor can find their uploads on a store which, like MinIO, lists only those of one whole key.
 * Each name is a digest of the id of an empty upload, its trace, to a key that all know. Emptying a folder removes no uploads. See
 * journal/bugs/files/paused-copy-leaves-rows-on-minio.md.
 */
record TracedNames(ObjectStore store, String folder) {
    String newFile() throws IOException {
        return fileOf(store.beginEmptyUpload(keyOfTraces()));
    }

    String newMark() throws IOException {
        return markOf(store.beginEmptyUpload(keyOfTraces()));
    }

    void discardAll() throws IOException {
        var _ = StoreCalls.forEach(store.uploadsTo(keyOfTraces()), this::discard)
                .toList();
    }

    /** The trace goes last, so that what a failure leaves can still be found. Returns whether the key may do so. */
    private boolean discard(String trace) throws IOException {
        try {
            for (String key : List.of(fileOf(trace), markOf(trace))) {
                for (String upload : store.uploadsTo(key)) {
                    store.abort(key, upload);
                }
            }
            store.abort(keyOfTraces(), trace);
            return true;
        } catch (AccessDeniedException _) {
            return false;
        }
    }

    private String keyOfTraces() {
        return folder + "/_traces";
    }

    private String fileOf(String trace) {
        return folder + "/" + CopiedFolders.fileNameOf(digestOf(trace));
    }

    private String markOf(String trace) {
        return folder + "/" + CopiedFolders.markOf(digestOf(trace).toString());
    }

    private static UUID digestOf(String trace) {
        return UUID.nameUUIDFromBytes(trace.getBytes(UTF_8));
    }
}
