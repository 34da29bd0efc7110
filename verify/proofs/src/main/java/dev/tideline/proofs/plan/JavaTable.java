package dev.tideline.proofs.plan;

import dev.tideline.algebra.Motion;
import dev.tideline.plan.check.RuleTable;
import dev.tideline.plan.check.RuleTable.Relation;
import dev.tideline.plan.check.RuleTable.Step;
import dev.tideline.plan.check.RuleTable.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Writes out the {@link RuleTable} that nodes use, as claims about Coq's table for Coq to check. */
final class JavaTable {
    private JavaTable() {}

    /** One equation for each cell, got by calling the Java. */
    static List<String> cells() {
        List<String> cells = new ArrayList<>();
        for (Step step : Step.values()) {
            for (Timing timing : Timing.values()) {
                cells.add("rule %s %s = %s".formatted(step, timing, RuleTable.rule(step, timing)));
            }
        }
        for (Motion left : Motion.values()) {
            cells.add("negate %s = %s".formatted(left, RuleTable.negate(left)));
            for (Motion right : Motion.values()) {
                cells.add("add %s %s = %s".formatted(left, right, RuleTable.add(left, right)));
                for (Relation relation : Relation.values()) {
                    for (boolean truth : List.of(true, false)) {
                        cells.add("keeps %s %s %s %s = %s"
                                .formatted(
                                        relation, truth, left, right, RuleTable.keeps(relation, truth, left, right)));
                    }
                }
            }
        }
        return cells;
    }

    /** A Coq file that compiles only if the cells hold, and neither side has a case that the other lacks. */
    static String asCoq(List<String> cells) {
        StringBuilder source = new StringBuilder("From Tideline Require Import Rules.\n");
        for (Class<?> type : List.of(Step.class, Timing.class, Motion.class, Relation.class)) {
            String cases = Arrays.stream(type.getEnumConstants())
                    .map(constant -> "x = " + constant)
                    .collect(Collectors.joining(" \\/ "));
            source.append("Goal forall x, %s. Proof. destruct x; tauto. Qed.\n".formatted(cases));
        }
        for (String cell : cells) {
            source.append("Goal %s. Proof. reflexivity || fail \"Java says %s, and Coq does not\". Qed.\n"
                    .formatted(cell, cell));
        }
        return source.toString();
    }
}
