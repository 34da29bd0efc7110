package dev.tideline.proofs.merge;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.FPExpr;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.fold.Extreme;
import dev.tideline.algebra.fold.Key;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;

/** Merging the states of two rows gives the state of the better row. So every state is empty, or some row's. */
final class ExtremeSubject extends FoldSubject {
    private final Extreme extreme;
    private final List<Key> keys;

    ExtremeSubject(Context z3, Extreme extreme) {
        super(z3, extreme.fold());
        this.extreme = extreme;
        this.keys = extreme.keys();
    }

    @Override
    Map<Law, List<BoolExpr>> meaning() {
        List<BitVecExpr> x = row("x");
        List<BitVecExpr> y = row("y");
        List<BitVecExpr> merged = merge(lift(x), lift(y));
        BoolExpr possible = all(isPossible(x), isPossible(y));
        BoolExpr yIsBetter = extreme.greatest() ? before(x, y) : before(y, x);
        BoolExpr tied = z3.mkNot(any(before(x, y), before(y, x)));
        BoolExpr yReplacesX = all(possible, same(merged, lift(y)));
        int result = keys.size() - 1;
        return Map.of(
                Law.SPECIFIED,
                List.of(
                        is(identity().getFirst(), Extreme.EMPTY),
                        z3.mkImplies(possible, z3.mkNot(is(lift(x).getFirst(), Extreme.EMPTY))),
                        z3.mkImplies(all(possible, yIsBetter), same(merged, lift(y))),
                        z3.mkImplies(all(possible, z3.mkNot(yIsBetter)), same(merged, lift(x))),
                        z3.mkImplies(possible, z3.mkEq(same(lift(x), lift(y)), tied))),
                Law.RISES,
                List.of(z3.mkImplies(yReplacesX, z3.mkNot(before(y, x, result)))),
                Law.FALLS,
                List.of(z3.mkImplies(yReplacesX, z3.mkNot(before(x, y, result)))));
    }

    private BoolExpr before(List<BitVecExpr> x, List<BitVecExpr> y) {
        BoolExpr before = z3.mkFalse();
        for (int key = keys.size() - 1; key >= 0; key--) {
            before = any(before(x, y, key), all(z3.mkNot(before(y, x, key)), before));
        }
        return before;
    }

    /** SQL's order, except that negative zero comes before zero. */
    private BoolExpr before(List<BitVecExpr> x, List<BitVecExpr> y, int key) {
        if (keys.get(key) != Key.DOUBLE) {
            return z3.mkBVSLT(value(x, key), value(y, key));
        }
        FPExpr a = asDouble(value(x, key));
        FPExpr b = asDouble(value(y, key));
        return any(
                z3.mkFPLt(a, b),
                all(z3.mkNot(z3.mkFPIsNaN(a)), z3.mkFPIsNaN(b)),
                all(z3.mkFPIsNegative(a), z3.mkFPIsPositive(b)));
    }

    /** Whether the first key is within its SQL type. */
    private BoolExpr isPossible(List<BitVecExpr> row) {
        return switch (keys.getFirst()) {
            case NARROW -> hasDigits(value(row, 0), 18);
            case WIDE -> hasDigits(value(row, 0), 38);
            case LONG, DOUBLE -> z3.mkTrue();
        };
    }

    private BoolExpr hasDigits(BitVecExpr value, int digits) {
        BitVecExpr limit = z3.mkBV(BigInteger.TEN.pow(digits).toString(), value.getSortSize());
        return all(z3.mkBVSLT(z3.mkBVNeg(limit), value), z3.mkBVSLT(value, limit));
    }

    private BitVecExpr value(List<BitVecExpr> row, int key) {
        int first = keys.subList(0, key).stream().mapToInt(Key::words).sum();
        return keys.get(key) == Key.WIDE ? z3.mkConcat(row.get(first), row.get(first + 1)) : row.get(first);
    }
}
