package dev.tideline.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class RecordsTest {
    private static final CopyFormat TEXT = new CopyFormat(false, false, '\t', "\\N", '"', '"');
    private static final CopyFormat CSV = new CopyFormat(true, false, ',', "", '"', '"');
    private static final CopyFormat ODD_CSV = new CopyFormat(true, false, ';', "N", '\'', '\\');

    @Provide
    Arbitrary<List<List<String>>> awkwardRecords() {
        Arbitrary<String> field = Arbitraries.strings()
                .withChars("\\.N,;\"'\t\n\r\b x7é")
                .ofMaxLength(4)
                .injectNull(0.1);
        return field.list().ofMinSize(1).ofMaxSize(3).list().ofMaxSize(5);
    }

    @Property
    void whatIsWrittenIsReadBack(@ForAll("awkwardRecords") List<List<String>> records) throws IOException {
        for (CopyFormat format : List.of(TEXT, CSV, ODD_CSV)) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            for (List<String> record : records) {
                bytes.writeBytes(new RecordWriter(format)
                        .line(record.stream()
                                .map(field -> field == null ? null : field.getBytes(UTF_8))
                                .toArray(byte[][]::new)));
            }
            assertThat(read(bytes.toString(UTF_8), format)).isEqualTo(records);
            // As another program writes them: with no quotes for an end marker's sake, and no last line end.
            String unended = bytes.toString(UTF_8) + (format.csv() ? "\\." : "\\\\.");
            assertThat(read(unended, format)).hasSize(records.size() + 1).last().isEqualTo(List.of("\\."));
        }
    }

    @Test
    void textHasOctalAndHexadecimalEscapes() throws IOException {
        assertThat(read("\\101\\x42\\x\\q\\1010\t\\\\N\t\\N\n\\.\n", TEXT))
                .containsExactly(Arrays.asList("ABxqA0", "\\N", null));
    }

    @Test
    void csvTellsAnEmptyStringFromNullAndTakesAnyLineEnd() throws IOException {
        assertThat(read(",\"\"\r\na\"b,\"c,d", CSV)).containsExactly(Arrays.asList(null, ""), List.of("ab,c", "d"));
    }

    @Test
    void dataIsNeverDroppedSilently() {
        assertThatThrownBy(() -> read("a\n\\.\nb\n", CSV)).isInstanceOf(SqlException.class);
        assertThatThrownBy(() -> read("a,\"b\nc,d\n", CSV)).isInstanceOf(SqlException.class);
    }

    @Test
    void theEndMarkerNeedsALineOfItsOwnWithAnEnd() throws IOException {
        assertThat(read("a\n\\.", CSV)).containsExactly(List.of("a"), List.of("\\."));
        for (String end : List.of("\n", "\r\n", "\r")) {
            for (CopyFormat format : List.of(TEXT, CSV)) {
                assertThat(read("a" + end + "\\." + end, format)).containsExactly(List.of("a"));
            }
        }
        for (String stray : List.of("a\n\\.", "x\\.\n", "\\.x\n", "\\.\tb\n", "\t\\.\n")) {
            assertThatThrownBy(() -> read(stray, TEXT)).hasMessageContaining("end marker");
        }
    }

    @Test
    void allLinesEndAsTheFirstDoes() throws IOException {
        for (CopyFormat format : List.of(TEXT, CSV)) {
            for (String alike : List.of("a\nb\n", "a\r\nb\r\n", "a\rb\r", "a\r\nb")) {
                assertThat(read(alike, format)).containsExactly(List.of("a"), List.of("b"));
            }
            for (String mixed : List.of("a\nb\rc\n", "a\rb\n", "a\r\r\nb\r\r\n", "a\r\nb\nc\r\n", "a\nb\r\n")) {
                assertThatThrownBy(() -> read(mixed, format)).hasMessageContaining("line break");
            }
        }
        assertThat(read("a\n\"b\r\nc\r\"\n", CSV)).containsExactly(List.of("a"), List.of("b\r\nc\r"));
    }

    private static List<List<String>> read(String text, CopyFormat format) throws IOException {
        // Two bytes at a time, so that buffers end in the middle of everything.
        InputStream trickle = new ByteArrayInputStream(text.getBytes(UTF_8)) {
            @Override
            public int read(byte[] target, int offset, int length) {
                return super.read(target, offset, Math.min(length, 2));
            }
        };
        RecordReader reader = new RecordReader(trickle, format, RecordReader.Dialect.COPY);
        List<List<String>> records = new ArrayList<>();
        while (reader.next()) {
            records.add(IntStream.range(0, reader.fields())
                    .mapToObj(i -> reader.isNull(i) ? null : reader.text(i))
                    .toList());
        }
        return records;
    }
}
