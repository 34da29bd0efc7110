package dev.tideline.catalog.state;

/**
 * What a constant such as {@code 't'::regclass} meant when its view or default was made, and so always means.
 *
 * @param written the text between its quotes
 * @param id the object's, or for an index its table's
 * @param name the object's at that time. Only a built-in relation's has its schema.
 */
public record NameConstant(Kind kind, String written, long id, String name) {
    public enum Kind {
        RELATION,
        BUILT_IN_RELATION,
        INDEX,
        SCHEMA,
        ROLE
    }

    /** The SQL type of the constant. */
    public String type() {
        return switch (kind) {
            case RELATION, BUILT_IN_RELATION, INDEX -> "regclass";
            case SCHEMA -> "regnamespace";
            case ROLE -> "regrole";
        };
    }
}
