package dev.tideline.plan.certify;

import dev.tideline.plan.Plan;
import java.util.List;

/**
 * A plan, with the claim for each step of when its rows may leave.
 *
 * @param delay the wait that this step adds by itself
 */
public record Certificate(Plan plan, List<Certificate> inputs, Release release, Wait delay, String reason) {
    /** The longest wait that this step's rows face, its inputs included. */
    public Wait waits() {
        Wait longest = delay;
        for (Certificate input : inputs) {
            longest = longest.orLonger(input.waits());
        }
        return longest;
    }
}
