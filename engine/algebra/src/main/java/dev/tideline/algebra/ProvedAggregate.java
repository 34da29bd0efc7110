package dev.tideline.algebra;

import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** An aggregate that claims exactly the laws that were proved of it. */
record ProvedAggregate(Type resultType, List<Type> stateTypes, Set<Law> laws, Supplier<Accumulator> accumulators)
        implements Aggregate {
    @Override
    public boolean mergeable() {
        return laws.containsAll(Law.MERGEABLE);
    }

    @Override
    public boolean idempotent() {
        return mergeable() && laws.contains(Law.IDEMPOTENT);
    }

    @Override
    public Motion motion() {
        if (mergeable() && laws.contains(Law.RISES)) {
            return Motion.RISING;
        }
        return mergeable() && laws.contains(Law.FALLS) ? Motion.FALLING : Motion.UNKNOWN;
    }

    @Override
    public Motion motionGivenSign(boolean nonNegative) {
        if (mergeable() && laws.contains(Law.FOLLOWS_SIGN)) {
            return nonNegative ? Motion.RISING : Motion.FALLING;
        }
        return motion();
    }

    @Override
    public Accumulator newAccumulator() {
        return accumulators.get();
    }
}
