package dev.tideline.acceptance.queries;

import java.util.List;
import java.util.stream.Collectors;

/** A column or an expression. A list of them is a scope: what an expression may be made of. */
record Term(String sql, Kind kind) {
    static String list(List<Term> terms) {
        return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
    }

    /** A column's name without its table. */
    String name() {
        return sql.substring(sql.indexOf('.') + 1);
    }
}
