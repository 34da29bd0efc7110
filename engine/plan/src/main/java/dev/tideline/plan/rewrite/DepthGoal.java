package dev.tideline.plan.rewrite;

import dev.tideline.plan.Plan;
import java.util.OptionalLong;

/** A LIMIT that takes a recursion's rows by depth, and so needs none beyond the depth at which it is full. */
interface DepthGoal {
    DepthOrder order();

    /** How many rows fill it. */
    long wanted();

    /** A depth that is enough, if the rows up to this one fill it. */
    OptionalLong fullAt(long horizon, DepthTrials trials);

    /** The step that has the LIMIT and the recursion in it. */
    Plan step();

    /** What takes the step's place. The recursion no longer awaits a horizon there. */
    Plan settled(DepthTrials trials);
}
