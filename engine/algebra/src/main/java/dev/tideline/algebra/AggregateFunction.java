package dev.tideline.algebra;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.columns.Type;
import java.util.List;

/** Names an aggregate in a plan, in a form that can travel between nodes. */
public sealed interface AggregateFunction {
    /**
     * COUNT without arguments counts rows. ARG_MIN and ARG_MAX take the value, any tie-breakers, and then the key, and
     * compare them from last to first. Unlike other arguments, a tie-breaker that is NULL skips no row: it loses the tie.
     */
    /** Whether its state has exact sums of products, which take many times longer to merge and to finalize than a plain sum does. */
    default boolean sumsProducts() {
        return this instanceof BuiltIn builtIn
                && switch (builtIn) {
                    case VAR_POP,
                            VAR_SAMP,
                            STDDEV_POP,
                            STDDEV_SAMP,
                            COVAR_POP,
                            COVAR_SAMP,
                            REGR_SXY,
                            REGR_SLOPE,
                            REGR_INTERCEPT,
                            CORR,
                            REGR_R2 -> true;
                    default -> false;
                };
    }

    enum BuiltIn implements AggregateFunction {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX,
        BOOL_AND,
        BOOL_OR,
        BIT_AND,
        BIT_OR,
        ARG_MIN,
        ARG_MAX,
        VAR_POP,
        VAR_SAMP,
        STDDEV_POP,
        STDDEV_SAMP,
        /** These seven take two doubles: y, and then x. */
        COVAR_POP,
        COVAR_SAMP,
        REGR_SXY,
        REGR_SLOPE,
        REGR_INTERCEPT,
        CORR,
        REGR_R2,
        APPROX_COUNT_DISTINCT,
        HLL_SKETCH_AGG,
        HLL_UNION_AGG,
        /** What approx_percentile reads. */
        HISTOGRAM,
        /** A text, the delimiter that goes before it, and a text to sort by. */
        STRING_AGG,
        /** The value of a scalar subquery: NULL for no row, and an error for more than one. */
        SINGLE_VALUE
    }

    /**
     * An exact percentile. It has no state smaller than its values, so it is picked from them, and never accumulated.
     *
     * @param continuous whether to interpolate between the two nearest values
     */
    record Percentile(double fraction, boolean continuous, boolean descending) implements AggregateFunction {
        /** Where it lies among so many values, counting from zero. One more value moves it by at most one. */
        public double rank(long values) {
            return continuous ? fraction * (values - 1) : Math.max(0, Math.ceil(fraction * values) - 1);
        }

        @Override
        public String toString() {
            return continuous ? "percentile_cont" : "percentile_disc";
        }
    }

    /** The same merge, but its result is its partial state, as one value. {@link PackedStates} opens that. */
    record Unfinished(AggregateFunction function, Type resultType) implements AggregateFunction {
        @Override
        public String toString() {
            return "state of " + function;
        }
    }

    /**
     * Another aggregate, which gives NULL where that one would fail.
     *
     * @param givesError whether to give that error instead, as {@link dev.tideline.columns.RowErrors} does
     */
    record Tried(AggregateFunction function, Type resultType, boolean givesError) implements AggregateFunction {
        @Override
        public String toString() {
            return (givesError ? "error_of_" : "try_") + function;
        }
    }

    /**
     * An analyst's own aggregate, whole, since workers have no catalog to look it up in.
     *
     * @param laws what was proved when it was created
     * @param objection the counterexample or other reason why it is not mergeable; null if it is
     */
    record Defined(Definition definition, List<Law> laws, String objection) implements AggregateFunction {
        public boolean isMergeable() {
            return laws.containsAll(Law.MERGEABLE);
        }

        @Override
        public String toString() {
            return definition.name();
        }
    }
}
