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

    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    NEGATE,

    /** Converts its argument to the call's type. */
    CAST,
    /** Conditions and results in pairs, then the ELSE result. Branches not taken cannot fail. */
    CASE,
    COALESCE,
    /** A literal unit, then a timestamp. */
    DATE_TRUNC,
}
