package dev.tideline.sql.bind;

import dev.tideline.sql.typing.TypedExpression;

/** A column as a query names it. */
record Field(String name, TypedExpression term) {
    /** Half of a surrogate pair, which no statement can hold. */
    private static final String HIDDEN = "\uD800";

    /** The name of a column that a star leaves out. */
    static String hidden(String name) {
        return HIDDEN + name;
    }

    boolean isHidden() {
        return name.startsWith(HIDDEN);
    }
}
