package dev.tideline.acceptance.queries;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A table, a query or a FROM clause.
 *
 * @param rows a generous guess, which keeps joins from exploding
 */
record Relation(String sql, List<Term> columns, double rows) {
    /** A query whose columns are called c1, c2 and so on. */
    static Relation query(String sql, List<Kind> kinds, double rows) {
        return new Relation(
                sql,
                IntStream.range(0, kinds.size())
                        .mapToObj(index -> new Term("c" + (index + 1), kinds.get(index)))
                        .toList(),
                rows);
    }

    Relation spelled(String other) {
        return new Relation(other, columns, rows);
    }

    /** A query that can be given an ORDER BY and a LIMIT, whatever this one has. */
    Relation wrapped() {
        return spelled("SELECT * FROM (" + sql + ") whole");
    }

    Relation as(String alias) {
        return new Relation(
                sql + " " + alias,
                columns.stream()
                        .map(column -> new Term(alias + "." + column.sql(), column.kind()))
                        .toList(),
                rows);
    }

    Term column(String name) {
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    List<Kind> kinds() {
        return columns.stream().map(Term::kind).toList();
    }
}
