package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.wire.Codec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NumericsTest {
    private final Random random = new Random(1);

    @Test
    void packedNumbersSortAsTheNumbersDo() {
        for (int round = 0; round < 20_000; round++) {
            BigDecimal one = number();
            BigDecimal other = random.nextBoolean() ? number() : one.add(number());
            String packed = Numerics.pack(one);
            assertThat(Numerics.unpack(packed)).isEqualByComparingTo(one);
            assertThat(Numerics.isPacked(packed)).isTrue();
            assertThat(Integer.signum(Values.compare(packed, Numerics.pack(other))))
                    .as("%s and %s", one, other)
                    .isEqualTo(one.compareTo(other));
        }
    }

    @Test
    void roundingAQuotientKeepsOrderWhereItsScaleChanges() {
        for (int power = -12; power <= 4; power++) {
            BigDecimal before = BigDecimal.ZERO;
            for (int step = -2000; step <= 2000; step += 7) {
                BigDecimal dividend = BigDecimal.valueOf(3).add(BigDecimal.valueOf(step, 22));
                BigDecimal quotient = Numerics.quotient(dividend, BigDecimal.valueOf(3, power), 18);
                assertThat(quotient).isGreaterThanOrEqualTo(before);
                before = quotient;
            }
        }
    }

    /** Otherwise a recursion that halves its way to a limit takes 16,000 rounds, on ever longer numbers. */
    @Test
    void halvingAddsDigitsOnlyAsFarAsAQuotientGoes() {
        BigDecimal number = BigDecimal.ONE;
        for (int round = 0; round < 3400; round++) {
            number = Numerics.quotientOfNumeric(number, BigDecimal.TWO, 18).add(BigDecimal.ONE);
        }
        assertThat(number).isEqualByComparingTo("2");
    }

    @Test
    void onlyOneTextStandsForANumber() {
        assertThat(new String[] {"", "1.5", "PP00", "PP0010", "PP0001", "MP008", "MP009~", "Pooo1", "P0001", "N0"})
                .noneMatch(Numerics::isPacked);
    }

    @Test
    void anAbsurdExponentCostsNothing() {
        assertThat(Numerics.unpack(Numerics.pack(new BigDecimal("1e-2000000000"))))
                .isZero();
        assertThatThrownBy(() -> Numerics.pack(new BigDecimal("1e2000000000"))).isInstanceOf(SqlException.class);
    }

    @Test
    void theTypeSaysWhichRevisionAddedIt() {
        assertThat(Codec.of(Type.class).revisionNeeded(Type.numeric(18))).isEqualTo(3);
        assertThat(Codec.of(Type.class).revisionNeeded(Type.decimal(38, 18))).isZero();
    }

    private BigDecimal number() {
        int scale = random.nextInt(4) == 0 ? random.nextInt(-900, 900) : random.nextInt(-3, 4);
        BigDecimal size = new BigDecimal(new BigInteger(random.nextInt(random.nextBoolean() ? 8 : 140), random), scale);
        return random.nextBoolean() ? size : size.negate();
    }
}
