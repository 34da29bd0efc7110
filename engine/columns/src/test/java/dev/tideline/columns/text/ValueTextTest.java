package dev.tideline.columns.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RandomRows;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueTextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BOOLEAN   | ' Yes '                      | t
            BOOLEAN   | of                           | f
            BOOLEAN   | o                            | error 22P02
            SMALLINT  | -32768                       | -32768
            SMALLINT  | 32768                        | error 22003
            INTEGER   | +007                         | 7
            INTEGER   | 2147483648                   | error 22003
            INTEGER   | 1.0                          | error 22P02
            INTEGER   | ''                           | error 22P02
            INTEGER   | -                            | error 22P02
            BIGINT    | -9223372036854775808         | -9223372036854775808
            BIGINT    | 9223372036854775808          | error 22003
            BIGINT    | -9223372036854775809         | error 22003
            BIGINT    | 36893488147419103232         | error 22003
            DECIMAL   | -.5                          | -0.50
            DECIMAL   | -0.005                       | -0.01
            DECIMAL   | 1e2                          | 100.00
            DECIMAL   | 1e-999999999                 | 0.00
            DECIMAL   | 1e999999999                  | error 22003
            DECIMAL   | 999.994                      | 999.99
            DECIMAL   | 999.995                      | error 22003
            DECIMAL   | 1000                         | error 22003
            DECIMAL   | .                            | error 22P02
            DECIMAL   | NaN                          | error 0A000
            DOUBLE    | -0                           | -0
            DOUBLE    | 100000000000000              | 100000000000000
            DOUBLE    | 1e15                         | 1e+15
            DOUBLE    | 0.0001                       | 0.0001
            DOUBLE    | 0.000015                     | 1.5e-05
            DOUBLE    | -inf                         | -Infinity
            DOUBLE    | nan                          | NaN
            DOUBLE    | 1e309                        | error 22003
            DOUBLE    | 1e-400                       | error 22003
            DOUBLE    | 0e-400                       | 0
            DOUBLE    | 1d                           | error 22P02
            DATE      | 2024-2-29                    | 2024-02-29
            DATE      | 2026-01-02 +00               | 2026-01-02
            DATE      | 2026-01-02 23:59:59          | 2026-01-02
            DATE      | 0044-03-15 BC                | 0044-03-15 BC
            DATE      | 2026-02-29                   | error 22008
            DATE      | 0000-01-01                   | error 22008
            DATE      | soon                         | error 22007
            DATE      | Infinity                     | infinity
            TIMESTAMP | 2026-01-02                   | 2026-01-02 00:00:00
            TIMESTAMP | 2026-01-02T03:04:05.120Z     | 2026-01-02 03:04:05.12
            TIMESTAMP | 2026-01-02 03:04-05:30       | 2026-01-02 03:04:00
            TIMESTAMP | 1969-12-31 23:59:59.9999999  | 1970-01-01 00:00:00
            TIMESTAMP | 2026-01-02 24:00:00          | 2026-01-03 00:00:00
            TIMESTAMP | 2026-01-02 24:00:01          | error 22008
            TIMESTAMP | 300000-01-01                 | error 22008
            TIMESTAMP | 2026-01-02 03:04:05 junk     | error 22007
            TEXT      | ' é '                        | ' é '
            """)
    void readsAndWritesAsPostgresDoes(Type.Kind kind, String text, String expected) {
        Type type = kind == Type.Kind.DECIMAL ? Type.decimal(5, 2) : Type.of(kind, 0, 0);
        String outcome;
        try {
            outcome = ValueText.format(type, ValueText.parse(type, text));
        } catch (SqlException error) {
            outcome = "error " + error.state().code();
        }
        assertThat(outcome).isEqualTo(expected);
    }

    @Property
    void everyValueComesBack(@ForAll Random random) {
        Batch batch = RandomRows.batch(random, 1);
        for (int column = 0; column < RandomRows.TYPES.size(); column++) {
            assertComesBack(RandomRows.TYPES.get(column), batch.column(column).get(0));
        }
        assertComesBack(Type.DATE, random.nextLong(-2_000_000, 20_000_000));
        assertComesBack(Type.TIMESTAMP, random.nextLong(-200_000_000_000_000_000L, Long.MAX_VALUE));
    }

    @Property(tries = 5000)
    void shortcutsAgreeWithTheLibrary(@ForAll Random random) {
        BigDecimal number = BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(20));
        String text = number.toPlainString();
        assertThat(ValueText.parse(Type.DOUBLE, text)).isEqualTo(Double.parseDouble(text));

        int precision = 1 + random.nextInt(24);
        Type type = Type.decimal(precision, random.nextInt(precision + 1));
        BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() <= precision) {
            assertThat(ValueText.format(type, ValueText.parse(type, text))).isEqualTo(rounded.toPlainString());
        } else {
            assertThatThrownBy(() -> ValueText.parse(type, text))
                    .extracting("state")
                    .isEqualTo(SqlState.OVERFLOW);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"6100", "c3", "c080", "eda080", "ff"})
    void refusesWhatIsNotText(String hex) {
        byte[] bytes = HexFormat.of().parseHex(hex);
        assertThatThrownBy(() -> ValueText.parse(Type.TEXT, bytes, 0, bytes.length, new VectorBuilder(Type.TEXT)))
                .extracting("state")
                .isEqualTo(SqlState.INVALID_ENCODING);
    }

    private static void assertComesBack(Type type, Object value) {
        byte[] utf8 = ValueText.utf8(type, Vector.of(type, Arrays.asList(value)), 0);
        assertThat(utf8 == null ? null : ValueText.parse(type, new String(utf8, StandardCharsets.UTF_8)))
                .isEqualTo(value);
    }
}
