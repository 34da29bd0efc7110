package dev.tideline.lake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.StoreAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RacingPutsTest {
    @Test
    void aFileCanBeReadAsSoonAsItAppears(@TempDir Path root) throws Exception {
        ObjectStore store = ObjectStore.open(StoreAddress.folder(root));
        try (ExecutorService writer = Executors.newSingleThreadExecutor()) {
            for (int round = 0; round < 500; round++) {
                String key = "backups/" + round;
                Future<Boolean> put = writer.submit(() -> store.putIfAbsent(key, new byte[7]));
                while (!put.isDone()) {
                    store.get(key).ifPresent(bytes -> assertThat(bytes).hasSize(7));
                }
                assertThat(put.get()).isTrue();
            }
        }
    }

    @Test
    void oneWinsAndNoneFails(@TempDir Path root) throws InterruptedException {
        ObjectStore store = ObjectStore.open(StoreAddress.folder(root));
        try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
            for (int round = 0; round < 500; round++) {
                String key = "backups/" + round;
                List<Callable<Boolean>> puts = IntStream.range(0, 4)
                        .<Callable<Boolean>>mapToObj(writer -> () -> store.putIfAbsent(key, new byte[writer + 1]))
                        .toList();

                assertThat(threads.invokeAll(puts))
                        .extracting(Future::resultNow)
                        .containsOnlyOnce(true);
            }
        }
    }
}
