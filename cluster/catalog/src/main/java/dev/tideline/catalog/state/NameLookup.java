package dev.tideline.catalog.state;

import dev.tideline.columns.Since;

/** A name that a statement has looked up in the catalog. {@link NameMeaning} says what it found. */
public record NameLookup(Kind kind, String name) {
    public enum Kind {
        /** A table or a view, by its key. */
        RELATION,
        /** All the columns of the relation that has that key. */
        COLUMNS,
        /** By a key like a relation's. */
        INDEX,
        SCHEMA,
        /** All the relations of the schema of that name. */
        SCHEMA_CONTENT,
        LOCATION,
        /** A user, a group or a role. */
        GRANTEE,
        AGGREGATE,
        /** The types of the columns that the checks of a table name. */
        @Since(14)
        CHECKED_TYPES,
        /** The foreign keys to a table. */
        @Since(14)
        REFERENCES,
        /** An enum. */
        @Since(14)
        TYPE,
        /** The definitions that may name an enum. */
        @Since(14)
        MENTIONS
    }
}
