package dev.tideline.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.files.parquet.ByteRanges;
import dev.tideline.files.parquet.ColumnDecoder;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.files.parquet.ParquetFile.Field;
import dev.tideline.files.parquet.ParquetStatistics;
import dev.tideline.files.parquet.ParquetTypes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import java.util.zip.ZipInputStream;
import org.apache.parquet.format.RowGroup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the decoder of foreign tables against that of {@code load}, which {@link ParquetFilesTest} holds against pyarrow's. */
class ColumnDecoderTest {
    @TempDir
    Path folder;

    @Test
    void bothGiveTheSameValuesAndTheFootersBoundsHoldThem() throws IOException {
        int direct = 0;
        try (var zip = new ZipInputStream(getClass().getResourceAsStream("/parquet-of-other-writers.zip"))) {
            while (zip.getNextEntry() != null) {
                try (FileChannel channel =
                        FileChannel.open(Files.write(folder.resolve("other.parquet"), zip.readAllBytes()))) {
                    ParquetFile file = new ParquetFile(ByteRanges.of(channel));
                    for (RowGroup group : file.rowGroups().stream()
                            .filter(each -> each.getNum_rows() > 0)
                            .toList()) {
                        for (Field field : file.fields()) {
                            direct += compare(file, group, field) ? 1 : 0;
                        }
                    }
                }
            }
        }
        assertThat(direct).isGreaterThan(200);
    }

    @Test
    void anIndexPastADictionaryOfThreeTextsIsRefusedAsItIsRead() throws IOException {
        byte[] bytes = Base64.getMimeDecoder().decode("""
                UEFSMRUEFR4VHkwVBhUAEgAAAQAAAGEBAAAAYgEAAABjFQAVGhUaLBV4FRAVBhUGHAAAAAIAAAB4AQIoACgBKAIVBBksNQAY
                BnNjaGVtYRUCABUMJQIYAXMlAEwcAAAAFngZHBkcJgAcFQwZNQAGEBkYAXMVABZ4FnoWeiZCJggpLBUEFQAVAgAVABUQFQIA
                PBZ4GQYZJgB4AAAAFnoWeCYIFnoAKCBwYXJxdWV0LWNwcC1hcnJvdyB2ZXJzaW9uIDI1LjAuMBkcHAAAAIwAAABQQVIx
                """);
        int lastIndex = 64;
        bytes[lastIndex] = 3;
        try (FileChannel channel = FileChannel.open(Files.write(folder.resolve("bad.parquet"), bytes))) {
            ParquetFile file = new ParquetFile(ByteRanges.of(channel));
            Field field = file.fields().getFirst();
            Column column = new Column(field.name(), ParquetTypes.of(field), true);
            ColumnDecoder decoder = ColumnDecoder.of(file, file.rowGroups().getFirst(), field, column);
            assertThatThrownBy(() -> decoder.next(60)).hasMessageContaining("dictionary");
        }
    }

    /** Returns whether the two decoders differ in kind. */
    private static boolean compare(ParquetFile file, RowGroup group, Field field) throws IOException {
        Column column = new Column(field.name(), ParquetTypes.of(field), true);
        ColumnDecoder chosen = ColumnDecoder.of(file, group, field, column);
        ColumnDecoder plain = ColumnDecoder.converting(file, group, field, column);
        ColumnStatistics known = ParquetStatistics.of(file, group, field, column.type());
        Random random = new Random(field.chunk());
        for (long left = group.getNum_rows(); left > 0; ) {
            int rows = (int) Math.min(left, 1 + random.nextInt(700));
            Vector actual = chosen.next(rows);
            Vector expected = plain.next(rows);
            for (int row = 0; row < rows; row++) {
                Object value = expected.get(row);
                assertThat(actual.get(row)).isEqualTo(value);
                assertThat(
                                value == null
                                        ? known.nulls() > 0
                                        : known.hasValues()
                                                && (!known.hasBounds()
                                                        || (Values.compare(known.minimum(), value) <= 0
                                                                && Values.compare(value, known.maximum()) <= 0)))
                        .as("%s within %s", value, known)
                        .isTrue();
            }
            left -= rows;
        }
        return chosen.getClass() != plain.getClass();
    }
}
