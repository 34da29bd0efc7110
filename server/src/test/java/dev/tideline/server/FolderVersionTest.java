package dev.tideline.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderVersionTest {
    @Test
    void theMarksOfEarlierRevisionsAreAcceptedAndALaterOneIsNot(@TempDir Path folder) throws IOException {
        for (String mark : List.of("format-3", "format-revision-2", "format-revision-3", "format-revision-4")) {
            Files.write(folder.resolve(mark), new byte[0]);
            FolderVersion.check(folder);
        }
        Files.createFile(folder.resolve("format-revision-" + (Versions.REVISION + 1)));
        assertThatThrownBy(() -> FolderVersion.check(folder)).hasMessageContaining("Nothing was changed");
    }

    @Test
    void aFolderThatWasLastWrittenBetweenTwoReleasesIsRefused(@TempDir Path folder) throws IOException {
        Files.createFile(folder.resolve("format-revision-10"));
        assertThatThrownBy(() -> FolderVersion.check(folder)).hasMessageContaining("revision 10, which no release had");
        Files.createFile(folder.resolve("format-revision-12"));
        FolderVersion.check(folder);
    }

    /** A build refuses only a mark that it does not know. */
    @Test
    void thisBuildLeavesNoMarkOfAnEarlierRevision() {
        assertThat(FolderVersion.REVISED).isEqualTo("format-revision-" + Versions.REVISION);
    }
}
