package dev.tideline.server.system;

import dev.tideline.catalog.state.Constraint;
import dev.tideline.catalog.state.Directory;
import dev.tideline.columns.table.Index;
import dev.tideline.plan.function.QuotingFunctions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The constraints of the tables that one user may know of, as pg_constraint lists them. */
final class CatalogConstraints {
    private static final Map<String, String> ACTIONS =
            Map.of("RESTRICT", "r", "CASCADE", "c", "SET NULL", "n", "SET DEFAULT", "d");

    /**
     * @param kind as in {@code contype}
     * @param index the OID of a key's index, or of the one that a foreign key's columns have in its target; otherwise zero
     */
    record Listed(
            long oid,
            ListedRelation table,
            String name,
            String kind,
            String definition,
            List<Integer> columns,
            boolean isValidated,
            long index,
            Optional<Reference> reference) {}

    record Reference(ListedRelation table, List<Integer> columns, List<String> clauses) {}

    private final VisibleObjects objects;
    private final Directory directory;
    private final List<Listed> all = new ArrayList<>();
    private final Map<Long, ListedRelation> byId = new HashMap<>();
    private final Map<Long, List<VisibleObjects.Indexed>> keysByTable;
    private final Oids oids = new Oids();

    CatalogConstraints(Viewer viewer) {
        objects = viewer.objects();
        directory = viewer.get().directory();
        keysByTable = objects.indexes()
                .filter(entry -> entry.definition().isKey())
                .collect(Collectors.groupingBy(entry -> entry.table().oid()));
        objects.relations().forEach(table -> table.stored().ifPresent(stored -> byId.put(stored.id(), table)));
        // Some dumped clauses have their tables' OIDs.
        objects.relations().forEach(table -> oids.next(table.oid() - Oids.FIRST));
        DumpedDefinitions.checks(viewer)
                .forEach(check -> all.add(new Listed(
                        check.oid() == 0 ? oidOf(check.table(), check.name()) : check.oid(),
                        check.table(),
                        check.name(),
                        "c",
                        check.definition(),
                        List.of(),
                        check.isValidated(),
                        0,
                        Optional.empty())));
        objects.relations().forEach(table -> {
            keysOf(table).filter(key -> key.definition().isConstraint()).forEach(this::addKey);
            for (Constraint constraint : table.details().constraints()) {
                switch (constraint) {
                    case Constraint.Check check -> addCheck(table, check);
                    case Constraint.ForeignKey key -> addForeignKey(table, key);
                }
            }
        });
    }

    Stream<Listed> all() {
        return all.stream();
    }

    /** How many of this kind each table has, by its OID. */
    Map<Long, Long> counts(String kind) {
        return all().filter(each -> each.kind().equals(kind))
                .collect(Collectors.groupingBy(each -> each.table().oid(), Collectors.counting()));
    }

    /** The tables at either end of a foreign key. Tools look for such keys only where PostgreSQL would have triggers. */
    Set<Long> linkedTables() {
        return all().flatMap(each -> each.reference().stream()
                        .flatMap(target ->
                                Stream.of(each.table().oid(), target.table().oid())))
                .collect(Collectors.toSet());
    }

    CatalogRows<?> rows() {
        return CatalogRows.of(all())
                .with("oid", Listed::oid)
                .with("conname", Listed::name)
                .with("connamespace", each -> each.table().schemaOid())
                .with("contype", Listed::kind)
                .with("condeferrable", each -> hasClause(each, "DEFERRABLE"))
                .with("condeferred", each -> hasClause(each, "INITIALLY DEFERRED"))
                .with("convalidated", Listed::isValidated)
                .with("conrelid", each -> each.table().oid())
                .with("conindid", Listed::index)
                .with(
                        "confrelid",
                        each -> each.reference()
                                .map(target -> target.table().oid())
                                .orElse(0L))
                .with("confupdtype", each -> action(each, "ON UPDATE "))
                .with("confdeltype", each -> action(each, "ON DELETE "))
                .with(
                        "confmatchtype",
                        each -> each.reference().isEmpty() ? " " : hasClause(each, "MATCH FULL") ? "f" : "s")
                .with("connoinherit", each -> !each.kind().equals("c"))
                .with("conkey", each -> each.columns().isEmpty() ? null : numbers(each.table(), each.columns()))
                .with(
                        "confkey",
                        each -> each.reference()
                                .map(target -> numbers(target.table(), target.columns()))
                                .orElse(null))
                .with(
                        "conbin",
                        each -> each.kind().equals("c")
                                ? each.definition()
                                        .substring(
                                                "CHECK (".length(),
                                                each.definition().lastIndexOf(')'))
                                : null)
                .always("conislocal", true);
    }

    private void addKey(VisibleObjects.Indexed entry) {
        Index key = entry.definition();
        String definition = (key.isPrimaryKey() ? "PRIMARY KEY " : "UNIQUE ") + names(entry.table(), key.columns());
        all.add(new Listed(
                oidOf(entry.table(), key.name()),
                entry.table(),
                key.name(),
                key.isPrimaryKey() ? "p" : "u",
                definition,
                key.columns(),
                true,
                entry.index().oid(),
                Optional.empty()));
    }

    private void addCheck(ListedRelation table, Constraint.Check check) {
        String definition = "CHECK ((" + PortableTexts.inCheck(check, table.table()) + "))"
                + (check.isValidated() ? "" : " NOT VALID");
        all.add(new Listed(
                oidOf(table, check.name()),
                table,
                check.name(),
                "c",
                definition,
                check.columns().stream().distinct().toList(),
                check.isValidated(),
                0,
                Optional.empty()));
    }

    /** One to a table that the user may not know of is left out. */
    private void addForeignKey(ListedRelation table, Constraint.ForeignKey key) {
        ListedRelation target = byId.get(key.target());
        if (target == null || key.targetIn(directory).isEmpty()) {
            return;
        }
        List<Integer> columns = key.columnsOf(target.table());
        String definition = Stream.concat(
                        Stream.of(
                                "FOREIGN KEY",
                                names(table, key.columns()),
                                "REFERENCES",
                                objects.shortestName(target) + names(target, columns)),
                        key.clausesToShow().stream())
                .collect(Collectors.joining(" "));
        long index = keysOf(target)
                .filter(entry -> Set.copyOf(entry.definition().columns()).equals(Set.copyOf(columns)))
                .map(entry -> entry.index().oid())
                .findFirst()
                .orElse(0L);
        all.add(new Listed(
                oidOf(table, key.name()),
                table,
                key.name(),
                "f",
                definition,
                key.columns(),
                key.claimsValidity(),
                index,
                Optional.of(new Reference(target, columns, key.clauses()))));
    }

    private Stream<VisibleObjects.Indexed> keysOf(ListedRelation table) {
        return keysByTable.getOrDefault(table.oid(), List.of()).stream();
    }

    private long oidOf(ListedRelation table, String name) {
        return oids.next((table.oid() + " constraint " + name).hashCode());
    }

    private static boolean hasClause(Listed constraint, String clause) {
        return constraint
                .reference()
                .filter(target -> target.clauses().contains(clause))
                .isPresent();
    }

    private static String action(Listed constraint, String event) {
        return constraint.reference().isEmpty()
                ? " "
                : ACTIONS.entrySet().stream()
                        .filter(action -> hasClause(constraint, event + action.getKey()))
                        .map(Map.Entry::getValue)
                        .findFirst()
                        .orElse("a");
    }

    private static List<Integer> numbers(ListedRelation table, List<Integer> ordinals) {
        return ordinals.stream()
                .map(ordinal -> table.table().visibleOrdinals().indexOf(ordinal) + 1)
                .toList();
    }

    private static String names(ListedRelation table, List<Integer> ordinals) {
        return ordinals.stream()
                .map(ordinal ->
                        QuotingFunctions.name(table.table().column(ordinal).name()))
                .collect(Collectors.joining(", ", "(", ")"));
    }
}
