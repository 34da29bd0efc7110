package dev.tideline.catalog.state;

import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A schema, a table, a view or a function, as one state has it.
 *
 * @param id outlives any rename, and is never used again
 * @param name a relation's {@link RelationName#key}
 */
public record CatalogObject(Kind kind, long id, String name) {
    public enum Kind {
        SCHEMA,
        TABLE,
        VIEW,
        FUNCTION
    }

    /** It always exists. No version is negative, so no other object has its id. */
    public static final CatalogObject PUBLIC = new CatalogObject(Kind.SCHEMA, -1, RelationName.PUBLIC);

    public static CatalogObject of(Table table) {
        return new CatalogObject(Kind.TABLE, table.id(), table.name());
    }

    static CatalogObject of(StoredView view) {
        return new CatalogObject(view.function().isPresent() ? Kind.FUNCTION : Kind.VIEW, view.id(), view.name());
    }

    /** The schema that it is, or is in. */
    public String schema() {
        return kind == Kind.SCHEMA ? name : RelationName.of(name).schema();
    }

    public boolean isTemporary() {
        return kind != Kind.SCHEMA && RelationName.of(name).isTemporary();
    }

    /** All that can be granted on it. */
    public List<Privilege> privileges() {
        return Stream.of(Privilege.values())
                .filter(privilege -> privilege.isForSchemas() == (kind == Kind.SCHEMA))
                .toList();
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + name;
    }
}
