package dev.tideline.plan.rewrite;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.RepeatedSteps;
import dev.tideline.plan.estimate.Estimates;
import java.util.BitSet;
import java.util.IdentityHashMap;

/**
 * Prunes columns, but leaves every copy of a repeated step with all that any copy's readers want. The copies so stay
 * equal, and can run as one. Each column is computed for some reader anyway, and from the same rows.
 */
record SharedColumns(Estimates estimates, boolean ignoresCosts) {
    boolean hasAny(Plan plan) {
        return !worthSharing(plan).isEmpty();
    }

    Plan prune(Plan plan) {
        IdentityHashMap<Plan, BitSet> wanted = worthSharing(plan);
        // The first pass only finds out what each reader wants.
        return wanted.isEmpty() ? PruneColumns.apply(plan) : pruneTwice(plan, wanted);
    }

    private static Plan pruneTwice(Plan plan, IdentityHashMap<Plan, BitSet> wanted) {
        PruneColumns.apply(plan, wanted);
        return PruneColumns.apply(plan, wanted);
    }

    /** By identity. The copies of a step have the very same set. */
    private IdentityHashMap<Plan, BitSet> worthSharing(Plan plan) {
        RepeatedSteps repeated = RepeatedSteps.of(plan);
        IdentityHashMap<Plan, BitSet> wanted = new IdentityHashMap<>();
        for (Plan step : repeated.all()) {
            // Projections are merged with their readers', and so cannot stay alike.
            while (step instanceof Plan.Project project) {
                step = project.input();
            }
            if ((ignoresCosts && !(step instanceof Plan.Leaf))
                    || waitsForItsInput(step)
                    || estimates.isWorthGathering(step)) {
                BitSet columns = new BitSet();
                repeated.copies(step).forEach(copy -> wanted.put(copy, columns));
            }
        }
        return wanted;
    }

    /** Such a step has an exchange beneath it, which can be read twice. */
    private static boolean waitsForItsInput(Plan step) {
        return Plans.isRowByRow(step)
                ? waitsForItsInput(step.inputs().getFirst())
                : step instanceof Plan.Grouped || step instanceof Plan.Window || step instanceof Plan.SetOperation;
    }
}
