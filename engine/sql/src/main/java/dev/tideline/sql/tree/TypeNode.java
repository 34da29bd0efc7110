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
    /** Whether the name is all of the type. */
    public boolean isPlain() {
        return dimensions == 0 && intervalFields.isEmpty();
    }

    /** The name of a plain type. Any other is refused. */
    public TypeName plain() {
        if (!isPlain()) {
            throw span.place(SqlException.notSupported("The type " + this));
        }
        return name;
    }

    @Override
    public String toString() {
        return (name + " " + intervalFields).strip() + (dimensions > 0 ? "[]" : "");
    }
}
