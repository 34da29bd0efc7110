package dev.tideline.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.StoredObject;
import dev.tideline.plan.physical.FileAccess;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the uploads that a COPY is about to publish, so that one which takes its folder over can discard them on a store that does
 * not list them. The folder is emptied first, so the note lies beside it, and at the location's root in case the parent goes too. See
 * journal/bugs/files/paused-copy-leaves-rows-on-minio.md.
 */
record PendingUploads(ObjectStore store, String folder) {
    private static final Logger LOG = LoggerFactory.getLogger(PendingUploads.class);

    private interface NoteWork {
        void run(String notes) throws IOException;
    }

    /** Call before the last check of the claim. */
    void note(String claim, List<FileAccess.Unpublished> files) throws IOException {
        Properties tokens = new Properties();
        files.forEach(file -> tokens.setProperty(file.key().substring(folder.length()), file.token()));
        StringWriter text = new StringWriter();
        tokens.store(text, "The uploads of a COPY that has not ended");
        inEachPlace(notes -> store.put(notes + "/" + claim, text.toString().getBytes(UTF_8)));
    }

    void forget(String claim) throws IOException {
        inEachPlace(notes -> store.delete(notes + "/" + claim));
    }

    /** Call after claiming the folder, and before looking whether it is empty. No earlier COPY can then add a file. */
    void discardAll() throws IOException {
        inEachPlace(notes -> {
            for (StoredObject note : store.list(notes)) {
                Properties tokens = new Properties();
                tokens.load(new StringReader(new String(store.get(note.key()).orElse(new byte[0]), UTF_8)));
                var _ = StoreCalls.forEach(List.copyOf(tokens.stringPropertyNames()), key -> {
                            store.discard(folder + key, tokens.getProperty(key));
                            return key;
                        })
                        .toList();
                store.delete(note.key());
            }
        });
    }

    /** A key that may write only some of the location's folders can still COPY. */
    private void inEachPlace(NoteWork work) throws IOException {
        if (store.listsAllUploads()) {
            return;
        }
        // The one beside the folder is the same through any location.
        for (int split : IntStream.of(0, folder.lastIndexOf('/') + 1).distinct().toArray()) {
            String notes = folder.substring(0, split) + "_tideline_copies/_"
                    + UUID.nameUUIDFromBytes(folder.substring(split).getBytes(UTF_8));
            try {
                work.run(notes);
            } catch (AccessDeniedException denied) {
                LOG.warn(
                        "A COPY cannot keep its note in {}: {}", store.address().urlOf(notes), denied.toString());
            }
        }
    }
}
