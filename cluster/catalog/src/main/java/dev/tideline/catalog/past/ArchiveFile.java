package dev.tideline.catalog.past;

import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.SoughtVersion;
import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.wire.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the catalog's past: an image, and the entries after it, as {@link CheckedRecords}.
 *
 * @param version the image's
 * @param timeOfDayMicros when that was logged
 */
record ArchiveFile(long version, long timeOfDayMicros, long clockMillis) {
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})_(-?\\d{1,18})_(\\d{1,18})\\.past");
    private static final Codec<Piece> PIECES = Codec.stored(Piece.class);

    sealed interface Piece {}

    record ImagePart(
            @SuppressWarnings("ArrayRecordComponent") byte[] bytes, boolean isLast) implements Piece {}

    /** The tip is that of the last entry. The first such piece has none, and gives the image's. */
    record Entries(List<byte[]> each, Tip tip) implements Piece {}

    record Replayed(History history, boolean hasArrived) {}

    static Optional<ArchiveFile> named(String name) {
        return Optional.of(NAME.matcher(name))
                .filter(Matcher::matches)
                .map(fields -> new ArchiveFile(
                        Long.parseLong(fields.group(1)),
                        Long.parseLong(fields.group(2)),
                        Long.parseLong(fields.group(3))));
    }

    String name() {
        return version + "_" + timeOfDayMicros + "_" + clockMillis + ".past";
    }

    boolean beginsAfter(SoughtVersion point) {
        return point.isBefore(version, timeOfDayMicros);
    }

    static byte[] record(Piece piece) {
        return CheckedRecords.framed(PIECES.encode(piece));
    }

    static @Nullable Piece piece(byte[] body) {
        return body.length == 0 ? null : PIECES.decode(body);
    }

    /** The catalog at that point, or at the latest version if that comes first. Empty if the file ends too soon to tell. */
    static Optional<History> replay(InputStream in, SoughtVersion point, long latest) throws IOException {
        return replay(in, point, latest, (_, _) -> {})
                .filter(Replayed::hasArrived)
                .map(Replayed::history);
    }

    /** Likewise, but as far as the file goes. It shows each version with the next. */
    static Optional<Replayed> replay(
            InputStream in, SoughtVersion point, long latest, BiConsumer<History, History> onStep) throws IOException {
        List<byte[]> image = new ArrayList<>();
        for (boolean isWhole = false; !isWhole; ) {
            if (!(piece(CheckedRecords.next(in)) instanceof ImagePart part)) {
                return Optional.empty();
            }
            image.add(part.bytes());
            isWhole = part.isLast();
        }
        History history = History.decode(image);
        long last = Math.min(point.last(), latest);
        while (history.version() < last && piece(CheckedRecords.next(in)) instanceof Entries entries) {
            Cancellation.checkBeforeWaiting();
            for (byte[] bytes : entries.each()) {
                Entry entry = Entry.CODEC.decode(bytes);
                if (history.version() == last || point.isBefore(history.version() + 1, entry.timeOfDayMicros())) {
                    return Optional.of(new Replayed(history, true));
                }
                History next = history.apply(entry);
                onStep.accept(history, next);
                history = next;
            }
        }
        return Optional.of(new Replayed(history, history.version() >= last));
    }
}
