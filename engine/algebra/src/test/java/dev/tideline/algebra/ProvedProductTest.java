package dev.tideline.algebra;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.algebra.defined.Formula;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A product's partial states are long in some orders and short in others. Its outcome must be the same in all. */
class ProvedProductTest {
    private static final List<Column> NUMBER = List.of(new Column("x", Type.decimal(38, 0), true));
    private static final Formula FIRST = new Formula.Variable(0);
    private static final Definition PRODUCT = new Definition(
            "product",
            NUMBER,
            NUMBER,
            List.of(FIRST),
            List.of(Formula.apply(Formula.Operation.MULTIPLY, FIRST, new Formula.Variable(1))),
            FIRST,
            Type.BIGINT);
    private static final int[] ONE_GROUP = {0};

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void aZeroAmongAnyNumberOfFactorsGivesZero(@ForAll Random random) {
        assertThat(product(random, copies(20_000, -997), copies(1, 0))).isEqualTo(0L);
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void factorsMayCancel(@ForAll Random random) {
        assertThat(product(random, copies(10_003, 2), copies(10_000, 0.5))).isEqualTo(8L);
    }

    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void aProductThatIsTooLargeAlwaysFailsAlike(@ForAll Random random) {
        assertThat(product(random, copies(3000, 997), copies(1, 3))).isEqualTo(SqlState.OVERFLOW);
        assertThat(product(random, copies(20_000, 997), copies(1, 3))).isEqualTo(SqlState.OVERFLOW);
    }

    /** In most orders the product passes 40,000 digits on the way. */
    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void veryManyFactorsMayCancel(@ForAll Random random) {
        assertThat(product(random, copies(12_001, -0x1p20), copies(12_000, 0x1p-20)))
                .isEqualTo(-1L << 20);
        assertThat(product(random, copies(20_000, 0.997), copies(1, -3))).isEqualTo(0L);
        assertThat(product(random, copies(20_000, 1.0001), copies(1, 1000))).isEqualTo(7388L);
    }

    private static List<Double> copies(int count, double value) {
        return Collections.nCopies(count, value);
    }

    /** Cuts the factors into a few parts, each of which is merged into the next. */
    private static Object product(Random random, List<Double> some, List<Double> others) {
        List<Double> factors =
                new ArrayList<>(Stream.concat(some.stream(), others.stream()).toList());
        Collections.rotate(factors, random.nextInt(factors.size()));
        if (random.nextBoolean()) {
            Collections.shuffle(factors, random);
        }
        Aggregate aggregate = Aggregates.bind(
                new AggregateFunction.Defined(PRODUCT, List.copyOf(Law.MERGEABLE), null),
                List.of(Type.DOUBLE),
                Type.BIGINT);
        try {
            Accumulator before = null;
            for (int from = 0, count; from < factors.size(); from += count) {
                count = 1 + random.nextInt(factors.size() - from);
                double[] values = factors.subList(from, from + count).stream()
                        .mapToDouble(Double::doubleValue)
                        .toArray();
                Accumulator part = aggregate.newAccumulator();
                part.ensureGroups(1);
                part.add(new int[count], count, List.of(new DoubleVector(values, null, count)));
                if (before != null) {
                    part.merge(ONE_GROUP, 1, before.export(ONE_GROUP, 1));
                }
                before = part;
            }
            return before.finish(ONE_GROUP, 1).get(0);
        } catch (SqlException failure) {
            return failure.state();
        }
    }
}
