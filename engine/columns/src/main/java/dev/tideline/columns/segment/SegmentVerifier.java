package dev.tideline.columns.segment;

import dev.tideline.columns.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks every byte of a segment's file, from start to end, without decoding it. */
final class SegmentVerifier {
    private SegmentVerifier() {}

    static boolean isSound(byte[] bytes, long checksum) {
        try {
            verify(new StreamedContent(new ByteArrayInputStream(bytes), bytes.length, ByteSink.NONE), checksum);
            return true;
        } catch (IOException | MalformedException _) {
            return false;
        }
    }

    static boolean isSound(Path file, long checksum, ByteSink copy, ReadGuard guard, DiskQueue queue)
            throws NotReadException {
        try (GuardedStream source = GuardedStream.open(file, guard, queue, QueryReads.currentOrUpkeep())) {
            verify(new StreamedContent(source, source.length(), copy), checksum);
            return true;
        } catch (NotReadException blameless) {
            throw blameless;
        } catch (IOException _) {
            return false;
        } catch (MalformedException _) {
            return false;
        }
    }

    private static void verify(StreamedContent content, long checksum) throws IOException {
        SegmentDirectory directory = SegmentDirectory.read(content, checksum);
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
            verify(content, extent, directory.inBlocks());
            at = extent.end();
        }
        long end = content.length();
        if (end - at != directory.padding()) {
            throw new IOException("no checksum covers some of it");
        }
        content.pass(at, end - at, (bytes, from, length) -> {
            for (int index = from; index < from + length; index++) {
                if (bytes[index] != 0) {
                    throw new MalformedException("its padding is not zero");
                }
            }
        });
    }

    private static void verify(StreamedContent content, Extent extent, boolean inBlocks) throws IOException {
        if (!inBlocks) {
            extent.read(content);
            content.pass(extent.offset(), extent.length(), ByteSink.NONE);
            return;
        }
        extent.readHead(content)
                .verifyAll((part, crc) -> content.pass(extent.offset() + part.offset(), part.length(), crc::update));
    }
}
