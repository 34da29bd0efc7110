package dev.tideline.catalog.state;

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
        AGGREGATE
    }
}
