package dev.tideline.proofs.merge;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.FPExpr;
import dev.tideline.algebra.term.Fold;
import java.util.List;
import java.util.stream.IntStream;

/** The very fold that is compiled and run. Subclasses say what it ought to compute. */
abstract class FoldSubject extends Subject<BitVecExpr> {
    private static final int MOST_INPUT_WORDS = 4;

    final Fold fold;

    FoldSubject(Context z3, Fold fold) {
        super(z3);
        this.fold = fold;
    }

    @Override
    final String name() {
        return fold.name();
    }

    @Override
    final String hash() {
        return fold.hash();
    }

    @Override
    final List<BitVecExpr> state(String name) {
        return words(name, fold.words());
    }

    @Override
    final List<BitVecExpr> identity() {
        return fold.identity().stream().map(this::word).toList();
    }

    @Override
    final List<BitVecExpr> merge(List<BitVecExpr> left, List<BitVecExpr> right) {
        return fold.merge().stream()
                .map(new Translation(z3, left, right, null)::of)
                .toList();
    }

    /** Any row at all. */
    final List<BitVecExpr> row(String name) {
        return words(name, MOST_INPUT_WORDS);
    }

    final List<BitVecExpr> lift(List<BitVecExpr> row) {
        return fold.lift().stream()
                .map(new Translation(z3, null, null, row)::of)
                .toList();
    }

    final BoolExpr escapes(List<BitVecExpr> row) {
        return z3.mkNot(is(new Translation(z3, null, null, row).of(fold.escapes()), 0));
    }

    final BitVecExpr word(long value) {
        return z3.mkBV(value, 64);
    }

    final BoolExpr is(BitVecExpr bits, long value) {
        return z3.mkEq(bits, z3.mkBV(value, bits.getSortSize()));
    }

    final FPExpr asDouble(BitVecExpr bits) {
        return z3.mkFPToFP(bits, z3.mkFPSort64());
    }

    final List<BitVecExpr> words(String name, int count) {
        return IntStream.range(0, count)
                .mapToObj(word -> z3.mkBVConst(name + word, 64))
                .toList();
    }
}
