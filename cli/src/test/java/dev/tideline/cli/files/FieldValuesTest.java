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
        "timestamptz, 2026-01-01 12:00 GMT+2, --gmt-plus=east",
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
    @ValueSource(strings = {"decimal(9,3)", "double", "integer", "numeric"})
    void aDecimalCommaReachesIntoAnArraysText(String type) throws IOException {
        TestTable table = TestTable.of("x " + type + "[]");
        assertThat(table.rows(file("x\n\"{1.234,NULL,\"\"2,0\"\"}\"\n"), "--decimal-comma"))
                .isEqualTo(table.rows(file("x\n\"{1234,NULL,2}\"\n")));
        assertThatThrownBy(() -> table.rows(file("x\n{1.5}\n"), "--decimal-comma"))
                .hasMessageContaining("--decimal-comma");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "\t", " \t "})
    void aZoneWithTwoReadingsIsNoticedAfterAnySpace(String space) throws IOException {
        TestTable table = TestTable.of("x timestamptz");
        Path file = file("x\n\"2026-01-01 12:00" + space + "GMT+2\"\n");
        assertThatThrownBy(() -> table.rows(file)).hasMessageContaining("--gmt-plus");
        assertThat(table.rows(file, "--gmt-plus=east")).isEqualTo(table.rows(file("x\n2026-01-01 10:00Z\n")));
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

    @ParameterizedTest
    @CsvSource({
        "date, 2026-01-02, --date-format=YYYY-DD-MM",
        "timestamp, 2026-01-02 10%3A30%3A00, --date-format=YYYY-DD-MM",
        "double, 1.500, --decimal-comma"
    })
    void aFolderThatAnOptionReadsOtherwiseThanHiveIsRefused(String type, String name, String option) {
        assertThatThrownBy(() -> rowsInFolder(type, name, option)).hasMessageContainingAll("column x", "two ways");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            date   | 2026-01-31 | --date-format=YYYY-DD-MM | 2026-01-31
            date   | 2026-31-01 | --date-format=YYYY-DD-MM | 2026-01-31
            date   | 2026-02-02 | --date-format=YYYY-DD-MM | 2026-02-02
            date   | 2026-01-02 | --date-format=DD.MM.YYYY | 2026-01-02
            date   | 020126     | --date-format=DDMMYY     | 2026-01-02
            double | 1.5        | --decimal-comma          | 1.5
            double | 1,5        | --decimal-comma          | 1.5
            """)
    void aFolderWithOneReadingIsTaken(String type, String name, String option, String saved) throws IOException {
        assertThat(rowsInFolder(type, name, option)).containsExactly("1|" + saved);
    }

    private List<String> rowsInFolder(String type, String name, String option) throws IOException {
        Path part = Files.createDirectory(folder.resolve("x=" + name));
        return TestTable.of("n bigint, x " + type).rows(Files.writeString(part.resolve("a.csv"), "n\n1\n"), option);
    }

    private Path file(String content) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "rows", ""), content);
    }
}
