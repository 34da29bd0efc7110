package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The rules for the constraints of one table. A key is added as an index: see {@link IndexRules}. */
record ConstraintRules(Directory directory, CatalogObject relation) {
    Directory apply(ObjectChange.ConstraintChange change) {
        if (relation.kind() != CatalogObject.Kind.TABLE) {
            throw new Refusal(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name() + "\" is not a table");
        }
        return switch (change) {
            case ObjectChange.AddConstraint add -> add(add.constraint());
            case ObjectChange.DropConstraint drop -> drop(drop.name());
            case ObjectChange.RenameConstraint rename -> rename(rename.name(), rename.newName());
            case ObjectChange.ReleaseKey release -> release(release.name(), release.cascade());
            case ObjectChange.MoveReferences move -> moveReferences(move.ordinal(), move.successor());
        };
    }

    void requireFree(String name) {
        if (directory.hasConstraint(relation, name)) {
            throw new Refusal(
                    SqlState.DUPLICATE_OBJECT,
                    "constraint \"%s\" for relation \"%s\" already exists".formatted(name, relation.name()));
        }
    }

    private Directory add(Constraint added) {
        requireFree(added.name());
        added.columns().forEach(column -> ColumnRules.requireVisible(directory.definition(relation), column));
        Refusal.require(
                !(added instanceof Constraint.Check check)
                        || check.pieces().size() == check.columns().size() + 1,
                "a condition's pieces do not fit its columns");
        return with(Stream.concat(allBut(added.name()), Stream.of(added)));
    }

    private Directory drop(String name) {
        requireTaken(name);
        return key(name).isPresent() ? new IndexRules(directory, relation).without(name) : with(allBut(name));
    }

    private Directory rename(String name, String newName) {
        requireTaken(name);
        ConstraintRules rest = new ConstraintRules(drop(name), relation);
        return key(name)
                .map(key -> new IndexRules(rest.directory, relation)
                        .create(new Index(newName, key.columns(), key.uniqueness())))
                .orElseGet(() -> rest.add(directory.constraints(relation).stream()
                        .filter(constraint -> constraint.name().equals(name))
                        .map(constraint -> constraint.with(newName, constraint.columns()))
                        .findFirst()
                        .orElseThrow()));
    }

    private Directory release(String name, boolean cascade) {
        Table table = directory.definition(relation);
        Predicate<Constraint.ForeignKey> isOrphaned = key -> table.keys().stream()
                .filter(own -> Set.copyOf(own.columns()).equals(Set.copyOf(key.columnsOf(table))))
                .map(Index::name)
                .toList()
                .equals(List.of(name));
        if (!cascade && directory.referencesTo(relation).stream().anyMatch(found -> isOrphaned.test(found.key()))) {
            throw new Refusal(
                    SqlState.DEPENDENT_OBJECTS,
                    "cannot drop the key %s because a foreign key depends on it. Use CASCADE to drop that too."
                            .formatted(name));
        }
        return withReferences(key -> Optional.of(key).filter(isOrphaned.negate()));
    }

    private Directory moveReferences(int ordinal, int successor) {
        Table table = directory.definition(relation);
        return withReferences(key -> Optional.of(new Constraint.ForeignKey(
                key.name(),
                key.columns(),
                key.target(),
                key.columnsOf(table).stream()
                        .map(column -> column == ordinal ? successor : column)
                        .toList(),
                key.clauses())));
    }

    /** Changes or removes each foreign key to the table, also in tables that await an UNDROP. */
    private Directory withReferences(Function<Constraint.ForeignKey, Optional<Constraint.ForeignKey>> change) {
        return directory.with(directory.registry.withEach(details ->
                details.withConstraints(details.constraints().stream()
                        .<Constraint>flatMap(constraint ->
                                constraint instanceof Constraint.ForeignKey key && key.target() == relation.id()
                                        ? change.apply(key).stream()
                                        : Stream.of(constraint))
                        .toList())));
    }

    private void requireTaken(String name) {
        if (!directory.hasConstraint(relation, name)) {
            throw new Refusal(
                    SqlState.UNDEFINED_OBJECT,
                    "constraint \"%s\" of relation \"%s\" does not exist".formatted(name, relation.name()));
        }
    }

    private Optional<Index> key(String name) {
        return directory.definition(relation).keys().stream()
                .filter(key -> key.isConstraint() && key.name().equals(name))
                .findFirst();
    }

    /** Foreign keys whose targets are gone are forgotten here, since their names are free again. */
    private Stream<Constraint> allBut(String name) {
        return directory.constraints(relation).stream()
                .filter(constraint -> !constraint.name().equals(name));
    }

    Directory withoutLapsed() {
        return with(directory.constraints(relation).stream());
    }

    private Directory with(Stream<Constraint> all) {
        return directory.withDetails(relation.id(), details -> details.withConstraints(all.toList()));
    }
}
