package dev.tideline.sql.bind;

import dev.tideline.sql.typing.TypedExpression;

/** A column as a query names it. */
record Field(String name, TypedExpression term) {
/** No text of a statement can hold it, and so neither can a name. */
private static final String HIDDEN = "\0";

/** The name of a column that a star leaves out. */
static String hidden(String name) { return HIDDEN + name; }

boolean isHidden() { return name.startsWith(HIDDEN); }
}
