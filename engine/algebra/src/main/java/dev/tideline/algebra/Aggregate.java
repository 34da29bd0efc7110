package dev.tideline.algebra;

import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Type;
import java.util.List;

/** An aggregate bound to its argument types: lift each row, merge in any order, finalize once. */
public interface Aggregate {
    Type resultType();

    /** The columns in which partial states travel between nodes. */
    List<Type> stateTypes();

    /** Whether partial states may be merged in any order and grouping. */
    boolean mergeable();

    /** Whether merging the same input twice is harmless. If not, it needs exactly-once input. */
    boolean idempotent();

    /** How the result moves as input arrives, whatever that input is. */
    Motion motion();

    /** How the result moves if every argument is finite and has the given sign, or is zero. */
    Motion motionGivenSign(boolean nonNegative);

    Accumulator newAccumulator();
}
