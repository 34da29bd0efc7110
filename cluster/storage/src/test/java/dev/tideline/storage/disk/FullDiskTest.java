package dev.tideline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.kept.KeptStates;
import dev.tideline.columns.segment.ChunkCache;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
    @Test
    void onlyAPurgeMayUseTheReserveAndOnlyHalfOfIt(@TempDir Path folder) throws IOException {
        AtomicLong free = new AtomicLong(200 << 20);
        File volume = new File(folder.toString()) {
            @Override
            public long getTotalSpace() {
                return 1L << 40;
            }

            @Override
            public long getUsableSpace() {
                return free.get();
            }
        };
        var store = new SegmentStore(
                List.of(new Disk.Folder(folder, () -> {}, () -> volume)), new ChunkCache(0), KeptStates.NONE);
        var intake = new Intake(store);

        assertThatThrownBy(() -> intake.accept(1, start(false))).hasStackTraceContaining("nearly full");
        intake.accept(2, start(true));
        free.set(128 << 20);
        assertThatThrownBy(() -> intake.accept(3, start(true))).hasStackTraceContaining("nearly full");

        free.set(257 << 20);
        intake.accept(4, start(false));
        assertThat(DiskReport.of(store.disks().getFirst(), Set.of()).state()).isEqualTo(DiskReport.State.FULL);
    }

    private static List<FilePart> start(boolean freesRoom) {
        return List.of(new FilePart(7, 0, 0, new byte[100], false, freesRoom));
    }
}
