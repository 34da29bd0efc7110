package dev.tideline.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.ObjectUpload;
import dev.tideline.objects.StoreAddress;
import dev.tideline.objects.StoredObject;
import dev.tideline.plan.physical.FileAccess;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A COPY into team/out is paused just before it publishes a file, and dies just after. It is in this module for the sake of {@link KnownIssue}. */
class PausedCopyTest {
    @TempDir
    Path root;

    /** By key, the tokens of those that the store would list. */
    private final Map<String, List<String>> uploads = new ConcurrentHashMap<>();

    private boolean listsByKey;

    @Test
    void aSuccessorMayComeThroughAnotherLocation() throws IOException {
        assertThat(filesAfter("team/out", root.resolve("team"), "out")).hasSize(1);
    }

    @Test
    void theParentMayBeEmptied() throws IOException {
        assertThat(filesAfter("team", root, "team/out")).hasSize(1);
    }

    @Test
    void soMayTheWholeLocationOnAStoreThatListsTheUploadsOfOneKey() throws IOException {
        listsByKey = true;
        assertThat(filesAfter("", root, "team/out")).hasSize(1);
        assertThat(uploads.getOrDefault("team/out/_traces", List.of())).isEmpty();
    }

    @Test
    @KnownIssue(name = "paused-copy-leaves-rows-on-minio", failsWith = "files of both")
    void andOnOneThatListsNone() throws IOException {
        assertThat(filesAfter("", root, "team/out")).as("files of both").hasSize(1);
    }

    private List<String> filesAfter(String emptied, Path location, String folder) throws IOException {
        ObjectStore store = ObjectStore.open(StoreAddress.folder(root));
        AtomicBoolean isDead = new AtomicBoolean();
        ObjectStore first = listingNoUploads(store, isDead, () -> {
            for (StoredObject each : store.list(emptied)) {
                store.delete(each.key());
            }
            ObjectStore second =
                    listingNoUploads(ObjectStore.open(StoreAddress.folder(location)), new AtomicBoolean(), () -> {});
            try (FolderExport export = FolderExport.begin(second, folder)) {
                export.publish(List.of(written(second, folder)));
            }
            isDead.set(true);
        });
        try (FolderExport export = FolderExport.begin(first, "team/out")) {
            List<FileAccess.Unpublished> files = List.of(written(first, "team/out"));
            assertThatThrownBy(() -> export.publish(files)).isInstanceOf(RuntimeException.class);
        }
        assertThat(isDead).isTrue();
        return store.list("team/out").stream()
                .map(StoredObject::key)
                .filter(key -> key.endsWith(".parquet"))
                .toList();
    }

    private ObjectStore listingNoUploads(ObjectStore real, AtomicBoolean isDead, StoreCalls.Action pause) {
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("listsAllUploads")) {
                        return false;
                    }
                    if (isDead.get() && !method.getName().equals("address")) {
                        throw new IOException("dead");
                    }
                    if (method.getName().equals("publish") && ((String) arguments[0]).endsWith(".parquet")) {
                        pause.run();
                    }
                    if (listsByKey
                            && Set.of("beginEmptyUpload", "uploadsTo", "abort").contains(method.getName())) {
                        return asMinioWould(real, method.getName(), arguments);
                    }
                    try {
                        return method.getName().equals("discardUnpublished") ? null : method.invoke(real, arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
    }

    private Object asMinioWould(ObjectStore real, String call, Object[] arguments) throws IOException {
        String key = (String) arguments[0];
        List<String> open = uploadsTo(key);
        if (call.equals("beginEmptyUpload")) {
            String id = UUID.randomUUID().toString();
            open.add(id);
            return id;
        }
        if (call.equals("abort")) {
            open.remove((String) arguments[1]);
            real.discard(key, (String) arguments[1]);
        }
        return List.copyOf(open);
    }

    private List<String> uploadsTo(String key) {
        return uploads.computeIfAbsent(key, _ -> new CopyOnWriteArrayList<>());
    }

    private FileAccess.Unpublished written(ObjectStore store, String folder) throws IOException {
        String key = new TracedNames(store, folder).newFile();
        try (ObjectUpload upload = store.upload(key)) {
            upload.write(new byte[1]);
            String token = upload.leaveUnpublished();
            uploadsTo(key).add(token);
            return new FileAccess.Unpublished(key, token, 1);
        }
    }
}
