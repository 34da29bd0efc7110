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

    /** Whether that very step is this one or beneath it, and is sealed by partition. */
    public boolean sealsByPartition(Plan step) {
        return step == plan && release instanceof Release.ByPartition
                || inputs.stream().anyMatch(input -> input.sealsByPartition(step));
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
