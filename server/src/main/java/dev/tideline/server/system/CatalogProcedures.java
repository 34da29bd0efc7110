package dev.tideline.server.system;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.catalog.state.FunctionHead;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.columns.ObjectIds;
import dev.tideline.columns.Type;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.TypeRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The rows of pg_proc: the functions that declare their types, those that pg_type names, and users' aggregates and functions. */
final class CatalogProcedures {
    record Procedure(
            long oid,
            String name,
            int result,
            List<Integer> parameters,
            boolean isAggregate,
            String source,
            Optional<ListedFunction> users) {
        Procedure(long oid, String name, int result, List<Integer> parameters, boolean isAggregate, String source) {
            this(oid, name, result, parameters, isAggregate, source, Optional.empty());
        }

        Optional<FunctionHead> head() {
            return users.map(ListedFunction::head);
        }

        String schema() {
            return users.map(function -> function.name().schema()).orElse(isAggregate ? "public" : "pg_catalog");
        }
    }

    static final long INTERNAL_LANGUAGE = 12;
    static final long SQL_LANGUAGE = 14;

    private static final long FIRST_OID = 7_000;
    private static final List<Procedure> BUILT_IN = new ArrayList<>();
    private static final Map<String, Long> OF_TYPES = new HashMap<>();

    static {
        CatalogTypes.all().forEach(entry -> {
            int own = entry.function("").equals("array_")
                    ? CatalogTypes.ANY_ARRAY
                    : entry.type().oid();
            int text = Type.TEXT.postgres().oid();
            int bytes = Type.BYTEA.postgres().oid();
            OF_TYPES.computeIfAbsent(entry.function("in"), name -> add(name, own, List.of(text)));
            OF_TYPES.computeIfAbsent(entry.function("out"), name -> add(name, text, List.of(own)));
            OF_TYPES.computeIfAbsent(entry.function("recv"), name -> add(name, own, List.of(bytes)));
            OF_TYPES.computeIfAbsent(entry.function("send"), name -> add(name, bytes, List.of(own)));
        });
        Stream.of(Function.values())
                .flatMap(function -> function.declaration().signatures().stream())
                .forEach(signature -> signature.names().stream()
                        .filter(name -> Character.isLetter(name.charAt(0)))
                        .forEach(name -> add(
                                name,
                                oidOf(signature.result()),
                                signature.parameters().stream()
                                        .map(CatalogProcedures::oidOf)
                                        .toList())));
    }

    private CatalogProcedures() {}

    static Stream<Procedure> all(Viewer viewer) {
        Oids oids = new Oids();
        List<Procedure> all = new ArrayList<>(BUILT_IN);
        viewer.objects()
                .functions()
                .forEach(function -> all.add(new Procedure(
                        oids.next(function.oid() - Oids.FIRST),
                        function.name().name(),
                        function.resultOid(),
                        function.head().parameters().stream()
                                .map(parameter -> parameter.type().postgres().oid())
                                .toList(),
                        false,
                        function.stored().query(),
                        Optional.of(function))));
        new TreeMap<>(viewer.get().aggregates()).forEach((name, bytes) -> {
            SavedAggregate saved = SavedAggregate.decode(bytes);
            Definition definition = saved.function().definition();
            all.add(new Procedure(
                    oids.next(name.hashCode()),
                    name,
                    definition.resultType().postgres().oid(),
                    definition.parameters().stream()
                            .map(argument -> argument.type().postgres().oid())
                            .toList(),
                    true,
                    saved.text()));
        });
        return all.stream();
    }

    /** One of a type's functions, as a REGPROC. */
    static String ofType(CatalogTypes.Entry type, String suffix) {
        String name = type.function(suffix);
        return ObjectIds.pack(Objects.requireNonNull(OF_TYPES.get(name)), name);
    }

    private static long add(String name, int result, List<Integer> parameters) {
        BUILT_IN.add(new Procedure(FIRST_OID + BUILT_IN.size(), name, result, parameters, false, name));
        return BUILT_IN.getLast().oid();
    }

    private static int oidOf(TypeRule rule) {
        return switch (rule) {
            case TypeRule.Exactly exactly -> exactly.type().postgres().oid();
            case TypeRule.Generic.ELEMENT -> CatalogTypes.ANY_ELEMENT;
            case TypeRule.Generic.ARRAY -> CatalogTypes.ANY_ARRAY;
            case TypeRule.Generic.ANY -> CatalogTypes.ANY;
        };
    }

    static CatalogRows<?> rows(Viewer viewer) {
        VisibleRoles roles = viewer.objects().roles();
        return CatalogRows.of(all(viewer))
                .with("oid", Procedure::oid)
                .with("proname", Procedure::name)
                .with(
                        "pronamespace",
                        function -> function.users()
                                .map(ListedFunction::schemaOid)
                                .orElse(
                                        function.isAggregate()
                                                ? VisibleObjects.PUBLIC_OID
                                                : VisibleObjects.CATALOG_OID))
                .with("prokind", function -> function.isAggregate() ? "a" : "f")
                .with("pronargs", function -> function.parameters().size())
                .with("prorettype", Procedure::result)
                .with("proargtypes", Procedure::parameters)
                .with("prosrc", Procedure::source)
                .with(
                        "proowner",
                        function -> roles.oidOf(function.users()
                                .map(listed -> listed.details().owner())
                                .orElseGet(() -> function.isAggregate()
                                        ? viewer.directory().ownerOfAggregate(function.name())
                                        : Grantees.BUILT_IN)))
                .with("prolang", function -> function.users().isPresent() ? SQL_LANGUAGE : INTERNAL_LANGUAGE)
                .with(
                        "provolatile",
                        function -> function.head()
                                .map(head -> head.volatility().substring(0, 1))
                                .orElse("i"))
                .with(
                        "proisstrict",
                        function ->
                                function.head().filter(FunctionHead::isStrict).isPresent())
                .with(
                        "proretset",
                        function -> function.head()
                                .filter(head -> head.result() != FunctionHead.Result.VALUE)
                                .isPresent())
                .with(
                        "pronargdefaults",
                        function -> function.head().stream()
                                .flatMap(head -> head.parameters().stream())
                                .filter(parameter -> parameter.otherwise().isPresent())
                                .count())
                .with(
                        "proargnames",
                        function -> function.head()
                                .map(head -> head.parameters().stream()
                                        .map(FunctionHead.Parameter::name)
                                        .toList())
                                .filter(names -> names.stream().anyMatch(name -> !name.isEmpty()))
                                .orElse(null))
                .with(
                        "prosqlbody",
                        function -> function.users()
                                .map(listed -> listed.stored().query())
                                .orElse(null))
                .with("proparallel", function -> function.users().isPresent() ? "u" : "s");
    }
}
