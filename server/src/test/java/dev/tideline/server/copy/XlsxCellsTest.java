package dev.tideline.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class XlsxCellsTest {
    @ParameterizedTest
    @CsvSource({
        "1234567890123456.78, true",
        "12345678901.123456, true",
        "1234567890123.45, false",
        "1.333333333333333333, false",
        "1.414213562373095, false",
        "22026.465794806717, false",
        "1234567890123456.500000000000000000, false"
    })
    void aLongNumericIsTextUnlessItHasAQuotientsDigits(String value, boolean isText) {
        assertThat(isText(Type.numeric(0), value)).isEqualTo(isText);
    }

    @ParameterizedTest
    @CsvSource({
        "9999-12-31 23:59:59.999999, true",
        "9999-12-31 23:59:59.9995, true",
        "9999-12-31 23:59:59.999, false",
        "9999-12-30 23:59:59.999999, false"
    })
    void aTimeThatWouldRoundPastTheLastDayIsText(String value, boolean isText) {
        assertThat(isText(Type.TIMESTAMP, value)).isEqualTo(isText);
        assertThat(isText(Type.TIMESTAMPTZ, value + "+01")).isEqualTo(isText);
    }

    private static boolean isText(Type type, String value) {
        StringBuilder cell = new StringBuilder();
        new XlsxCells().add(new Column("c", type, true), value, cell);
        return cell.toString().contains(">" + value + "</t>");
    }
}
