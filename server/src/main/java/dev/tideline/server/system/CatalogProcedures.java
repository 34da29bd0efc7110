package dev.tideline.server.system;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.columns.ObjectIds;
import dev.tideline.columns.Type;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.TypeRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The rows of pg_proc: the functions that declare their types, those that pg_type names, and users' aggregates. */
final class CatalogProcedures {
    record Procedure(long oid, String name, int result, List<Integer> parameters, boolean isAggregate, String source) {}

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
}
