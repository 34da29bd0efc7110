package dev.tideline.columns.segment;

import static dev.tideline.columns.RandomRows.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Files like this one are on disks, so it must never be written again. It has every form that format 2 has. */
class SavedFileTest {
    private static final Path FILE = Path.of("src/test/resources/format-2.segment");
    private static final List<Type> TYPES =
            List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.DOUBLE, Type.decimal(38, 0), Type.TEXT, Type.TEXT);

    private static final List<List<Object>> ROWS = IntStream.range(0, 9000)
            .mapToObj(row -> Arrays.<Object>asList(
                    row * 1000L + row % 3,
                    row % 200 == 0 ? RowHash.mix(row) : RowHash.mix(row) & 7,
                    row < 2048 || row % 100 == 0 ? null : (Object) (RowHash.mix(row) & 15),
                    row % 500 == 0 ? Math.PI * row : row % 40 / 10.0,
                    row % 2 == 0 ? null : BigInteger.valueOf(row % 5).shiftLeft(64),
                    "parcel " + row,
                    "carrier " + row % 7))
            .toList();

    @Test
    void aFileOfFormatTwoStillGivesItsRowsAndItsChecksumCanBeMadeAgain() throws IOException {
        byte[] bytes = Files.readAllBytes(FILE);
        long checksum =
                SegmentWriter.encode(TYPES, List.of(Batch.ofRows(TYPES, ROWS))).checksum();
        assertThat(SegmentReader.verify(bytes, checksum)).isTrue();
        SegmentReader reader = SegmentReader.of(bytes, checksum);
        assertThat(rows(reader.readAll()).equals(ROWS)).isTrue();
        assertThat(reader.search(0, 0, new long[] {RowHash.of(3_000_000)}).orElseThrow().blocks().stream())
                .containsExactly(2);
    }
}
