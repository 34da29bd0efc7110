package dev.tideline.server.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyOptionsTest {
    private static final ColumnMapping NOTES = ColumnMapping.of(
            "t", List.of(new Column("id", Type.INTEGER, true), new Column("note", Type.TEXT, true)), List.of());

    @Test
    void forceNullTakesQuotedFieldsOfItsColumnsForNull() throws IOException {
        assertThat(copy("(FORMAT csv, FORCE_NULL (id))", "\"\",\"\"\n")).containsExactly("[null, ]");
        assertThat(copy("CSV NULL 'NA' FORCE NULL id, note", "\"NA\",\"NA\"\n")).containsExactly("[null, null]");
        assertFails("22P02", () -> copy("CSV", "\"\",a\n"));
        assertFails("42P10", () -> copy("(FORMAT csv, FORCE_NULL (other))", ""));
        assertFails("0A000", () -> copy("(FORCE_NULL (id))", ""));
    }

    @Test
    void headerMatchChecksTheNames() throws IOException {
        assertThat(copy("(FORMAT csv, HEADER MATCH)", "id,note\n1,a\"b, c\"d\n"))
                .containsExactly("[1, ab, cd]");
        for (String data : List.of("note,id\n", "id\n", "ID,note\n", "")) {
            assertFails("22P04", () -> copy("(FORMAT csv, HEADER MATCH)", data));
        }
        assertFails("0A000", () -> Statements.parse("COPY t TO STDOUT (HEADER MATCH)"));
    }

    @Test
    void anEncodingIsObeyedBothWays() throws IOException {
        assertThat(copy("(ENCODING 'WIN1252')", "1\tKöln \u0080\n")).containsExactly("[1, Köln €]");
        assertFails("22021", () -> copy("(ENCODING 'WIN1252')", "1\t\u0081\n"));
        assertFails("22023", () -> copy("(ENCODING 'morse')", ""));
        assertFails("0A000", () -> copy("(ENCODING 'UTF-16')", ""));
        RecordWriter latin = new RecordWriter(format("ENCODING 'LATIN1'"));
        assertThat(latin.line(new byte[][] {"Köln".getBytes(UTF_8)})).isEqualTo("Köln\n".getBytes(ISO_8859_1));
        assertFails("22P05", () -> latin.line(new byte[][] {"€".getBytes(UTF_8)}));
    }

    @ParameterizedTest
    @CsvSource({
        "EUC_JP, a1c1a1dd8fa2c3, ～－￤",
        "Shift_JIS, 8160817c8740, ～－①",
        "GBK, a892, ⊕",
        "GB18030, a6d984318236a8bc8135f437, \ue78d\ufe10\ue7c7\u1e3f",
        "BIG5, f9daa451a4caa1c4a2aca2ad, 恒十卅＿╱╲",
        "windows-950, a145c6a5a4a2cc40, •ぁ丐坨"
    })
    void charactersAreThoseOfPostgres(String encoding, String hex, String text) throws IOException {
        String options = "ENCODING '" + encoding + "'";
        String data = new String(HexFormat.of().parseHex(hex), ISO_8859_1) + "\n";
        assertThat(copy(options, "1\t" + data)).containsExactly("[1, " + text + "]");
        assertThat(new RecordWriter(format(options)).line(new byte[][] {text.getBytes(UTF_8)}))
                .isEqualTo(data.getBytes(ISO_8859_1));
    }

    @Test
    void noCharacterIsWrittenAsAnother() {
        RecordWriter writer = new RecordWriter(format("ENCODING 'EUC_JP'"));
        assertFails("22P05", () -> writer.line(new byte[][] {"¥N".getBytes(UTF_8)}));
    }

    @Test
    void shiftJisHasTheStandInsOfPostgresAndEscapesThem() {
        RecordWriter csv = new RecordWriter(format("(FORMAT csv, DELIMITER '~', ENCODING 'SJIS')"));
        assertThat(csv.line(new byte[][] {"¥‾".getBytes(UTF_8), null})).isEqualTo("\"\\~\"~\n".getBytes(UTF_8));
        for (String encoding : List.of("SJIS", "Shift_JIS")) {
            RecordWriter writer = new RecordWriter(format("ENCODING '" + encoding + "'"));
            assertThat(writer.line(new byte[][] {"¥N〜‖−¢£¬‾".getBytes(UTF_8)}))
                    .isEqualTo(HexFormat.of().parseHex("5c5c4e81608161817c8191819281ca7e0a"));
        }
    }

    @Test
    void theOlderFormsOfUnsupportedOptionsAreNoSyntaxErrors() {
        for (String option :
                List.of("FORCE QUOTE *", "FORCE QUOTE id, note", "FORCE NOT NULL id, note", "FORCE NULL *")) {
            assertFails("0A000", () -> Statements.parse("COPY t TO STDOUT CSV " + option));
        }
    }

    @Test
    void aDateInAnotherStyleIsUnsupportedRatherThanInvalid() {
        for (String date : List.of("04.03.2026", "3/4/26", "2026/03/04", "20260304", "4 Mar 2026", "March 4, 2026")) {
            assertFails("0A000", () -> ValueText.parse(Type.DATE, date));
        }
        assertFails("22007", () -> ValueText.parse(Type.DATE, "soon"));
    }

    /** Each character of the data stands for one byte. */
    private static List<String> copy(String options, String data) throws IOException {
        List<String> rows = new ArrayList<>();
        CopyMemory.Grant grant = new CopyMemory(1 << 30, SpillSpace.NONE).grantFor(0, () -> {});
        new PacedRecords(
                        new ByteArrayInputStream(data.getBytes(ISO_8859_1)),
                        format(options),
                        NOTES,
                        "COPY t",
                        Zone.UTC,
                        grant,
                        batch -> IntStream.range(0, batch.size())
                                .forEach(row -> rows.add(batch.row(row).toString())))
                .readAll();
        return rows;
    }

    private static Statement.CopyFormat format(String options) {
        return ((Statement.CopyFrom) Statements.parse("COPY t FROM STDIN " + options)).format();
    }

    private static void assertFails(String state, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.state().code()).isEqualTo(state));
    }

    @Test
    void theCodesOfBig5ThatPostgresCannotReadAreRefused() {
        for (String hex : List.of("a15a", "a1fe", "a240", "a2cc", "a2ce")) {
            String data = new String(HexFormat.of().parseHex(hex), ISO_8859_1);
            assertFails("22021", () -> copy("ENCODING 'BIG5'", "1\t" + data + "\n"));
        }
    }
}
