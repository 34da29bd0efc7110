package dev.tideline.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.wire.Versions;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.StoreAddress;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForbiddenFoldersTest {
    @TempDir
    Path root;

    @Test
    void neitherBackupsNorAnyNodesFolderCanBeReachedThroughALink() throws IOException {
        Files.createDirectories(root.resolve("backups"));
        Files.createFile(Files.createDirectories(root.resolve("node")).resolve("lock"));
        Files.createFile(root.resolve("node/format-" + Versions.DISK));
        ObjectStore store =
                ObjectStore.open(StoreAddress.folder(root), new ForbiddenFolders(List.of(root.resolve("backups"))));
        for (String name : List.of("backups", "node")) {
            Files.createSymbolicLink(root.resolve("to-" + name), root.resolve(name));
            assertThatThrownBy(() -> store.list("to-" + name)).isInstanceOf(AccessDeniedException.class);
            assertThatThrownBy(() -> store.put("to-" + name + "/a/b", new byte[1]))
                    .isInstanceOf(AccessDeniedException.class);
        }
        store.put("other/a", new byte[1]);
        assertThat(store.list("other")).hasSize(1);
    }
}
