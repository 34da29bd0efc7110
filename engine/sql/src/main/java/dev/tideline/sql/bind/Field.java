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

    /** The name of one that a star leaves out, but that may be asked for. */
    static String unstarred(String name) {
        return hidden(hidden(name));
    }

    static boolean isUnstarred(String name) {
        return name.startsWith(HIDDEN + HIDDEN);
    }

    boolean answersTo(String wanted) {
        return name.equals(wanted) || (isUnstarred(name) && name.equals(unstarred(wanted)));
    }

    boolean isHidden() {
        return name.startsWith(HIDDEN);
    }
}
