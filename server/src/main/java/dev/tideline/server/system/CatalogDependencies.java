package dev.tideline.server.system;

import dev.tideline.catalog.state.NameConstant;
import dev.tideline.catalog.state.StoredView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of pg_depend, from which pg_dump orders its statements, and dbt learns what a view reads. */
final class CatalogDependencies {
    /** The system tables and the foreign server belong to this extension, so that pg_dump leaves them out. */
    static final long EXTENSION = 14_000;

    /** The one server and wrapper that all foreign tables are said to have. */
    static final long FILES = 14_001;

    private static final String CLASS = "pg_class";
    private static final String PROCEDURE = "pg_proc";
    private static final String CONSTRAINT = "pg_constraint";
    private static final String RULE = "pg_rewrite";

    private record Dependency(String catalog, long object, String onCatalog, long onObject, int onColumn, String kind) {
        Dependency(String catalog, long object, String onCatalog, long onObject, String kind) {
            this(catalog, object, onCatalog, onObject, 0, kind);
        }
    }

    private CatalogDependencies() {}

    static CatalogRows<?> of(Viewer viewer) {
        VisibleObjects objects = viewer.objects();
        Map<String, Long> oids = objects.relations()
                .collect(Collectors.toMap(relation -> relation.name().key(), ListedRelation::oid));
        List<Dependency> all = new ArrayList<>(List.of(
                ofExtension("pg_namespace", VisibleObjects.SYSTEM_OID),
                ofExtension("pg_foreign_server", FILES),
                ofExtension("pg_foreign_data_wrapper", FILES)));
        objects.indexes()
                .forEach(entry -> all.add(new Dependency(
                        CLASS, entry.index().oid(), CLASS, entry.table().oid(), "a")));
        objects.sequences()
                .forEach(entry -> all.add(new Dependency(
                        CLASS,
                        entry.relation().oid(),
                        CLASS,
                        entry.table().oid(),
                        entry.column().number(),
                        "i")));
        objects.relations().forEach(relation -> {
            long oid = relation.oid();
            if (relation.schemaOid() == VisibleObjects.SYSTEM_OID) {
                all.add(ofExtension(CLASS, oid));
            } else if (relation.stored().isPresent()) {
                all.add(new Dependency(CLASS, oid, "pg_namespace", relation.schemaOid(), "n"));
            }
            objects.viewOf(relation).ifPresent(view -> {
                all.add(new Dependency(RULE, oid, CLASS, oid, "i"));
                view.relations().stream()
                        .flatMap(name -> Stream.ofNullable(oids.get(name)))
                        .forEach(read -> all.add(new Dependency(RULE, oid, CLASS, read, "n")));
                view.constants().stream()
                        .filter(constant -> constant.kind() == NameConstant.Kind.INDEX)
                        .flatMap(constant -> namedBy(constant, objects))
                        .forEach(index -> all.add(new Dependency(RULE, oid, CLASS, index.oid(), "n")));
            });
        });
        Map<String, Long> functions = objects.functions()
                .collect(Collectors.toMap(function -> function.stored().name(), ListedFunction::oid));
        objects.relations()
                .forEach(relation -> objects.viewOf(relation)
                        .ifPresent(
                                view -> all.addAll(on(PROCEDURE, functions, view.relations(), RULE, relation.oid()))));
        Map<String, Long> aggregates = CatalogProcedures.all(viewer)
                .filter(CatalogProcedures.Procedure::isAggregate)
                .collect(Collectors.toMap(CatalogProcedures.Procedure::name, CatalogProcedures.Procedure::oid));
        objects.functions().forEach(function -> {
            StoredView body = function.stored();
            all.add(new Dependency(PROCEDURE, function.oid(), "pg_namespace", function.schemaOid(), "n"));
            all.addAll(on(CLASS, oids, body.relations(), PROCEDURE, function.oid()));
            all.addAll(on(PROCEDURE, functions, body.relations(), PROCEDURE, function.oid()));
            all.addAll(on(PROCEDURE, aggregates, body.aggregates(), PROCEDURE, function.oid()));
        });
        CatalogTables.listDefaults(objects)
                .forEach(value -> namedBy(value.column(), objects)
                        .forEach(named -> all.add(new Dependency("pg_attrdef", value.oid(), CLASS, named.oid(), "n"))));
        if (viewer.isDumping()) {
            all.addAll(afterRows(viewer));
        }
        return CatalogRows.of(all.stream())
                .with("classid", entry -> PostgresCatalog.oidOf(entry.catalog()))
                .with("objid", Dependency::object)
                .with("refclassid", entry -> PostgresCatalog.oidOf(entry.onCatalog()))
                .with("refobjid", Dependency::onObject)
                .with("refobjsubid", Dependency::onColumn)
                .with("deptype", Dependency::kind);
    }

    /** A parallel restore adds a constraint or a policy once its table has its rows. Before that, it would fail their COPY. */
    private static List<Dependency> afterRows(Viewer viewer) {
        List<Dependency> all = new ArrayList<>();
        List<CatalogConstraints.Listed> constraints =
                new CatalogConstraints(viewer).all().toList();
        Map<Long, Long> keysByIndex = constraints.stream()
                .filter(key -> key.reference().isEmpty() && key.index() != 0)
                .collect(Collectors.toMap(CatalogConstraints.Listed::index, CatalogConstraints.Listed::oid));
        for (CatalogConstraints.Listed each : constraints) {
            all.add(new Dependency(CONSTRAINT, each.oid(), CLASS, each.table().oid(), "a"));
            each.reference().ifPresent(target -> {
                all.add(new Dependency(
                        CONSTRAINT, each.oid(), CLASS, target.table().oid(), "n"));
                Long key = keysByIndex.get(each.index());
                if (key != null) {
                    all.add(new Dependency(CONSTRAINT, each.oid(), CONSTRAINT, key, "n"));
                } else if (each.index() != 0) {
                    all.add(new Dependency(CONSTRAINT, each.oid(), CLASS, each.index(), "n"));
                }
            });
        }
        ListedPolicies.all(viewer)
                .forEach(policy -> all.add(new Dependency("pg_policy", policy.oid(), CLASS, policy.table(), "a")));
        return all;
    }

    /** An object's on those of these names that are in one catalog. */
    private static List<Dependency> on(
            String onCatalog, Map<String, Long> oids, List<String> names, String catalog, long object) {
        return names.stream()
                .flatMap(name -> Stream.ofNullable(oids.get(name)))
                .map(needed -> new Dependency(catalog, object, onCatalog, needed, "n"))
                .toList();
    }

    /** The other relations that a column's default names. */
    private static Stream<ListedRelation> namedBy(ListedRelation.Attribute column, VisibleObjects objects) {
        return Optional.ofNullable(column.relation().details().defaults().get(column.ordinal())).stream()
                .flatMap(saved -> saved.constants().stream())
                .flatMap(constant -> namedBy(constant, objects))
                .filter(named -> named.oid() != column.relation().oid());
    }

    private static Stream<ListedRelation> namedBy(NameConstant constant, VisibleObjects objects) {
        return switch (constant.kind()) {
            case RELATION -> objects.relations().filter(relation -> hasId(relation, constant.id()));
            case INDEX ->
                objects.indexes()
                        .filter(entry -> hasId(entry.table(), constant.id())
                                && entry.definition().name().equals(constant.name()))
                        .map(VisibleObjects.Indexed::index);
            case BUILT_IN_RELATION, SCHEMA, ROLE -> Stream.<ListedRelation>empty();
        };
    }

    private static boolean hasId(ListedRelation relation, long id) {
        return relation.stored().filter(object -> object.id() == id).isPresent();
    }

    private static Dependency ofExtension(String catalog, long object) {
        return new Dependency(catalog, object, "pg_extension", EXTENSION, "e");
    }
}
