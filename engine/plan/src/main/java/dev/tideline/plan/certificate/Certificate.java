package dev.tideline.plan.certificate;

import dev.tideline.plan.Plan;
import java.util.List;

/**
 * A plan, with the claim for each step of when its rows may leave.
 *
 * @param delay the wait that this step adds to that of its inputs
 * @param reason why, for people
 */
public record Certificate(
        Plan plan, List<Certificate> inputs, Release release, Wait delay, EdgeType type, String reason) {
    /** The longest wait that this step's rows face, its inputs included. */
    public Wait waits() {
        Wait longest = delay;
        for (Certificate input : inputs) {
            longest = longest.orLonger(input.waits());
        }
        return longest;
    }

    /** Whether it is a join or an EXCEPT that gives no row for a right one, but only as its right input ends. */
    public boolean needsRightFirst() {
        return release instanceof Release.AfterRight
                || release instanceof Release.ByFrontier
                        && (plan instanceof Plan.SetOperation
                                || plan instanceof Plan.Join join
                                        && !join.kind().keepsRightColumns());
    }

    /** How many steps, from here down, wait for all partitions of some input. */
    public int barriers() {
        int barriers = delay == Wait.BARRIER ? 1 : 0;
        for (Certificate input : inputs) {
            barriers += input.barriers();
        }
        return barriers;
    }
}
