package dev.tideline.proofs.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BitVecNum;
import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.FPExpr;
import com.microsoft.z3.Model;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.fold.Sums;
import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Kernel;
import dev.tideline.algebra.term.Shortcut;
import dev.tideline.algebra.term.Term;
import dev.tideline.columns.WideVector;
import dev.tideline.proofs.merge.SumSubject.Summand;
import dev.tideline.solver.Judgement;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The prover refutes each well-known wrong merge, and Java then goes wrong on the counterexample. */
class ClassicMistakesTest {
    private static final Term A = new Term.Left(0);
    private static final Term B = new Term.Right(0);

    @AutoClose
    private final Context z3 = new Context();

    private Model counterexample;

    @Test
    void anAverageOfAveragesDependsOnTheGrouping() {
        FoldSubject average = subject(A.plus(B).shiftRight(Term.Constant.ONE));
        // Small multiples of four, so that neither overflow nor truncation is to blame.
        BoolExpr tame = z3.mkAnd(Stream.of("a", "b", "c")
                .map(name -> average.is(z3.mkBVAND(first(average, name), average.word(~0x3fcL)), 0))
                .toArray(BoolExpr[]::new));
        refute(z3.mkImplies(tame, claim(average, Law.ASSOCIATIVE)));

        double a = words(average, "a")[0];
        double b = words(average, "b")[0];
        double c = words(average, "c")[0];
        assertThat(((a + b) / 2 + c) / 2).isNotEqualTo((a + (b + c) / 2) / 2);
    }

    @Test
    void distinctCountsDoNotAdd() {
        FoldSubject counts = subject(A.plus(B));
        BitVecExpr left = z3.mkBVConst("left", 8);
        BitVecExpr right = z3.mkBVConst("right", 8);
        refute(z3.mkEq(
                counts.merge(List.of(size(left)), List.of(size(right))).getFirst(), size(z3.mkBVOR(left, right))));

        BitSet union = BitSet.valueOf(new long[] {value(left)});
        BitSet other = BitSet.valueOf(new long[] {value(right)});
        int added = union.cardinality() + other.cardinality();
        union.or(other);
        assertThat(added).isGreaterThan(union.cardinality());
    }

    @Test
    void floatingPointAdditionIsNotAssociative() {
        List<BitVecExpr> bits =
                Stream.of("a", "b", "c").map(name -> z3.mkBVConst(name, 64)).toList();
        List<FPExpr> numbers =
                bits.stream().map(word -> z3.mkFPToFP(word, z3.mkFPSort64())).toList();
        BoolExpr betweenOneAndTwo = z3.mkAnd(bits.stream()
                .map(word -> z3.mkEq(z3.mkExtract(63, 52, word), z3.mkBV(0x3ff, 12)))
                .toArray(BoolExpr[]::new));
        refute(z3.mkImplies(
                betweenOneAndTwo,
                z3.mkEq(
                        add(add(numbers.get(0), numbers.get(1)), numbers.get(2)),
                        add(numbers.get(0), add(numbers.get(1), numbers.get(2))))));

        double[] x = bits.stream()
                .mapToLong(this::value)
                .mapToDouble(Double::longBitsToDouble)
                .toArray();
        assertThat((x[0] + x[1]) + x[2]).isNotEqualTo(x[0] + (x[1] + x[2]));
    }

    @Test
    void checkedAdditionFailsInOneOrderAndNotInAnother() {
        Term sum = A.plus(B);
        Term failed = new Term.Left(1)
                .or(new Term.Right(1))
                .or(A.xor(sum).and(B.xor(sum)).sign());
        FoldSubject checked = subject(sum, failed);
        BoolExpr noneHasFailed = z3.mkAnd(Stream.of("a", "b", "c")
                .map(name -> checked.is(checked.state(name).getLast(), 0))
                .toArray(BoolExpr[]::new));
        refute(z3.mkImplies(noneHasFailed, claim(checked, Law.ASSOCIATIVE)));

        long a = words(checked, "a")[0];
        long b = words(checked, "b")[0];
        long c = words(checked, "c")[0];
        assertThat(fails(() -> Math.addExact(Math.addExact(a, b), c)))
                .isNotEqualTo(fails(() -> Math.addExact(a, Math.addExact(b, c))));
    }

    @Test
    void aDroppedCarryIsLawfulButIsNotAddition() {
        Term high = new Term.Left(1).plus(new Term.Right(1));
        Term tally = new Term.Left(2).or(new Term.Right(2));
        FoldSubject lawful = subject(A.plus(B), high, tally);
        for (Law law : List.of(Law.ASSOCIATIVE, Law.COMMUTATIVE, Law.IDENTITY)) {
            assertThat(Judgement.on(z3, claim(lawful, law), MergeProofs.LIMIT)).isInstanceOf(Judgement.Proved.class);
        }

        Fold dropping = new Fold("dropping", Sums.WIDES.identity(), lawful.fold.merge(), Sums.WIDES.lift());
        FoldSubject sum = new SumSubject(z3, dropping, Summand.WIDE);
        BoolExpr fitInLowWords = z3.mkAnd(Stream.of(sum.state("a"), sum.state("b"))
                .map(state -> z3.mkAnd(sum.is(state.get(1), 0), sum.is(state.get(2), 1)))
                .toArray(BoolExpr[]::new));
        refute(z3.mkImplies(fitInLowWords, claim(sum, Law.SPECIFIED)));

        long[] a = words(sum, "a");
        long[] b = words(sum, "b");
        assertThat(integer(run(dropping, a, b))).isNotEqualTo(integer(a).add(integer(b)));
        assertThat(integer(run(Sums.WIDES, a, b))).isEqualTo(integer(a).add(integer(b)));
    }

    @Test
    void aSumIsNotIdempotent() {
        FoldSubject sum = new SumSubject(z3, Sums.LONGS, Summand.LONG);
        refute(z3.mkImplies(sum.same(sum.state("a"), sum.lift(sum.row("x"))), claim(sum, Law.IDEMPOTENT)));

        long[] oneRow = words(sum, "a");
        assertThat(run(Sums.LONGS, oneRow, oneRow)).isNotEqualTo(oneRow);
    }

    @Test
    void aShortcutWithOneRowTooManyWraps() {
        Shortcut sound = Sums.LONGS.shortcut().orElseThrow();
        Fold greedy = Sums.LONGS.with(new Shortcut(sound.brief(), sound.mostRows() + 1, sound.widen(), false));
        refute(claim(new SumSubject(z3, greedy, Summand.LONG), Law.SPECIFIED));

        assertThat(value(z3.mkBVConst("n", 64))).isEqualTo(sound.mostRows());
        assertThat(greedy.hash()).isNotEqualTo(Sums.LONGS.hash());
    }

    private FoldSubject subject(Term... merge) {
        List<Long> zeros = Stream.of(merge).map(_ -> 0L).toList();
        return new FoldSubject(z3, new Fold("mistake", zeros, List.of(merge), Term.inputs(merge.length))) {
            @Override
            Map<Law, List<BoolExpr>> meaning() {
                return Map.of();
            }
        };
    }

    private BoolExpr claim(FoldSubject subject, Law law) {
        return z3.mkAnd(subject.claims().get(law).toArray(BoolExpr[]::new));
    }

    private void refute(BoolExpr claim) {
        assertThat(Judgement.on(z3, claim, MergeProofs.LIMIT))
                .isInstanceOfSatisfying(Judgement.Refuted.class, refuted -> counterexample = refuted.counterexample());
    }

    private static BitVecExpr first(FoldSubject subject, String state) {
        return subject.state(state).getFirst();
    }

    private long[] words(FoldSubject subject, String state) {
        return subject.state(state).stream().mapToLong(this::value).toArray();
    }

    private long value(BitVecExpr bits) {
        return ((BitVecNum) counterexample.eval(bits, true)).getBigInteger().longValue();
    }

    private BitVecExpr size(BitVecExpr set) {
        BitVecExpr size = z3.mkBV(0, 64);
        for (int member = 0; member < set.getSortSize(); member++) {
            size = z3.mkBVAdd(size, z3.mkZeroExt(63, z3.mkExtract(member, member, set)));
        }
        return size;
    }

    private FPExpr add(FPExpr a, FPExpr b) {
        return z3.mkFPAdd(z3.mkFPRoundNearestTiesToEven(), a, b);
    }

    private static long[] run(Fold fold, long[] left, long[] right) {
        long[] state = left.clone();
        Object[] columns =
                LongStream.of(right).mapToObj(word -> new long[] {word}).toArray();
        Kernel.compile(fold.ofStates()).run(state, new int[1], 1, columns, null);
        return state;
    }

    private static BigInteger integer(long[] state) {
        return WideVector.join(state[1], state[0]);
    }

    private static boolean fails(LongSupplier arithmetic) {
        try {
            arithmetic.getAsLong();
            return false;
        } catch (ArithmeticException _) {
            return true;
        }
    }
}
