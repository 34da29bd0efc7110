package dev.tideline.sql.bind;

import dev.tideline.sql.typing.TypedExpression;

/** A column as a query names it. */
record Field(String name, TypedExpression term) {}
