package dev.tideline.server.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.sql.Planner.Parameter;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each value and refusal here is PostgreSQL 15's. */
class ParameterDecoderTest {
    @Test
    void aBinaryTimeIsWithinTheRangeOfItsText() {
        assertThat(binary(WireType.of(Type.DATE), "ffda97a7")).isEqualTo("4714-11-24 BC");
        assertThat(binary(WireType.of(Type.DATE), "7fda970c")).isEqualTo("5874897-12-31");
        assertThat(binary(WireType.of(Type.TIMESTAMP), "fd0f7cc1411fa000")).isEqualTo("4714-11-24 00:00:00 BC");
        assertThat(binary(WireType.of(Type.DATE), "80000000")).isEqualTo("-infinity");
        assertThat(binary(WireType.of(Type.DATE), "7fffffff")).isEqualTo("infinity");
        assertThat(binary(WireType.of(Type.TIMESTAMP), "8000000000000000")).isEqualTo("-infinity");
        assertThat(binary(WireType.of(Type.TIMESTAMP), "7fffffffffffffff")).isEqualTo("infinity");
        for (String date : List.of("ffda97a6", "7fda970d", "80000001", "7ffffffe")) {
            assertThatThrownBy(() -> binary(WireType.of(Type.DATE), date)).hasMessageContaining("out of range");
        }
        for (String time : List.of("fd0f7cc1411f9fff", "8000000000000001", "7ffffffffffffffe")) {
            assertThatThrownBy(() -> binary(WireType.of(Type.TIMESTAMP), time)).hasMessageContaining("out of range");
        }
    }

    @Test
    void aBinaryNumberEndsAtItsScaleAndHasOnlyDigits() {
        assertThat(binary(WireType.NUMERIC, "00020000000000020001095f")).isEqualTo("1.23");
        assertThatThrownBy(() -> binary(WireType.NUMERIC, "00010000000000002710"))
                .hasMessageContaining("invalid digit");
    }

    @Test
    void aNumberHasOnlyAsciiDigitsAndSpaces() {
        assertThat(text(WireType.NUMERIC, "\t+1.50e1 ")).isEqualTo("15.0");
        for (String number : List.of("\uff11", "\u20031", "1\u001f")) {
            assertThatThrownBy(() -> text(WireType.NUMERIC, number)).isInstanceOf(SqlException.class);
        }
    }

    @Test
    void aCharLosesItsPadding() {
        assertThat(text(WireType.BPCHAR, " a\t  ")).isEqualTo(" a\t");
        assertThat(text(WireType.VARCHAR, " a  ")).isEqualTo(" a  ");
    }

    private static String binary(WireType type, String hex) {
        return printed(ParameterDecoder.decode(type, true, HexFormat.of().parseHex(hex), Zone.UTC));
    }

    private static String text(WireType type, String text) {
        return printed(ParameterDecoder.decode(type, false, text.getBytes(UTF_8), Zone.UTC));
    }

    private static String printed(Parameter parameter) {
        return ValueText.format(parameter.type(), parameter.value());
    }
}
