package dev.tideline.plan.placement;

import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;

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
                index == 0 || release() instanceof Release.AtOnce || release() instanceof Release.MatchesFirst;
            default -> true;
        };
        return new Step(certificate.inputs().get(index), early && passesOn);
    }

    /** Whether it is a grouping of BOOL_OR and BOOL_AND alone, whose groups can leave as soon as they are decided. */
    boolean decidesTruths() {
        return release() instanceof Release.ByBounds bounds && bounds.areTruths();
    }

    /**
     * Whether a grouping or a window over these rows may give each partition's result when that partition ends. A seal
     * waits for the whole right input of a join that is not sealed itself, which a join within partitions would not do.
     */
    boolean mayLeaveByPartition(PhysicalNode input) {
        if (!(release() instanceof Release.ByPartition)) {
            return release() instanceof Release.AtOnce;
        }
        return input.subtree().stream()
                .filter(node -> node.operation() instanceof Operation.Join join
                        && join.method().isCoLocated())
                .allMatch(join ->
                        certificate.sealsByPartition(join.origin().step().orElseThrow()));
    }

    Step wanted(boolean wantedEarly) {
        return new Step(certificate, wantedEarly);
    }
}
