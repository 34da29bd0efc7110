package dev.tideline.plan.function;

import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How a function is evaluated: by a plain Java body, or by a kernel in {@code operators}. Those switch over the enums
 * here with no default, so a new constant does not compile until it has its kernel.
 */
public sealed interface Implementation {
    /** Arguments and result are boxed as their types' layouts say. It is not called if an argument is NULL. */
    interface Body {
        Object apply(Object[] arguments);
    }

    /** A body that is not called if an argument is NULL. It gives a boxed value, the bytes of one that is held as text, or null. */
    non-sealed interface OfValues extends Implementation {
        @Nullable
        Object apply(Arguments in);
    }

    /** A body that is called for NULLs too. */
    record SeeingNulls(OfValues body) implements Implementation {}

    /** A body that reads texts where they lie, and longs, and gives a text or a long. It makes no object for a row. */
    non-sealed interface OfTexts extends Implementation {
        void apply(TextCall call);
    }

    /** From one double to another, without boxing. */
    record OfDouble(DoubleUnaryOperator body) implements Implementation {}

    /** Operators and special forms. */
    enum Kernel implements Implementation {
        AND,
        OR,
        TRUTH_TEST,
        COMPARISON,
        IN,
        ARITHMETIC,
        CAST,
        SATURATING_CAST,
        EXACT_CAST,
        CHOICE,
        GREATEST_OR_LEAST,
        RANDOM,
        PARTITION_OF,
        SORT_KEY,
        ONLY_VALUE,
        GCD,
        ARRAY_ELEMENT,
        NAME_OID,
        LOOK_UP,
        OPAQUE,
        LIKE,
        REGEXP_LIKE,
        REGEXP_MATCH,
        REGEXP_MATCHES,
        REGEXP_COUNT,
        REGEXP_SUBSTR,
        REGEXP_SPLIT,
        REGEXP_REPLACE,
        REGEXP_EXTRACT
    }

    enum RoundingKernel implements Implementation {
        NEGATE,
        ABS,
        SIGN,
        ROUND,
        TRUNC,
        FLOOR,
        CEIL
    }

    enum ErrorKernel implements Implementation {
        SUCCEEDS,
        TRY,
        ERROR_OF,
        CHECKED
    }

    enum PowerKernel implements Implementation {
        SQRT,
        POWER,
        EXP,
        LN,
        LOG10,
        LOG
    }

    enum TimeKernel implements Implementation {
        DATE_TRUNC,
        EXTRACT,
        ADD_MONTHS,
        MAKE_DATE,
        TO_CHAR,
        OTHER_TO_CHAR,
        TO_TIMESTAMP,
        TO_NUMBER
    }

    enum IntervalKernel implements Implementation {
        MAKE,
        ELAPSED,
        AGE,
        SHIFT,
        ADD,
        NEGATE,
        MULTIPLY,
        DIVIDE,
        FIELD
    }

    enum ZoneKernel implements Implementation {
        TO_LOCAL,
        TO_MOMENT,
        SATURATING_TO_MOMENT,
        SHIFT,
        TRUNCATE,
        CAST
    }
}
