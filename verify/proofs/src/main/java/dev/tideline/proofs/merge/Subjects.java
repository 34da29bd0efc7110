package dev.tideline.proofs.merge;

import com.microsoft.z3.Context;
import dev.tideline.algebra.fold.Bits;
import dev.tideline.algebra.fold.Extreme;
import dev.tideline.algebra.fold.Key;
import dev.tideline.algebra.fold.Sums;
import dev.tideline.proofs.merge.SumSubject.Summand;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Every merge, beside its specification. One that is missing here gets no laws. */
final class Subjects {
    private Subjects() {}

    static List<Function<Context, Subject<?>>> all() {
        List<Function<Context, Subject<?>>> all = new ArrayList<>();
        all.add(z3 -> new CountSubject(z3, Sums.COUNT));
        all.add(z3 -> new SumSubject(z3, Sums.LONGS, Summand.LONG));
        all.add(z3 -> new SumSubject(z3, Sums.WIDES, Summand.WIDE));
        all.add(z3 -> new SumSubject(z3, Sums.DOUBLES, Summand.DOUBLE));
        all.add(z3 -> new SumSubject(z3, Sums.SHIFTED, Summand.SHIFTED));
        all.add(z3 -> new SumSubject(z3, Sums.SQUARES, Summand.SQUARE));
        all.add(z3 -> new SumSubject(z3, Sums.COUNTED_LONGS, Summand.LONG));
        all.add(z3 -> new SumSubject(z3, Sums.COUNTED_WIDES, Summand.WIDE));
        all.add(z3 -> new SumSubject(z3, Sums.COUNTED_DOUBLES, Summand.DOUBLE));
        all.add(z3 -> new BitsSubject(z3, Bits.AND, true));
        all.add(z3 -> new BitsSubject(z3, Bits.OR, false));
        List<Key> pairable = List.of(Key.LONG, Key.DOUBLE, Key.WIDE);
        for (boolean greatest : List.of(true, false)) {
            for (Key key : Key.values()) {
                all.add(z3 -> new ExtremeSubject(z3, new Extreme(greatest, List.of(key))));
            }
            all.add(z3 -> new Models.BestRow(z3, greatest, 1));
            for (Key compared : pairable) {
                for (Key result : pairable) {
                    all.add(z3 -> new ExtremeSubject(z3, new Extreme(greatest, List.of(compared, result))));
                }
            }
            all.add(z3 -> new Models.BestRow(z3, greatest, 2));
        }
        all.add(Models.AtMost::distinctSet);
        all.add(Models.MapOfSums::new);
        all.add(z3 -> Models.AtMost.topK(z3, z3.mkIntConst("k")));
        all.add(Models.Bag::new);
        return all;
    }
}
