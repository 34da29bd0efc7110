package dev.tideline.sql.bind;

import dev.tideline.sql.typing.Term;

/** A column as a query names it. */
record Field(String name, Term term) {}
