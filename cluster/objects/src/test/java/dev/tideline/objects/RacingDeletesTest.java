package dev.tideline.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RacingDeletesTest {
    private static final int FOLDERS = 1000;

    @Test
    void severalMayDeleteTheSameFilesAndFolders(@TempDir Path root) throws Exception {
        for (int folder = 0; folder < FOLDERS; folder++) {
            Files.createFile(Files.createDirectory(root.resolve("f" + folder)).resolve("file"));
        }
        ObjectStore store = ObjectStore.open(StoreAddress.folder(root));
        Callable<Boolean> deleteAll = () -> {
            for (int folder = 0; folder < FOLDERS; folder++) {
                store.delete("f" + folder + "/file");
                store.tidy("f" + folder);
            }
            return true;
        };

        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Boolean> deleter : threads.invokeAll(Collections.nCopies(8, deleteAll))) {
                deleter.get();
            }
        }
        assertThat(root).isEmptyDirectory();
    }
}
