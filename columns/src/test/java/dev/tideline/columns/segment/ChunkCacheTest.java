package dev.tideline.columns.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.Selection;
import dev.tideline.columns.chunk.Slice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkCacheTest {
    private static final int SEGMENTS = 100;

    private final long[] checksums = new long[SEGMENTS];

    @TempDir
    private Path folder;

    @BeforeEach
    void writeSegments() throws IOException {
        for (int number = 0; number < SEGMENTS; number++) {
            EncodedSegment segment =
                    SegmentTest.numbers(LongStream.concat(LongStream.of(number), new Random(number).longs(2000))
                            .toArray());
            Files.write(folder.resolve("" + number), segment.bytes());
            checksums[number] = segment.checksum();
        }
    }

    @Test
    void aHitDoesNotTouchTheDisk() throws IOException {
        ChunkCache cache = new ChunkCache(1 << 20);
        Chunk first = chunk(cache, 7);
        Files.delete(folder.resolve("7"));
        assertThat(chunk(cache, 7)).isSameAs(first);
    }

    @Test
    void staysRightAndWithinItsLimitUnderManyThreads() {
        for (long limit : new long[] {0, 10_000, 200_000}) {
            ChunkCache cache = new ChunkCache(limit);
            new Random(1).ints(3000, 0, SEGMENTS).parallel().forEach(number -> {
                Selection selection = new Selection();
                selection.selectFirst(1);
                Slice slice = new Slice(selection);
                slice.next();
                assertThat(chunk(cache, number).read(slice).get(0)).isEqualTo((long) number);
                assertThat(cache.usedBytes()).isBetween(0L, limit);
            });
        }
    }

    @Test
    void aRepeatedScanSlightlyTooLargeStillMostlyHits() {
        ChunkCache roomy = new ChunkCache(Long.MAX_VALUE);
        IntStream.range(0, SEGMENTS).forEach(number -> chunk(roomy, number));
        ChunkCache cache = new ChunkCache(roomy.usedBytes() * 9 / 10);
        Chunk[] previous = new Chunk[SEGMENTS];
        int hits = 0;
        for (int read = 0; read < 21 * SEGMENTS; read++) {
            Chunk chunk = chunk(cache, read % SEGMENTS);
            hits += chunk == previous[read % SEGMENTS] ? 1 : 0;
            previous[read % SEGMENTS] = chunk;
        }
        assertThat(hits).isBetween(10 * SEGMENTS, 18 * SEGMENTS);
    }

    private Chunk chunk(ChunkCache cache, int number) {
        return SegmentReader.open(folder.resolve("" + number), checksums[number], cache, () -> {})
                .chunk(0, 0);
    }
}
