package dev.tideline.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is read by the same rules wherever a file has it. */
class FieldValuesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "timestamp, 2026-10-25 02:30+02:00, --time-zone=UTC",
        "timestamptz, 2026-01-01 12:00 GMT+2, --time-zone=UTC",
        "timestamptz, 2026-01-01 12:00 CST, --time-zone=Asia/Shanghai",
        "date, 2026-01-01 00:30+02, --time-zone=America/Chicago",
        "date, 02/01/2026, --date-format=DD/MM/YYYY"
    })
    void timesInAnArraysTextAreThoseOfAJsonArray(String type, String time, String option) throws IOException {
        TestTable table = TestTable.of("x " + type + "[]");
        List<String> expected = table.rows(file("{\"x\": [\"%s\", null]} {\"x\": []}".formatted(time)), option);

        assertThat(table.rows(file("x\n\"{%s,NULL}\"\n{}\n".formatted(time)), option))
                .isEqualTo(expected);
        assertThat(table.rows(file("{\"x\": \"{%s,NULL}\"} {\"x\": \"{}\"}".formatted(time)), option))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"9007199254740992.0", "-9007199254740994.0", "1234567890123456800.0"})
    void aFloatThatMayHaveLostDigitsIsNoInteger(String number) throws IOException {
        TestTable table = TestTable.of("x bigint");
        for (Path file : List.of(file("x\n" + number), file("{\"x\": " + number + "}"))) {
            assertThatThrownBy(() -> table.rows(file)).hasMessageContaining("exact integer");
        }
        assertThat(table.rows(file("x\n-9007199254740991.0\n9007199254740994\n")))
                .containsExactly("-9007199254740991", "9007199254740994");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1234567890123456789.00", "-1234567890123456789.0", "1234567890123456800.00"})
    void anExactDecimalIsAnInteger(String number) throws IOException {
        for (Path file : List.of(file("x\n" + number), file("{\"x\": " + number + "}"))) {
            assertThat(TestTable.of("x bigint").rows(file)).containsExactly(number.substring(0, number.indexOf('.')));
        }
    }

    private Path file(String content) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "rows", ""), content);
    }
}
