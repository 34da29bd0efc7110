package dev.tideline.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.objects.ObjectChangedException;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.ObjectUpload;
import dev.tideline.objects.StoreAddress;
import dev.tideline.objects.StoredObject;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ObjectStoreTest {
    @TempDir
    static Path folder;

    private static S3Server server;

    @BeforeAll
    static void start() throws IOException {
        server = new S3Server(folder.resolve("s3"));
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
    }

    @AfterEach
    void heal() {
        server.front().heal();
    }

    static List<ObjectStore> stores() throws IOException {
        return List.of(ObjectStore.open(StoreAddress.folder(Files.createTempDirectory(folder, "store"))), onS3());
    }

    private static ObjectStore onS3() {
        return ObjectStore.open(server.address("a b/" + UUID.randomUUID()));
    }

    private static byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        new Random(count).nextBytes(bytes);
        return bytes;
    }

    @ParameterizedTest
    @MethodSource("stores")
    void keysAreTakenAsWritten(ObjectStore store) throws IOException {
        List<String> keys = List.of("t/day=2026-01-01 10%3A00/a+b.parquet", "t/x&<y>?#*~.bin", "tt/other");
        for (String key : keys) {
            store.put(key, bytes(100));
        }
        assertThat(store.list("t")).map(StoredObject::key).isEqualTo(keys.subList(0, 2));
        assertThat(store.list("none")).isEmpty();
        for (StoredObject object : store.list("")) {
            assertThat(store.find(object.key())).contains(object);
            assertThat(store.read(object, 7, 20)).isEqualTo(Arrays.copyOfRange(bytes(100), 7, 27));
            store.delete(object.key());
            store.delete(object.key());
            assertThat(store.find(object.key())).isEmpty();
        }
        assertThatThrownBy(() -> store.find("t/../../x")).isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @MethodSource("stores")
    void anUploadIsSeenWholeOrNotAtAll(ObjectStore store) throws IOException {
        byte[] large = bytes(17 << 20);
        try (ObjectUpload upload = store.upload("large")) {
            upload.write(large);
            assertThat(store.find("large")).isEmpty();
        }
        assertThat(store.list("")).isEmpty();
        store.put("large", large);
        assertThat(Arrays.equals(store.get("large").orElseThrow(), large)).isTrue();
        store.put("empty", bytes(0));
        assertThat(store.get("empty").orElseThrow()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("stores")
    void onlyTheFirstWriterTakesAKey(ObjectStore store) throws IOException {
        assertThat(store.putIfAbsent("a/lock", bytes(5))).isTrue();
        assertThat(store.putIfAbsent("a/lock", bytes(6))).isFalse();
        assertThat(store.putIfAbsent("a/lock", bytes(5))).isTrue();
        assertThat(store.list("")).map(StoredObject::size).containsExactly(5L);
    }

    @ParameterizedTest
    @MethodSource("stores")
    void anotherVersionIsNeverRead(ObjectStore store) throws Exception {
        store.put("file", new byte[] {1, 2, 3});
        StoredObject first = store.find("file").orElseThrow();
        Thread.sleep(20);
        store.put("file", new byte[] {1, 2, 4});
        assertThatThrownBy(() -> store.read(first, 0, 1)).isInstanceOf(ObjectChangedException.class);
        store.delete("file");
        assertThatThrownBy(() -> store.read(first, 0, 1)).isInstanceOf(ObjectChangedException.class);
    }

    @Test
    void aLongListingSurvivesThrottlingAndLostConnections() throws IOException {
        Path many = Files.createDirectories(server.bucket().resolve("many"));
        for (int file = 0; file < 2100; file++) {
            Files.write(many.resolve("part-" + file), bytes(1));
        }
        server.front().follow((number, _) -> List.of(StoreFront.Fate.values()).get((int) (number % 3)));
        assertThat(ObjectStore.open(server.address("many")).list(""))
                .hasSize(2100)
                .doesNotHaveDuplicates();
    }

    @Test
    void aWrongKeyIsRefusedAndNotShown() {
        StoreAddress wrong =
                new StoreAddress("s3a://freight/x/", server.endpoint(), S3Server.REGION, S3Server.ACCESS_KEY, "guess");
        assertThat(ObjectStore.open(wrong).toString())
                .contains("s3://freight/x")
                .doesNotContain("guess", S3Server.ACCESS_KEY);
        assertThatThrownBy(() -> ObjectStore.open(wrong).list(""))
                .isInstanceOf(AccessDeniedException.class)
                .hasMessage("s3://freight/x: HTTP 403 SignatureDoesNotMatch");
    }

    @Test
    void noLinkLeadsOutOfAFolder() throws IOException {
        Path root = Files.createDirectories(folder.resolve("root"));
        Path outside = Files.createDirectories(folder.resolve("outside"));
        Files.write(outside.resolve("file"), bytes(3));
        Files.createSymbolicLink(root.resolve("link"), outside);
        ObjectStore store = ObjectStore.open(StoreAddress.folder(root));
        assertThatThrownBy(() -> store.list("")).isInstanceOf(AccessDeniedException.class);
        assertThatThrownBy(() -> store.get("link/file")).isInstanceOf(AccessDeniedException.class);
        assertThatThrownBy(() -> store.put("link/new/file", bytes(1))).isInstanceOf(AccessDeniedException.class);
    }

    @Test
    void aMissingFolderIsNotTakenForAnEmptyOne() {
        ObjectStore store = ObjectStore.open(StoreAddress.folder(folder.resolve("unmounted")));
        assertThatThrownBy(() -> store.list("")).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> store.put("file", bytes(1))).hasMessageContaining("does not exist");
    }

    @Test
    void aFileThatKeepsItsSizeAndTimeIsStillAnotherVersion() throws Exception {
        Path root = Files.createTempDirectory(folder, "store");
        ObjectStore store = ObjectStore.open(StoreAddress.folder(root));
        Files.setLastModifiedTime(Files.writeString(root.resolve("file"), "old"), FileTime.fromMillis(0));
        StoredObject first = store.find("file").orElseThrow();
        Thread.sleep(20);
        Files.setLastModifiedTime(Files.writeString(root.resolve("file"), "new"), FileTime.fromMillis(0));

        assertThat(store.list("")).hasSize(1).doesNotContain(first);
        assertThatThrownBy(() -> store.read(first, 0, 1)).isInstanceOf(ObjectChangedException.class);
    }
}
