package dev.tideline.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A {@code --data} folder that is itself the mount point is still there when its disk is not. */
class KnownDisksTest {
    @Test
    void anEmptyMountPointIsNotUsedUntilTheNodeHasStartedWithoutIt(@TempDir Path root) throws IOException {
        Path disk = Files.createDirectory(root.resolve("disk")).toRealPath();
        Files.writeString(root.resolve("known-disks"), disk + "=" + disk);

        DataFolder unmounted = DataFolder.claim(disk, "here", 1, new KnownDisks(root, List.of(disk)));
        assertThatThrownBy(unmounted::check).hasMessageContaining("is not mounted");
        assertThat(disk).isEmptyDirectory();

        assertThat(new KnownDisks(root, List.of()).has(disk)).isFalse();
        DataFolder.claim(disk, "here", 1, new KnownDisks(root, List.of(disk))).check();
    }
}
