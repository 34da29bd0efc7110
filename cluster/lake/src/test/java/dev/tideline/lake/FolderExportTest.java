package dev.tideline.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.state.FileLocation;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.ObjectUpload;
import dev.tideline.objects.StoreAddress;
import dev.tideline.objects.StoredObject;
import dev.tideline.plan.physical.FileAccess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A COPY beside a reader, and beside the COPY that replaces it. */
class FolderExportTest {
    private ObjectStore store;

    @BeforeEach
    void open(@TempDir Path root) {
        store = ObjectStore.open(StoreAddress.folder(root));
    }

    /** One listing may pass the mark's place before it is made, and the next after it has gone. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void listingsThatMissTheMarkAndAFileAreNotBelieved(int torn) throws IOException {
        try (FolderExport export = FolderExport.begin(store, "out")) {
            export.publish(List.of(written(), written()));
        }
        AtomicInteger listings = new AtomicInteger();
        ObjectStore slow = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> method.getName().equals("list") && listings.incrementAndGet() <= torn
                        ? List.of(store.list("out").getLast())
                        : method.invoke(store, arguments));

        assertThat(ParquetFolder.open(new LakeFiles(null, slow, null, Duration.ZERO), "out")
                        .files())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyThatWasTakenForDeadLeavesItsSuccessorAlone(boolean publishes) throws IOException {
        FolderExport paused = FolderExport.begin(store, "out");
        try (FolderExport second = replacement()) {
            FileAccess.Unpublished file = written();
            if (publishes) {
                assertThatThrownBy(() -> paused.publish(List.of(written()))).hasMessageContaining("given up");
            }
            paused.close();

            assertThat(keys()).containsExactly("out/_UNFINISHED");
            second.publish(List.of(file));
            assertThat(keys()).containsExactly("out/_SUCCESS", file.key());
        }
    }

    @Test
    void oneThatWasPausedAsItPublishedAddsNoFile() throws IOException {
        FutureTask<FolderExport> second = new FutureTask<>(this::replacement);
        ObjectStore pausing = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("publish")) {
                        second.run();
                    }
                    return method.invoke(store, arguments);
                });
        try (FolderExport paused = FolderExport.begin(pausing, "out")) {
            assertThatThrownBy(() -> paused.publish(List.of(written()))).hasRootCauseInstanceOf(IOException.class);
        }

        assertThat(keys()).containsExactly("out/_UNFINISHED");
        second.resultNow().close();
    }

    @Test
    void aLateDeletionOfTheMarkShowsNoPartOfTheSuccessor() throws IOException {
        List<FileAccess.Unpublished> files = new ArrayList<>();
        ObjectStore disturbed = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("publish")
                            && arguments[0].equals(files.getLast().key())) {
                        // The last step of a COPY that was taken for dead.
                        store.delete("out/_UNFINISHED");
                        return null;
                    }
                    return method.invoke(store, arguments);
                });
        try (FolderExport second = FolderExport.begin(disturbed, "out")) {
            files.addAll(List.of(written(), written()));
            assertThatThrownBy(() -> second.publish(files)).hasMessageContaining("given up");
        }

        FileLocation location = new FileLocation(1, "lake", store.address(), false, Optional.empty());
        assertThatThrownBy(() -> ParquetFolder.open(new LakeFiles(location, store, null, Duration.ZERO), "out"))
                .hasMessageContaining("has not finished");
    }

    @Test
    void thoseThatLoseARaceForAFolderAreToldThatItIsNotEmpty() throws InterruptedException {
        try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
            for (int round = 0; round < 300; round++) {
                String folder = "race" + round;
                Callable<FolderExport> begin = () -> FolderExport.begin(store, folder);

                assertThat(threads.invokeAll(List.of(begin, begin, begin, begin)))
                        .filteredOn(copy -> copy.state() == Future.State.FAILED)
                        .hasSize(3)
                        .allSatisfy(copy -> assertThat(copy.exceptionNow()).hasMessageContaining("is not empty"));
            }
        }
    }

    private FolderExport replacement() throws IOException {
        store.delete("out/_UNFINISHED");
        return FolderExport.begin(store, "out");
    }

    private FileAccess.Unpublished written() throws IOException {
        String key = "out/part-" + UUID.randomUUID() + ".parquet";
        try (ObjectUpload upload = store.upload(key)) {
            upload.write(new byte[1]);
            return new FileAccess.Unpublished(key, upload.leaveUnpublished(), 1);
        }
    }

    private List<String> keys() throws IOException {
        return store.list("out").stream().map(StoredObject::key).toList();
    }
}
