package dev.tideline.columns.segment;

import static dev.tideline.columns.RandomRows.TYPES;
import static dev.tideline.columns.RandomRows.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.RandomRows;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.table.ColumnStatistics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTest {
    @Property(tries = 400)
    void rowsComeBackAndStatisticsAreTrue(@ForAll Random random) {
        int most = random.nextInt(50) == 0 ? 90_000 : random.nextBoolean() ? 2500 : 4;
        List<Batch> batches = Stream.generate(() -> RandomRows.batch(random, random.nextInt(most)))
                .limit(1 + random.nextInt(3))
                .toList();
        List<List<Object>> rows = rows(batches);
        SegmentFormat format = random.nextInt(4) == 0 ? SegmentFormat.UNCOMPRESSED : SegmentFormat.UNINDEXED;
        EncodedSegment segment = SegmentWriter.encode(TYPES, format, batches);

        assertThat(segment.rows()).isEqualTo(rows.size());
        assertThat(rows(SegmentReader.of(segment.bytes(), segment.checksum()).readAll())
                        .equals(rows))
                .isTrue();
        for (int column = 0; column < TYPES.size(); column++) {
            int index = column;
            assertDescribes(
                    segment.statistics().get(column),
                    rows.stream().map(row -> row.get(index)).toList());
        }
    }

    @Test
    void damageToAnyByteIsNoticed() {
        List<Batch> rows = List.of(RandomRows.batch(new Random(3), 40));
        assertAnyDamageIsNoticed(SegmentWriter.encode(TYPES, SegmentFormat.UNCOMPRESSED, rows));
        assertAnyDamageIsNoticed(SegmentWriter.encode(TYPES, rows));
    }

    private static void assertAnyDamageIsNoticed(EncodedSegment segment) {
        assertThat(SegmentReader.verify(segment.bytes(), segment.checksum())).isTrue();
        for (int at = 0; at < segment.bytes().length; at++) {
            for (int flip : new int[] {0x01, 0x80, 0xFF}) {
                byte[] damaged = segment.bytes().clone();
                damaged[at] ^= (byte) flip;
                assertRefused(damaged, segment.checksum());
            }
            assertRefused(Arrays.copyOf(segment.bytes(), at), segment.checksum());
        }
        assertRefused(Arrays.copyOf(segment.bytes(), segment.bytes().length + 1), segment.checksum());
    }

    @Test
    void aLargeFileIsCopiedAsItIsVerified(@TempDir Path folder) throws IOException {
        Random random = new Random(4);
        List<Batch> rows = IntStream.range(0, 6)
                .mapToObj(_ -> RandomRows.batch(random, 40_000))
                .toList();
        for (SegmentFormat format : List.of(SegmentFormat.UNCOMPRESSED, SegmentFormat.UNINDEXED)) {
            EncodedSegment segment = SegmentWriter.encode(TYPES, format, rows);
            byte[] bytes = segment.bytes();
            Path file = Files.write(folder.resolve("segment"), bytes);
            ByteArrayOutputStream copy = new ByteArrayOutputStream();

            assertThat(bytes.length).isGreaterThan(1 << 20);
            assertThat(SegmentReader.verify(file, segment.checksum(), copy::write))
                    .isTrue();
            assertThat(Arrays.mismatch(copy.toByteArray(), bytes)).isEqualTo(-1);
            for (int edge = 1 << 16; edge < bytes.length; edge += 1 << 16) {
                for (int at : List.of(edge - 1, edge, random.nextInt(bytes.length))) {
                    bytes[at] ^= 1;
                    assertThat(SegmentReader.verify(bytes, segment.checksum())).isFalse();
                    bytes[at] ^= 1;
                }
            }
        }
    }

    @Test
    void aFailureToCopyIsNotTakenForDamage(@TempDir Path folder) throws IOException {
        EncodedSegment segment = numbers(1, 2, 3);
        Path file = Files.write(folder.resolve("segment"), segment.bytes());

        assertThatThrownBy(() -> SegmentReader.verify(file, segment.checksum(), (_, _, _) -> {
                    throw new UncheckedIOException(new IOException("the store is full"));
                }))
                .hasRootCauseMessage("the store is full");
    }

    @Test
    void anotherSegmentCannotPassForIt() {
        assertRefused(numbers(1, 2, 3).bytes(), numbers(1, 3, 2).checksum());
    }

    @Test
    void damageOnDiskIsReportedAndARepairIsSeen(@TempDir Path folder) throws IOException {
        EncodedSegment segment = numbers(1, 2, 3);
        Path file = folder.resolve("segment");
        ChunkCache cache = new ChunkCache(1 << 20);
        AtomicInteger reports = new AtomicInteger();
        assertThatThrownBy(() -> SegmentReader.open(file, segment.checksum(), cache, reports::incrementAndGet))
                .isInstanceOf(SegmentUnavailableException.class);

        byte[] damaged = segment.bytes().clone();
        damaged[damaged.length - 1]++;
        Files.write(file, damaged);
        SegmentReader reader = SegmentReader.open(file, segment.checksum(), cache, reports::incrementAndGet);
        assertThatThrownBy(() -> reader.chunk(0, 0)).isInstanceOf(SegmentUnavailableException.class);
        assertThat(reports).hasValue(2);

        Files.write(file, segment.bytes());
        assertThat(reader.chunk(0, 0)).isNotNull();
        assertThat(SegmentReader.verify(file, segment.checksum())).isTrue();

        Files.write(file, damaged);
        assertThat(SegmentReader.verify(file, segment.checksum()))
                .as("a cached chunk hides nothing")
                .isFalse();
    }

    @Test
    void regularValuesTakeFewBits() {
        List<Type> types = List.of(Type.TIMESTAMP, Type.DOUBLE, Type.TEXT, Type.decimal(38, 0));
        List<List<Object>> rows = IntStream.range(0, 50_000)
                .mapToObj(row -> List.<Object>of(
                        1_767_225_600_000_000L + row * 1_000_000L,
                        -(row % 1000 / 100.0),
                        "carrier-" + row % 4,
                        BigInteger.valueOf(row % 4 - 2)))
                .toList();
        int bitsPerRow = 10 + 10 + 2 + 2;
        assertThat(SegmentWriter.encode(types, List.of(Batch.ofRows(types, rows)))
                        .bytes()
                        .length)
                .isLessThan(rows.size() * (bitsPerRow + 1) / Byte.SIZE);
    }

    @Test
    void aFileOfAnotherVersionIsRefusedByName() {
        EncodedSegment segment = numbers(1, 2, 3);
        segment.bytes()[7] = 99;
        assertThatThrownBy(() -> SegmentReader.of(segment.bytes(), segment.checksum()))
                .isInstanceOf(SegmentUnavailableException.class)
                .hasMessageContaining("segment format 99");
    }

    @Test
    void anIntactFileOfALaterBuildIsRefusedButIsNotDamage(@TempDir Path folder) throws IOException {
        byte[] own = numbers(1, 2, 3).bytes();
        int length = (int) LittleEndian.getLong(own, Long.BYTES);
        byte[] laterVersion = own.clone();
        laterVersion[7]++;
        byte[] longerDirectory = Arrays.copyOf(own, own.length + 1);
        System.arraycopy(own, length, longerDirectory, length + 1, own.length - length);
        LittleEndian.putLong(longerDirectory, Long.BYTES, length + 1);
        for (byte[] later : List.of(laterVersion, longerDirectory)) {
            SegmentDirectory.seal(later);
            long checksum = numbers(1, 2, 3).checksum();
            Path file = Files.write(folder.resolve("segment"), later);
            AtomicInteger reports = new AtomicInteger();
            assertThatThrownBy(() -> SegmentReader.open(file, checksum, new ChunkCache(0), reports::incrementAndGet))
                    .isInstanceOf(SegmentUnavailableException.class);
            assertThat(reports).hasValue(0);
            assertThatThrownBy(() -> SegmentReader.verify(file, checksum)).isInstanceOf(NotReadException.class);
        }
    }

    /** Files of this version are on disks. A change to their bytes needs a new version, and a reader for both. */
    @Test
    void theFormatIsFrozen() {
        List<List<Object>> rows = IntStream.range(0, 70_000)
                .mapToObj(row -> Arrays.<Object>asList(
                        row * 10L,
                        row % 7 == 0 ? null : row < 65_536 ? row / 10.0 : row / -3.0,
                        "text " + (row < 65_536 ? row % 5 : row),
                        BigInteger.valueOf(row).pow(5)))
                .toList();
        List<Batch> batches = List.of(Batch.ofRows(TYPES, rows));
        EncodedSegment first = SegmentWriter.encode(TYPES, SegmentFormat.UNCOMPRESSED, batches);
        assertThat(first.checksum()).isEqualTo(7084269563702403529L);
        assertThat(rows(SegmentReader.of(first.bytes(), first.checksum()).readAll())
                        .equals(rows))
                .isTrue();
        assertThat(SegmentWriter.encode(TYPES, batches).checksum()).isEqualTo(700876126676028029L);
    }

    static EncodedSegment numbers(long... values) {
        List<Type> types = List.of(Type.BIGINT);
        return SegmentWriter.encode(
                types,
                List.of(Batch.ofRows(
                        types, LongStream.of(values).mapToObj(List::of).toList())));
    }

    private static void assertRefused(byte[] bytes, long checksum) {
        assertThat(SegmentReader.verify(bytes, checksum)).isFalse();
        assertThatThrownBy(() -> SegmentReader.of(bytes, checksum).readAll())
                .isInstanceOf(SegmentUnavailableException.class);
    }

    private static void assertDescribes(ColumnStatistics statistics, List<Object> column) {
        List<Object> values =
                column.stream().filter(Objects::nonNull).sorted(Values::compare).toList();
        assertThat(statistics.rows()).isEqualTo(column.size());
        assertThat(statistics.nulls()).isEqualTo(column.size() - values.size());
        if (statistics.hasBounds()) {
            assertThat(Values.compare(statistics.minimum(), values.getFirst())).isZero();
            assertThat(Values.compare(statistics.maximum(), values.getLast())).isZero();
        } else {
            assertThat(values.isEmpty()
                            || values.stream().anyMatch(value -> value instanceof String text && text.length() > 64))
                    .isTrue();
        }
        long distinct = values.stream().distinct().count();
        if (distinct > 100) {
            assertThat(statistics.distinctHint()).isCloseTo(distinct, withinPercentage(25));
        }
    }
}
