package dev.tideline.proofs.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BitVecNum;
import com.microsoft.z3.Context;
import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Kernel;
import dev.tideline.algebra.term.Opcode;
import dev.tideline.algebra.term.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The proofs are worth something only if Z3 and the compiled loop give a term the same meaning. */
class TranslationTest {
    private static final long[] EDGES = {0, 1, -1, 63, 64, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 32};

    @Property(tries = 1000, shrinking = ShrinkingMode.OFF)
    void z3AndTheKernelAgreeOnRandomFolds(@ForAll Random random) {
        List<Term> inputs = List.of(new Term.Input(0, false), new Term.Input(1, true));
        List<Term> states = List.of(new Term.Left(0), new Term.Left(1), new Term.Right(0), new Term.Right(1));
        List<Term> lifted = terms(inputs, random);
        Fold fold = new Fold(
                "random", List.of(0L, 0L), terms(states, random).subList(0, 2), lifted.subList(0, 2), lifted.get(2));

        long[] state = {word(random), word(random)};
        double number = random.nextBoolean() ? random.nextGaussian() : -0.0;
        long[] row = {word(random), Double.doubleToRawLongBits(number)};
        try (Context z3 = new Context()) {
            Translation ofRow = new Translation(z3, null, null, words(z3, row));
            Translation ofStates = new Translation(
                    z3, words(z3, state), fold.lift().stream().map(ofRow::of).toList(), null);
            long[] merged = fold.merge().stream()
                    .map(ofStates::of)
                    .mapToLong(TranslationTest::value)
                    .toArray();

            // Only the third row counts, and it belongs to the second group.
            long[] groups = {7, 8, state[0], state[1]};
            int[] groupOfRow = {0, 1, 1, 0};
            Object[] columns = {new long[] {9, 9, row[0], 9}, new double[] {9, 9, number, 9}};
            boolean[] skipped = {true, true, false, true};
            Kernel kernel = Kernel.compile(fold);
            boolean escaped = random.nextBoolean()
                    ? kernel.run(groups, groupOfRow, 4, columns, skipped)
                    : kernel.runClustered(groups, groupOfRow, 4, columns, skipped);

            assertThat(groups).containsExactly(7, 8, merged[0], merged[1]);
            assertThat(escaped).isEqualTo(value(ofRow.of(fold.escapes())) != 0);
        }
    }

    /** Terms that share parts, the most complex first. */
    private static List<Term> terms(List<Term> leaves, Random random) {
        List<Term> terms = new ArrayList<>(leaves);
        terms.add(Term.of(word(random)));
        for (int left = 6; left > 0; left--) {
            List<Term> parts =
                    random.ints(4, 0, terms.size()).mapToObj(terms::get).toList();
            int choice = random.nextInt(Opcode.values().length + 2);
            terms.add(
                    choice < Opcode.values().length
                            ? new Term.Apply(Opcode.values()[choice], parts.get(0), parts.get(1))
                            : new Term.IfLess(parts.get(0), parts.get(1), parts.get(2), parts.get(3)));
        }
        return terms.reversed();
    }

    private static long word(Random random) {
        return random.nextBoolean() ? random.nextLong() : EDGES[random.nextInt(EDGES.length)];
    }

    private static List<BitVecExpr> words(Context z3, long[] values) {
        return LongStream.of(values)
                .<BitVecExpr>mapToObj(value -> z3.mkBV(value, 64))
                .toList();
    }

    private static long value(BitVecExpr word) {
        return ((BitVecNum) word.simplify()).getBigInteger().longValue();
    }
}
