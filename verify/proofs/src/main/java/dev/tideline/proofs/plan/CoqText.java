package dev.tideline.proofs.plan;

import java.util.List;
import java.util.stream.Collectors;

/** Java's results, written as Coq. */
final class CoqText {
    private CoqText() {}

    static String list(List<?> items) {
        return items.stream().map(String::valueOf).collect(Collectors.joining("; ", "[", "]"));
    }

    /** A goal that holds only if Coq computes what Java did. */
    static String agreement(String call, Object result) {
        return """
                Goal %s = %s.
                Proof. match goal with |- ?claim => vm_compute; reflexivity || fail "Java says" claim "and Coq does not" end. Qed.
                """.formatted(call, result);
    }
}
