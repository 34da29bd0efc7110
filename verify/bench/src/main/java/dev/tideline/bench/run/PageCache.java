package dev.tideline.bench.run;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Makes Linux forget some files' contents, which needs no privileges and leaves other programs' files cached. */
public final class PageCache {
    private PageCache() {}

    /** Pages that were never synced stay. */
    public static void evict(Path folder) {
        for (Path path : filesIn(folder)) {
            CachedFile.open(path).ifPresent(file -> {
                try (file) {
                    file.evict(0, 0);
                }
            });
        }
    }

    /** Files may come and go meanwhile. */
    public static List<Path> filesIn(Path folder) {
        return Stream.ofNullable(folder.toFile().listFiles())
                .flatMap(Stream::of)
                .map(File::toPath)
                .flatMap(entry -> entry.toFile().isDirectory() ? filesIn(entry).stream() : Stream.of(entry))
                .toList();
    }
}
