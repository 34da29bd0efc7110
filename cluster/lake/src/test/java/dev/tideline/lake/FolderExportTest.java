package dev.tideline.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tideline.catalog.state.FileLocation;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.ObjectUpload;
import dev.tideline.objects.StoreAddress;
import dev.tideline.objects.StoredObject;
import dev.tideline.plan.physical.FileAccess;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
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

        assertThat(ParquetFolder.open(lakeOf(slow), "out").files()).hasSize(2);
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
    void oneWhoseListingFailsAfterItsClaimLeavesTheFolderEmpty() throws IOException {
        ObjectStore refusing = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("list") && !keys().isEmpty()) {
                        throw new IOException("denied");
                    }
                    return method.invoke(store, arguments);
                });

        assertThatThrownBy(() -> FolderExport.begin(refusing, "out")).hasMessage("denied");

        assertThat(keys()).isEmpty();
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

        assertThat(keys()).isEmpty();
    }

    /**
     * The folder is emptied and copied again before each call of the first COPY in turn, on a store that lists no uploads. The first
     * then runs to its end, or dies at any later call.
     */
    @Test
    void whereverACopyIsPausedTheFolderHoldsOnlyItsSuccessorsRows(@TempDir Path root) throws IOException {
        int takeOvers = 0;
        for (int pause = 1; pause <= 16; pause++) {
            for (int death = pause + 1; death <= 34; death++) {
                store = ObjectStore.open(StoreAddress.folder(Files.createDirectory(root.resolve(pause + "-" + death))));
                List<String> successors = takeOver(pause, death);
                if (successors.isEmpty()) {
                    continue;
                }
                takeOvers++;
                assertThat(keys()).filteredOn(key -> key.endsWith(".parquet")).isEqualTo(successors);
                assertThat(read()).isEqualTo(successors);
                if (death == 34) {
                    assertThat(store.list("")).as("one that lives on cleans up").hasSize(2);
                }
            }
        }
        assertThat(takeOvers).isPositive();
    }

    /** Gives the files of the second COPY, or none if the first ended before that call. */
    private List<String> takeOver(int pause, int death) throws IOException {
        List<String> successors = new ArrayList<>();
        AtomicInteger calls = new AtomicInteger(Integer.MIN_VALUE);
        ObjectStore second = intercepted(() -> {});
        ObjectStore first = intercepted(() -> {
            int call = calls.incrementAndGet();
            if (call >= death) {
                throw new IOException("dead");
            }
            if (call == pause) {
                for (String key : keys()) {
                    store.delete(key);
                }
                try (FolderExport export = FolderExport.begin(second, "out")) {
                    FileAccess.Unpublished file = written();
                    export.publish(List.of(file));
                    successors.add(file.key());
                }
            }
        });
        try (FolderExport export = FolderExport.begin(first, "out")) {
            List<FileAccess.Unpublished> files = List.of(written());
            calls.set(0);
            Throwable _ = catchThrowable(() -> export.publish(files));
        }
        return successors;
    }

    private ObjectStore intercepted(StoreCalls.Action before) {
        ObjectStore real = store;
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("listsAllUploads")) {
                        return false;
                    }
                    if (!method.getName().equals("address")) {
                        before.run();
                    }
                    try {
                        return method.getName().equals("discardUnpublished") ? null : method.invoke(real, arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
    }

    @Test
    void filesThatAUserPutTogetherAreReadOnceTheRecordIsDeleted() throws IOException {
        try (FolderExport export = FolderExport.begin(store, "out")) {
            export.publish(List.of(written()));
        }
        store.put("out/other-writers.parquet", new byte[1]);
        assertThat(read()).hasSize(2);
        FileAccess.Unpublished moved = written();
        store.publish(moved.key(), moved.token());

        assertThatThrownBy(this::read).hasMessageContaining(moved.key());
        store.delete("out/_SUCCESS");
        assertThat(read()).hasSize(3);
    }

    private List<String> read() throws IOException {
        return ParquetFolder.open(lakeOf(store), "out").files().stream()
                .map(StoredObject::key)
                .toList();
    }

    private static LakeFiles lakeOf(ObjectStore store) {
        FileLocation location = new FileLocation(1, "lake", store.address(), false, Optional.empty(), false);
        return new LakeFiles(location, store, null, Duration.ZERO);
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
