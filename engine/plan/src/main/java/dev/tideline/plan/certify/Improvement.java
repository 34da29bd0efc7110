package dev.tideline.plan.certify;

import dev.tideline.algebra.Motion;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides whether a recursion may keep just one best value for each key. Dropping a worse row is safe only if a
 * better row derives at least as much: the same keys, with values that are no worse. That is the question of a
 * threshold, asked of a value that moves from worse to better.
 */
public final class Improvement {
    private final Plan.Recursion recursion;
    private final int value;
    private final Motion better;
    private boolean keepsRows = true;

    private Improvement(Plan.Recursion recursion, Plan.Recursion.Best best) {
        this.recursion = recursion;
        this.value = best.column();
        this.better = best.least() ? Motion.FALLING : Motion.RISING;
    }

    public static boolean holds(Plan.Recursion recursion) {
        return recursion
                .best()
                .map(best -> new Improvement(recursion, best).holds())
                .orElse(true);
    }

    /** How each column of a part of the recursion's step moves as the found value gets better. */
    public static List<Motion> motions(Plan.Recursion recursion, Plan part) {
        return new Improvement(recursion, recursion.best().orElseThrow()).outputs(part);
    }

    private boolean holds() {
        List<Motion> outputs = outputs(recursion.step());
        return keepsRows
                && IntStream.range(0, outputs.size())
                        .allMatch(
                                column -> Motions.moves(outputs.get(column), column == value ? better : Motion.FIXED));
    }

    /** How each of the plan's columns moves as the found value gets better. Notes a step that could then lose a row. */
    private List<Motion> outputs(Plan plan) {
        List<Motion> outputs = new ArrayList<>(Collections.nCopies(Plans.width(plan), Motion.FIXED));
        List<Motion> inputs = new ArrayList<>();
        plan.inputs().forEach(input -> inputs.addAll(outputs(input)));
        if (plan instanceof Plan.WorkTable found && found.id() == recursion.id()) {
            outputs.set(value, better);
        }
        if (inputs.stream().allMatch(Motion.FIXED::equals)) {
            return outputs;
        }
        // Only finite values are ever dropped for one another: see Plan.Recursion.Best.
        Motions motions =
                new Motions(inputs, true, !recursion.columns().get(value).nullable());
        switch (plan) {
            case Plan.Project project -> {
                return project.expressions().stream().map(motions::of).toList();
            }
            case Plan.Filter filter -> keepsRows &= motions.staysTrue(filter.condition());
            case Plan.Join join -> keepsRows &= keepsMatches(join, motions);
            case Plan.Union _ -> {
                for (int column = outputs.size(); column < inputs.size(); column++) {
                    int output = column % outputs.size();
                    inputs.set(output, Motions.together(inputs.get(output), inputs.get(column)));
                }
            }
            default -> {
                keepsRows = false;
                return outputs;
            }
        }
        return inputs.subList(0, outputs.size());
    }

    private static boolean keepsMatches(Plan.Join join, Motions motions) {
        int leftWidth = Plans.width(join.left());
        boolean onlyFilters = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
        return join.keys().stream()
                        .allMatch(key -> motions.columns().get(key.left()) == Motion.FIXED
                                && motions.columns().get(leftWidth + key.right()) == Motion.FIXED)
                && (onlyFilters ? motions.staysTrue(join.residual()) : motions.of(join.residual()) == Motion.FIXED);
    }
}
