package dev.tideline.proofs.plan;

import dev.tideline.plan.JoinKind;
import java.util.List;
import java.util.stream.Collectors;

/** Java's results, written as Coq. */
final class CoqText {
    private CoqText() {}

    static String list(List<?> items) {
        return items.stream().map(String::valueOf).collect(Collectors.joining("; ", "[", "]"));
    }

    static String naturals(List<Integer> numbers) {
        return list(numbers) + "%nat";
    }

    /** Of inputs with two columns. To Coq, NOT IN is an anti join with a generous test. */
    static String join(JoinKind kind, String matches) {
        return switch (kind) {
            case INNER -> "(InnerJoin %s)".formatted(matches);
            case SEMI -> "(SemiJoin %s)".formatted(matches);
            case ANTI, NOT_IN -> "(AntiJoin %s)".formatted(matches);
            case LEFT -> "(LeftJoin %s [None; None])".formatted(matches);
            case FULL -> "(FullJoin %s [None; None] [None; None])".formatted(matches);
        };
    }

    /** A goal that holds only if Coq computes what Java did. */
    static String agreement(String call, Object result) {
        return """
                Goal %s = %s.
                Proof. match goal with |- ?claim => vm_compute; reflexivity || fail "Java says" claim "and Coq does not" end. Qed.
                """.formatted(call, result);
    }
}
