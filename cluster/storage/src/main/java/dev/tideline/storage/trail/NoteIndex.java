package dev.tideline.storage.trail;

import dev.tideline.catalog.state.Upload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Says which stretches of one file of notes speak of which uploads, so that a search need not read weeks of them. Thread-safe. */
final class NoteIndex {
    private static final int STRETCH_BYTES = 32 << 10;

    /** Whole records, and bounds on the uploads that made their successors. */
    record Stretch(long from, long to, long lowestUpload, long highestUpload) {}

    private final Path file;

    /** Guarded by this. */
    private final List<Stretch> stretches = new ArrayList<>();

    NoteIndex(Path file) {
        this.file = file;
    }

    /** First reads whatever has been added to the file since the last call. */
    synchronized List<Stretch> stretchesOf(LaterUploads uploads) throws IOException {
        NoteFiles.read(file, indexedBytes(), Files.size(file), this::add);
        return stretches.stream()
                .filter(stretch -> uploads.anyIn(stretch.lowestUpload(), stretch.highestUpload()))
                .toList();
    }

    private long indexedBytes() {
        return stretches.isEmpty() ? 0 : stretches.getLast().to();
    }

    private void add(TableNotes some, long end) {
        LongSummaryStatistics uploads = some.notes().stream()
                .flatMap(note -> note.successors().stream())
                .mapToLong(successor -> Upload.of(successor.id()))
                .summaryStatistics();
        long from = indexedBytes();
        if (!stretches.isEmpty() && from - stretches.getLast().from() < STRETCH_BYTES) {
            Stretch unfilled = stretches.removeLast();
            from = unfilled.from();
            uploads.accept(unfilled.lowestUpload());
            uploads.accept(unfilled.highestUpload());
        }
        stretches.add(new Stretch(from, end, uploads.getMin(), uploads.getMax()));
    }
}
