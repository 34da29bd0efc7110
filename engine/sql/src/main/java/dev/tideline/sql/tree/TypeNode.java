package dev.tideline.sql.tree;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.syntax.TypeName;

/**
 * A type as it is written.
 *
 * @param intervalFields a qualifier such as "day to second", or nothing
 * @param dimensions zero unless it is an array of the named type
 */
public record TypeNode(TypeName name, String intervalFields, int dimensions, Span span) {
    /** The name, if that is all of the type. Any other type is refused. */
    public TypeName plain() {
        if (dimensions > 0) {
            throw span.place(SqlException.notSupported("The array type " + name + "[]"));
        }
        if (!intervalFields.isEmpty()) {
            throw span.place(SqlException.notSupported("The type interval " + intervalFields));
        }
        return name;
    }
}
