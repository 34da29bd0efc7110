package dev.tideline.lake;

import dev.tideline.columns.wire.Versions;
import dev.tideline.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Keeps queries out of these folders and of any node's, by whatever links they are reached. */
record ForbiddenFolders(List<Path> folders) implements ObjectStore.PathCheck {
    @Override
    public void check(Path real) throws IOException {
        for (Path folder : folders) {
            if (Files.exists(folder) && real.startsWith(folder.toRealPath())) {
                throw refusal(real);
            }
        }
        for (Path above = real; above != null; above = above.getParent()) {
            if (Files.exists(above.resolve("format-" + Versions.DISK)) && Files.exists(above.resolve("lock"))) {
                throw refusal(real);
            }
        }
    }

    private static AccessDeniedException refusal(Path path) {
        return new AccessDeniedException(path.toString(), null, "no query may use the folder of a node or of backups");
    }
}
