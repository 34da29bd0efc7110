package dev.tideline.columns.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BlockIndexTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT);
    private static final SegmentFormat INDEXED = new SegmentFormat.Blocks(List.of(0), 1);

    private final Random random = new Random(1);

    @Test
    void findsEveryBlockOfAValueAndFewOthersInEachSection() {
        for (long distinct : new long[] {1, 50, 20_000, Long.MAX_VALUE}) {
            long[] values =
                    random.longs(BlockIndex.SECTION_ROWS + 70_001, 0, distinct).toArray();
            EncodedSegment file = encode(values, INDEXED);
            SegmentReader reader = SegmentReader.of(file.bytes(), file.checksum());
            int strays = 0;
            for (int search = 0; search < 100; search++) {
                int row = search % 2 == 0 ? random.nextInt(values.length) : values.length - search;
                StripeReader.Matches found = reader.search(0, row, new long[] {RowHash.of(values[row])})
                        .orElseThrow();
                BitSet expected = new BitSet();
                for (int other = found.fromRow(); other < found.toRow(); other++) {
                    if (values[other] == values[row]) {
                        expected.set((other - found.fromRow()) / Chunk.BLOCK_ROWS);
                    }
                }
                strays += found.blocks().equals(expected) ? 0 : 1;
                expected.andNot(found.blocks());
                assertThat(expected.isEmpty()).isTrue();
            }
            assertThat(strays).isLessThan(10);
        }
    }

    @Test
    void takesUnderThreeBytesARowAndIsNoPartOfTheChecksum() {
        long[] values = random.longs(BlockIndex.SECTION_ROWS).toArray();
        EncodedSegment with = encode(values, INDEXED);
        EncodedSegment without = encode(values, SegmentFormat.UNINDEXED);
        assertThat(with.bytes().length - without.bytes().length).isBetween(values.length, values.length * 5 / 2);
        assertThat(with.checksum()).isEqualTo(without.checksum());
        assertThat(SegmentReader.of(without.bytes(), without.checksum()).search(0, 0, new long[1]))
                .isEmpty();
    }

    @Test
    void damageToAnyByteOfItIsNoticed() {
        EncodedSegment file =
                encode(LongStream.range(0, 9000).map(row -> row / 10).toArray(), INDEXED);
        for (int at = 0; at < file.bytes().length; at++) {
            byte[] damaged = file.bytes().clone();
            damaged[at] ^= 4;
            assertThat(SegmentReader.verify(damaged, file.checksum())).isFalse();
        }
    }

    private static EncodedSegment encode(long[] values, SegmentFormat format) {
        return SegmentWriter.encode(
                TYPES, format, List.of(new Batch(values.length, List.of(new LongVector(values, null, values.length)))));
    }
}
