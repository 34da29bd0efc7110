package dev.tideline.plan.certify;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds thresholds on sums that move both ways. Such a sum, less the most that the unmerged rows could take from it,
 * still only rises, and ends as the sum itself. So the rules for thresholds apply to that worst case.
 */
final class Margins {
    /** Each sum doubles the choices of worst cases to try. */
    private static final int MOST_SUMS = 4;

    private Margins() {}

    static Optional<Verdict> of(Plan.Grouped grouped, List<Motion> motions, Snapshot snapshot) {
        if (!(grouped instanceof Plan.Having having) || new Bounds(snapshot).mayFailMidway(having)) {
            return Optional.empty();
        }
        int keys = having.keys().size();
        Map<Integer, Integer> ordinalOfSum = new TreeMap<>();
        for (int call = 0; call < having.calls().size() && ordinalOfSum.size() < MOST_SUMS; call++) {
            AggregateCall sum = having.calls().get(call);
            // A margin allows for the rounding of doubles, not of REALs.
            if (sum.function() == BuiltIn.SUM
                    && !sum.result().type().equals(Type.REAL)
                    && motions.get(keys + call) == Motion.UNKNOWN
                    && StoredColumns.copiedBy(having.input(), sum.arguments().getFirst())
                                    .orElse(null)
                            instanceof Integer ordinal
                    && isBounded(new Bounds(snapshot)
                            .column(having.input(), sum.arguments().getFirst()))) {
                ordinalOfSum.put(call, ordinal);
            }
        }
        for (int choice = 0; !ordinalOfSum.isEmpty() && choice < 1 << ordinalOfSum.size(); choice++) {
            List<Release.ByMargin.Sum> sums = new ArrayList<>();
            List<Motion> worstCases = new ArrayList<>(motions);
            for (int call : ordinalOfSum.keySet()) {
                boolean least = (choice >> sums.size() & 1) == 0;
                sums.add(new Release.ByMargin.Sum(call, ordinalOfSum.get(call), least));
                worstCases.set(keys + call, least ? Motion.RISING : Motion.FALLING);
            }
            if (Thresholds.staysTrue(having.condition(), worstCases)) {
                return Optional.of(
                        new Verdict(
                                new Release.ByMargin(sums),
                                Wait.BARRIER,
                                "a sum of both signs may turn back, though a key leaves once the unmerged rows are too few to undo it"));
            }
        }
        return Optional.empty();
    }

    private static boolean isBounded(Range range) {
        return range.low() != null && range.high() != null;
    }
}
