package dev.tideline.plan.check;

import dev.tideline.algebra.Motion;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Checks, on the plan that will run, that a recursion loses nothing by dropping a row for a better one of its key. */
record ImprovementCheck(Plan.Recursion recursion, Plan.Recursion.Best best) {
    boolean holds() {
        List<Motion> allowed = ofFoundRows();
        return recursion.distinct()
                && motions(recursion.step())
                        .filter(derived -> IntStream.range(0, allowed.size())
                                .allMatch(column -> derived.get(column) == Motion.FIXED
                                        || derived.get(column) == allowed.get(column)))
                        .isPresent();
    }

    private List<Motion> ofFoundRows() {
        List<Motion> motions = fixed(recursion);
        motions.set(best.column(), best.least() ? Motion.FALLING : Motion.RISING);
        return motions;
    }

    /** How the step's columns move as a found row gets better, or nothing if one of its rows might then vanish. */
    private Optional<List<Motion>> motions(Plan step) {
        if (step instanceof Plan.WorkTable found && found.id() == recursion.id()) {
            return Optional.of(ofFoundRows());
        }
        List<Motion> read = new ArrayList<>();
        for (Plan input : step.inputs()) {
            Optional<List<Motion>> motions = motions(input);
            if (motions.isEmpty()) {
                return motions;
            }
            read.addAll(motions.get());
        }
        if (Collections.frequency(read, Motion.FIXED) == read.size()) {
            return Optional.of(fixed(step));
        }
        MotionCheck check = new MotionCheck(
                read, true, !recursion.columns().get(best.column()).nullable());
        int width = step.columns().size();
        return switch (step) {
            case Plan.Project project ->
                Optional.of(project.expressions().stream().map(check::motion).toList());
            case Plan.Filter filter when check.keeps(true, filter.condition()) -> Optional.of(read);
            case Plan.Join join when stillMatches(join, check) -> Optional.of(read.subList(0, width));
            case Plan.Union _ ->
                Optional.of(IntStream.range(0, width)
                        .mapToObj(column -> IntStream.iterate(column, at -> at < read.size(), at -> at + width)
                                .mapToObj(read::get)
                                .reduce(Motion.FIXED, RuleTable::add))
                        .toList());
            default -> Optional.empty();
        };
    }

    /** Under any other kind of join a new match takes a row away, so there the matches must not change at all. */
    private static boolean stillMatches(Plan.Join join, MotionCheck check) {
        for (Plan.Join.Key key : join.keys()) {
            Motion right = check.claimed().get(join.left().columns().size() + key.right());
            if (check.claimed().get(key.left()) != Motion.FIXED || right != Motion.FIXED) {
                return false;
            }
        }
        return join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI
                ? check.keeps(true, join.residual())
                : check.motion(join.residual()) == Motion.FIXED;
    }

    private static List<Motion> fixed(Plan plan) {
        return new ArrayList<>(Collections.nCopies(plan.columns().size(), Motion.FIXED));
    }
}
