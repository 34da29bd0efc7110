package dev.tideline.plan;

/** The scalar functions, with PostgreSQL's meanings. All arithmetic is checked. */
public enum Function {
    /** Any number of arguments. Each is evaluated only for rows that the earlier ones left undecided. */
    AND,
    OR,
    NOT,
    IS_NULL,
    IS_NOT_NULL,
    IS_TRUE,

    /** Comparisons take two arguments of exactly the same type. */
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    NOT_DISTINCT,
    /** A value, then the literals to look for, all of one type. */
    IN,

    /**
     * Integer and double operands have the result's type. A decimal result takes integers and decimals
     * of any scale. A quotient of those is a NUMERIC, and is rounded. Dates count in days and timestamps in microseconds.
     */
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    NEGATE,
    /** A DIVIDE that gives a NUMERIC, rounded at a place that the dividend's own digits have no say in. So it keeps order. */
    ORDERLY_DIVIDE,

    /** Converts its argument to the call's type. A TIMESTAMPTZ is converted in UTC: other zones have functions of their own. */
    CAST,
    /**
     * A CAST to a 38-digit decimal of no smaller scale, for a value that is only compared with one of that type. It cannot
     * fail: a value that is too large becomes 10^38 units, with its sign, which lies just beyond all the type's values.
     */
    SATURATING_CAST,
    /** A CAST of a number to a decimal that fails rather than round. The column's name follows, for the error. */
    EXACT_CAST,
    /** Conditions and results in pairs, then the ELSE result. Branches not taken cannot fail. */
    CASE,
    COALESCE,
    /** These skip NULLs. */
    GREATEST,
    LEAST,
    /** A literal unit, then a timestamp. */
    DATE_TRUNC,
    /** A literal field, then a timestamp. Seconds, milliseconds and the epoch are decimals that count microseconds. */
    EXTRACT,
    /** A timestamp, then a number of months. */
    ADD_MONTHS,
    MAKE_DATE,
    /** A timestamp, then a literal pattern. */
    TO_CHAR,

    /** A text, then a literal pattern. */
    TO_TIMESTAMP,
    /** Months, days and microseconds, as BIGINTs or as doubles. A fraction passes down to the next part. */
    MAKE_INTERVAL,
    /** The interval of so many microseconds, with its whole days taken out. */
    ELAPSED,
    /** Two local times, then whether the first is the earlier. In a repeated hour the times themselves do not say. */
    AGE,
    /** A timestamp plus an interval. */
    SHIFT,
    INTERVAL_ADD,
    INTERVAL_NEGATE,
    /** An interval, then a double. */
    INTERVAL_MULTIPLY,
    INTERVAL_DIVIDE,
    /** A literal field, then an interval. Gives a BIGINT, which counts microseconds wherever a fraction is possible. */
    INTERVAL_FIELD,
    /** A seed, then values that identify a row. Gives a double in [0, 1) that depends on nothing else. */
    RANDOM,
    /** A literal number of partitions, then the values of a partition key. Gives the partition that they belong to. */
    PARTITION_OF,
    /** A value, then whether it sorts descending and whether NULLs come first. Such texts, joined, sort as the rows do. */
    SORT_KEY,

    /** A correlated subquery's value, then how many rows it had: an error if more than one. */
    ONLY_VALUE,
    /** Whether its argument can be worked out for the row without an error. It never fails itself. */
    SUCCEEDS,

    ABS,
    SIGN,
    /** A number, then perhaps how many digits to keep after the point. */
    ROUND,
    TRUNC,
    FLOOR,
    CEIL,
    BIT_AND,
    BIT_OR,
    BIT_XOR,
    GCD,

    /** These take and give doubles, or else take exact numbers and give a decimal. */
    SQRT,
    POWER,
    EXP,
    LN,
    LOG10,
    /** An exact base, then an exact number. Gives a decimal. */
    LOG,

    /** These take and give doubles. */
    CBRT,
    SIN,
    COS,
    TAN,
    ASIN,
    ACOS,
    ATAN,
    ATAN2,
    SINH,
    COSH,
    TANH,

    /** Two texts; NULL if either is. Positions and lengths in all text functions count code points. */
    CONCAT,
    LENGTH,
    OCTET_LENGTH,
    LOWER,
    UPPER,
    INITCAP,
    REVERSE,
    SUBSTRING,
    LEFT,
    RIGHT,
    STRPOS,
    STARTS_WITH,
    REPLACE,
    SPLIT_PART,
    LTRIM,
    RTRIM,
    LPAD,
    RPAD,
    REPEAT,
    ASCII,
    CHR,
    MD5,
    TRANSLATE,
    /** A text, a pattern and an escape character. */
    LIKE,
    /** A text, a pattern and flags. */
    REGEXP_LIKE,
    /** A text, a pattern, a replacement and flags. */
    REGEXP_REPLACE,
    /** A text, a pattern and flags. The first group of the first match, or the match if there is no group, or NULL. */
    REGEXP_EXTRACT,

    /**
     * A TIMESTAMPTZ, then the name of a zone. Gives what its clocks showed. Clocks are put back, so neither this nor any
     * other function of a zone keeps order.
     */
    TO_LOCAL,
    /** A TIMESTAMP, then the name of the zone whose clocks showed it. Gives the moment. */
    TO_MOMENT,
    /** The same, for a value that is only compared. It cannot fail: one that is too late becomes the last moment. */
    SATURATING_TO_MOMENT,
    /** A TIMESTAMPTZ, an interval and a zone. Months and days are added on the zone's clocks, and the rest as time that passes. */
    SHIFT_IN_ZONE,
    /** A TIMESTAMPTZ, a literal number of microseconds and a zone. Takes off what the local time has beyond a multiple of those. */
    TRUNCATE_IN_ZONE,
    /** A TIMESTAMPTZ or a text, then a zone. Converts it to the other. */
    CAST_IN_ZONE,
}
