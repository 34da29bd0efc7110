package dev.tideline.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.state.CatalogState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that cannot mark its folder does not go on to store segments there. Here an old mark cannot be deleted. */
class FolderMarksTest {
    @TempDir
    Path folder;

    @Test
    void asItsOwn() throws IOException {
        Files.createDirectories(folder.resolve("of-node-elsewhere-1/stuck"));
        NodeFolder claimed = NodeFolder.claim(folder, "here", 1);

        assertThatThrownBy(claimed::markAsOwn).hasMessageContaining("Could not note which node");
    }

    @Test
    void asItsCatalogs() throws IOException {
        Files.createDirectories(folder.resolve("of-catalog-1/stuck"));

        assertThatThrownBy(() -> new Provenance(folder, false).check(CatalogState.EMPTY))
                .hasMessageContaining("Could not note which catalog");
    }
}
