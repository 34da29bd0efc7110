package dev.tideline.files.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CheckedPagesTest {
    private static final int HUGE = 1 << 22;

    /** Each page is a list of variable-length numbers. */
    static Stream<Arguments> falseCounts() {
        return Stream.of(
                arguments(Encoding.DELTA_BINARY_PACKED, 1, List.of(128, 4, HUGE, 14)),
                arguments(Encoding.DELTA_BINARY_PACKED, HUGE, List.of(128, 4, HUGE, 14)),
                arguments(Encoding.DELTA_BINARY_PACKED, 2, List.of(HUGE, 1, 2, 14)),
                arguments(Encoding.DELTA_LENGTH_BYTE_ARRAY, 1, List.of(128, 4, HUGE, 0)),
                arguments(Encoding.DELTA_BYTE_ARRAY, 1, List.of(128, 4, 1, 0, 128, 4, HUGE, 0)),
                arguments(Encoding.DELTA_BYTE_ARRAY, 1, List.of(128, 4, 1, 16 * HUGE, 128, 4, 1, 0)),
                arguments(Encoding.RLE, 1, List.of(4, 0, 0, 0, HUGE + 1)));
    }

    @ParameterizedTest
    @MethodSource("falseCounts")
    void aFalseCountIsRefusedBeforeItsMemoryIsTaken(Encoding encoding, int values, List<Integer> page) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        Throwable refusal = catchThrowable(() -> firstRow(encoding, values, page));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20 << 20);
        assertThat(refusal).hasMessageContaining("claims more than it could hold");
    }

    @Test
    void aTrueCountIsRead() throws IOException {
        assertThat(firstRow(Encoding.DELTA_BINARY_PACKED, 1, List.of(128, 4, 1, 14))
                        .integer(0))
                .isEqualTo(7);
    }

    private static ColumnValues firstRow(Encoding encoding, int values, List<Integer> numbers) throws IOException {
        var page = new ByteArrayOutputStream();
        for (int number : numbers) {
            BytesUtils.writeUnsignedVarInt(number, page);
        }
        var file = new ByteArrayOutputStream();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, page.size(), page.size())
                        .setData_page_header(new DataPageHeader(values, encoding, Encoding.RLE, Encoding.RLE)),
                file);
        page.writeTo(file);
        ByteRanges content = new ByteRanges() {
            @Override
            public long size() {
                return file.size();
            }

            @Override
            public InputStream open(long start, long end) {
                return new ByteArrayInputStream(file.toByteArray());
            }
        };
        Type type = Map.of(Encoding.RLE, Type.BOOLEAN, Encoding.DELTA_BINARY_PACKED, Type.INT64)
                .getOrDefault(encoding, Type.BYTE_ARRAY);
        var chunk = new ColumnMetaData(
                type,
                List.of(encoding),
                List.of("x"),
                CompressionCodec.UNCOMPRESSED,
                values,
                file.size(),
                file.size(),
                0);
        SchemaElement schema = new SchemaElement("x").setType(type).setRepetition_type(FieldRepetitionType.REQUIRED);
        var column = new ColumnValues(schema, 0, 0, new ChunkPages(content, chunk), "");
        column.advance(1);
        return column;
    }
}
