package dev.tideline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFileTest {
    /** As when the process is out of files. The scrub would otherwise take all the entries to be lost. */
    @Test
    void aFolderThatCannotBeListedIsNotTakenForAnEmptyOne(@TempDir Path directory) throws IOException {
        Path unlistable = Files.createFile(directory.resolve("current"));
        assertThatIOException().isThrownBy(() -> LogFile.in(unlistable));
        assertThat(LogFile.in(directory.resolve("missing"))).isEmpty();
    }
}
