package dev.tideline.columns.segment;

import dev.tideline.columns.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Checks every byte of a segment's file, from start to end, without decoding it. */
final class SegmentVerifier {
    private static final int PADDING_READ_BYTES = 1 << 20;

    private SegmentVerifier() {}

    /** Null if there is none. */
    static @Nullable Exception findFlaw(Content content, long checksum, LongConsumer afterRead) {
        try {
            verify(content, SegmentDirectory.read(content, checksum), afterRead);
            return null;
        } catch (IOException | MalformedException flaw) {
            return flaw;
        }
    }

    private static void verify(Content content, SegmentDirectory directory, LongConsumer afterRead) throws IOException {
        List<Extent> extents = new ArrayList<>();
        for (int column = 0; column < directory.columns(); column++) {
            extents.addAll(directory.pages().read(content, column).chunks());
        }
        directory.sections().forEach(section -> extents.add(section.extent()));
        extents.sort(Comparator.comparingLong(Extent::offset));
        long at = directory.firstChunk();
        for (Extent extent : extents) {
            if (extent.offset() != at) {
                throw new IOException("no checksum covers some of it");
            }
            if (directory.inBlocks()) {
                extent.readWhole(content);
            } else {
                extent.read(content);
            }
            afterRead.accept(extent.length());
            at = extent.end();
        }
        long end = content.length();
        if (end - at != directory.padding()) {
            throw new IOException("no checksum covers some of it");
        }
        for (; at < end; at += PADDING_READ_BYTES) {
            for (byte padding : content.read(at, Math.min(end - at, PADDING_READ_BYTES))) {
                if (padding != 0) {
                    throw new IOException("its padding is not zero");
                }
            }
        }
    }
}
