package dev.tideline.plan.placement;

import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Prospect;
import dev.tideline.plan.certificate.Release;

/**
 * A certified step, on its way to being placed.
 *
 * @param early whether its rows could reach the client before it ends. If not, it is placed only so as to end soon.
 */
record Step(Certificate certificate, boolean early) {
    Plan plan() {
        return certificate.plan();
    }

    /** When its rows are to leave: as the certificate allows, if anyone gains by that. */
    Release release() {
        return early ? certificate.release() : new Release.AtEnd();
    }

    Step input() {
        return input(0);
    }

    /** An input's rows are wanted early only if this step can pass something on before that input ends. */
    Step input(int index) {
        boolean passesOn = switch (plan()) {
            case Plan.Grouped _ -> release() instanceof Release.AtOnce || decidesTruths();
            case Plan.Sort _, Plan.Window _ -> false;
            case Plan.Join _, Plan.SetOperation _ ->
                index == 0 || !(release() instanceof Release.AtEnd || certificate.needsRightFirst());
            default -> true;
        };
        return new Step(certificate.inputs().get(index), early && passesOn);
    }

    /** Why its rows are expected to leave early, if anyone gains by that. */
    Prospect prospect() {
        return release().prospect();
    }

    /** Whether it is a grouping of BOOL_OR and BOOL_AND alone, whose groups can leave as soon as they are decided. */
    boolean decidesTruths() {
        return prospect().kind() == Prospect.Kind.VALUES
                && plan() instanceof Plan.Grouped grouped
                && grouped.calls().stream().allMatch(AggregateCall::isTruth);
    }

    /** Whether a grouping or a window may give each partition's result when that partition ends. */
    boolean mayLeaveByPartition() {
        return release() instanceof Release.AtOnce || release() instanceof Release.ByFrontier;
    }

    Step wanted(boolean wantedEarly) {
        return new Step(certificate, wantedEarly);
    }
}
