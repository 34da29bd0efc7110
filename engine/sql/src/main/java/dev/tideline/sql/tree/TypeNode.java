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
    /** Whether {@link #plain} gives all of the type. */
    public boolean isPlain() {
        return intervalFields.isEmpty();
    }

    /** The name of a plain type. Any other is refused. */
    public TypeName plain() {
        if (!isPlain()) {
            throw span.place(SqlException.notSupported("The type " + this));
        }
        // As in PostgreSQL, how many dimensions are declared means nothing.
        return new TypeName(name.name(), name.modifiers(), dimensions > 0);
    }

    @Override
    public String toString() {
        return (name + " " + intervalFields).strip() + (dimensions > 0 ? "[]" : "");
    }
}
