package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Table;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What each {@link ObjectChange.EnumChange} does. Every column has its enum's labels, so a change reaches all that use it. */
record EnumRules(Directory directory, Permissions permissions, long version) {
    private static final int MOST_ENUMS = 1000;

    /** Every plan that reads such a column carries them. */
    private static final int MOST_LABELS = 1000;

    private static final int LONGEST_LABEL_BYTES = 63;

    Directory apply(ObjectChange.EnumChange change, long newId) {
        return switch (change) {
            case ObjectChange.CreateEnum(long schema, String name, List<String> labels) -> {
                permissions.require(Privilege.CREATE, directory.existing(schema));
                int oid = freeOid(newId);
                if (directory.enums().size() >= MOST_ENUMS) {
                    throw new Refusal(SqlState.RESOURCE_LIMIT, "There can be no more than " + MOST_ENUMS + " enums.");
                }
                EnumLabels made = new EnumLabels(oid, free(name), checked(labels));
                yield with(oid, Optional.of(new StoredEnum(made, schema, permissions.user())));
            }
            case ObjectChange.AddLabel add -> {
                StoredEnum old = owned(add.oid());
                yield redefined(old, old.type().name(), checked(added(old.type().labels(), add)));
            }
            case ObjectChange.RenameEnum(int oid, String name) ->
                redefined(owned(oid), free(name), owned(oid).type().labels());
            case ObjectChange.SetEnumOwner(int oid, long owner) ->
                with(
                        oid,
                        Optional.of(new StoredEnum(owned(oid).type(), owned(oid).schema(), owner)));
            case ObjectChange.DropEnum(int oid) -> drop(oid);
        };
    }

    /** Refuses new columns whose statement saw an enum that has changed since. */
    static void requireCurrent(List<Column> columns, Directory directory) {
        columns.stream()
                .flatMap(column -> column.type().element().enumLabels().stream())
                .forEach(seen -> {
                    if (directory.enums().stream()
                            .noneMatch(stored -> stored.type().equals(seen))) {
                        throw new Refusal(SqlState.CONCURRENT_CHANGE, "type \"" + seen.name() + "\" has changed");
                    }
                });
    }

    /** It is scattered, so that a dropped type's is not soon given again. Ids may differ only in their high bits. */
    private int freeOid(long newId) {
        for (long place = (newId * 0x9E3779B97F4A7C15L) >>> 35; ; place++) {
            int oid = EnumLabels.FIRST_OID + 2 * Math.floorMod(place, EnumLabels.FIRST_OID / 2);
            if (find(oid).isEmpty()) {
                return oid;
            }
        }
    }

    private Directory drop(int oid) {
        StoredEnum dropped = existing(oid);
        if (!permissions.owns(directory.existing(dropped.schema()))) {
            owned(oid);
        }
        for (CatalogObject relation : directory.relations().toList()) {
            if (!directory.isDropped(relation.id())
                    && directory.definition(relation).visibleColumns().stream()
                            .anyMatch(column -> isOf(column, dropped))) {
                throw new Refusal(
                        SqlState.DEPENDENT_OBJECTS,
                        "cannot drop type %s because %s has a column of it"
                                .formatted(
                                        dropped.type().name(), permissions.knows(relation) ? relation : "a relation"));
            }
        }
        // A dropped table that is brought back has its labels as texts.
        return with(oid, Optional.empty()).with(retypedTables(dropped, Type.TEXT));
    }

    private Directory redefined(StoredEnum old, String name, List<String> labels) {
        EnumLabels changed = new EnumLabels(old.type().oid(), name, labels);
        Tables tables = retypedTables(old, changed.type());
        Views views = directory.views.withLossAt(version);
        for (StoredView view : directory.views.byName().values()) {
            if (view.columns().stream().anyMatch(column -> isOf(column, old))) {
                views = views.with(view.withColumns(retyped(view.columns(), old, changed.type())));
            }
        }
        return with(changed.oid(), Optional.of(new StoredEnum(changed, old.schema(), old.owner())))
                .with(tables)
                .with(views);
    }

    private Tables retypedTables(StoredEnum old, Type changed) {
        Tables tables = directory.tables;
        for (StoredTable stored : directory.tables.byId().values()) {
            Table table = stored.table();
            if (table.columns().stream().anyMatch(column -> isOf(column, old))) {
                tables = tables.redefine(table.withColumns(retyped(table.columns(), old, changed)));
            }
        }
        return tables;
    }

    private static List<Column> retyped(List<Column> columns, StoredEnum old, Type changed) {
        return columns.stream()
                .map(column -> isOf(column, old)
                        ? new Column(
                                column.name(),
                                column.type().isArray() ? Type.arrayOf(changed) : changed,
                                column.nullable())
                        : column)
                .toList();
    }

    private static boolean isOf(Column column, StoredEnum stored) {
        return column.type()
                .element()
                .enumLabels()
                .filter(own -> own.oid() == stored.type().oid())
                .isPresent();
    }

    private static List<String> added(List<String> old, ObjectChange.AddLabel add) {
        int neighbour = add.neighbour().map(old::indexOf).orElse(old.size() - 1);
        if (add.neighbour().isPresent() && neighbour < 0) {
            throw new Refusal(
                    SqlState.INVALID_PARAMETER, "\"" + add.neighbour().get() + "\" is not an existing enum label");
        }
        if (old.contains(add.label())) {
            throw new Refusal(SqlState.DUPLICATE_OBJECT, "enum label \"" + add.label() + "\" already exists");
        }
        List<String> labels = new ArrayList<>(old);
        labels.add(add.isBefore() ? neighbour : neighbour + 1, add.label());
        return List.copyOf(labels);
    }

    private static List<String> checked(List<String> labels) {
        if (labels.size() > MOST_LABELS
                || labels.stream()
                        .anyMatch(label -> label.getBytes(StandardCharsets.UTF_8).length > LONGEST_LABEL_BYTES)) {
            throw new Refusal(
                    SqlState.INVALID_PARAMETER,
                    "An enum has at most %d labels, of at most %d bytes.".formatted(MOST_LABELS, LONGEST_LABEL_BYTES));
        }
        if (Set.copyOf(labels).size() < labels.size()) {
            throw new Refusal(SqlState.DUPLICATE_OBJECT, "an enum cannot have a label twice");
        }
        return labels;
    }

    private String free(String name) {
        if (directory.enumNamed(name).isPresent()) {
            throw new Refusal(
                    SqlState.DUPLICATE_OBJECT,
                    "type \"" + name + "\" already exists. Types of all schemas need different names.");
        }
        return name;
    }

    private StoredEnum owned(int oid) {
        StoredEnum stored = existing(oid);
        if (!permissions.actsAs(stored.owner())) {
            throw new Refusal(
                    SqlState.NO_PRIVILEGE,
                    "must be owner of type " + stored.type().name());
        }
        return stored;
    }

    private StoredEnum existing(int oid) {
        return find(oid).orElseThrow(() -> new Refusal(SqlState.CONCURRENT_CHANGE, "the type has been dropped"));
    }

    private Optional<StoredEnum> find(int oid) {
        return directory.enums().stream()
                .filter(stored -> stored.type().oid() == oid)
                .findFirst();
    }

    private Directory with(int oid, Optional<StoredEnum> changed) {
        return directory.with(directory.registry.withEnums(Stream.concat(
                        directory.enums().stream()
                                .filter(stored -> stored.type().oid() != oid),
                        changed.stream())
                .toList()));
    }
}
