package dev.tideline.server.system;

import dev.tideline.columns.Column;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.PlaceLimit;
import dev.tideline.columns.PostgresType;
import dev.tideline.columns.Type;
import dev.tideline.plan.function.QuotingFunctions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The rows of pg_type: our types, the names that PostgreSQL has for our TEXT and OID, and the pseudo-types that tools ask about. */
final class CatalogTypes {
    /** The element is zero unless it is an array. */
    record Entry(PostgresType type, int element) {
        /** The name of one of its four functions of input and output: in, out, recv or send. */
        String function(String suffix) {
            String name = type.shortName();
            if (type.category() == 'E') {
                return "text" + suffix;
            }
            return (name.startsWith("_")
                            ? "array_"
                            : name.matches("date|time.*|interval|numeric|uuid|jsonb?|record|void|trigger|any.*|pg_.*")
                                    ? name + "_"
                                    : name)
                    + suffix;
        }

        boolean isText() {
            return type.category() == 'S'
                    || (element != 0
                            && element < EnumLabels.FIRST_OID
                            && of(element).isText());
        }

        String storage() {
            return type.bytes() > 0 ? "p" : "x";
        }

        String alignment() {
            return switch (type.bytes()) {
                case 1, 16, 64 -> "c";
                case 2 -> "s";
                case 8 -> "d";
                default -> "i";
            };
        }

        long collation() {
            return isText() ? DEFAULT_COLLATION : 0;
        }
    }

    static final long DEFAULT_COLLATION = 100;
    static final int ANY = 2276;
    static final int ANY_ARRAY = 2277;
    static final int ANY_ELEMENT = 2283;

    private static final int VARCHAR = 1043;
    private static final Map<Integer, Entry> BY_OID = new LinkedHashMap<>();

    static {
        Type.all().stream()
                .filter(type -> !type.isArray())
                .forEach(type -> add(
                        type.postgres(),
                        type.asArray().isArray()
                                ? type.asArray().element().postgres().oid()
                                : 0));
        Stream.of(
                        new PostgresType(VARCHAR, 1015, "varchar", "character varying", -1, 'S'),
                        new PostgresType(1042, 1014, "bpchar", "character", -1, 'S'),
                        new PostgresType(19, 1003, "name", "name", 64, 'S'),
                        new PostgresType(705, 0, "unknown", "unknown", -2, 'X'),
                        new PostgresType(ANY, 0, "any", "\"any\"", 4, 'P'),
                        new PostgresType(ANY_ARRAY, 0, "anyarray", "anyarray", -1, 'P'),
                        new PostgresType(ANY_ELEMENT, 0, "anyelement", "anyelement", 4, 'P'),
                        new PostgresType(2278, 0, "void", "void", 4, 'P'),
                        new PostgresType(2279, 0, "trigger", "trigger", 4, 'P'))
                .forEach(type -> add(type, 0));
    }

    private CatalogTypes() {}

    static Stream<Entry> all() {
        return BY_OID.values().stream();
    }

    static Entry of(int oid) {
        return Objects.requireNonNull(BY_OID.get(oid));
    }

    static Entry of(Column column) {
        if (column.type().element().enumLabels().isPresent()) {
            return new Entry(
                    column.type().postgres(),
                    column.type().isArray() ? column.type().element().postgres().oid() : 0);
        }
        return of(column.longest() > 0 ? VARCHAR : column.type().postgres().oid());
    }

    /** A struct's is a hash of its fields, by which format_type finds them again. */
    static int modifier(Column column) {
        if (!column.type().fields().isEmpty()) {
            return QuotingFunctions.declaration(column.type()).hashCode() & Integer.MAX_VALUE;
        }
        if (!column.placeLimit().equals(PlaceLimit.NONE)) {
            return column.placeLimit().modifier();
        }
        if (column.fractionDigits() < Column.ALL_FRACTION_DIGITS) {
            return column.fractionDigits();
        }
        // A query can make an array of CHAR(n), but only one of BPCHAR can be declared. That shows the same values.
        if (column.type().isArray() && column.type().element().kind() == Type.Kind.BPCHAR) {
            return -1;
        }
        return column.longest() > 0 ? column.longest() + 4 : column.type().modifier();
    }

    /** Each type's OID, by every way to write its name. */
    static Map<String, String> spellings() {
        Map<String, String> oids = new HashMap<>();
        Map<String, String> synonyms = Map.of("int4", "int", "numeric", "decimal", "float8", "float", "bpchar", "char");
        all().map(Entry::type)
                .forEach(type -> Stream.of(
                                type.shortName(),
                                quoted(type.shortName()),
                                quoted("pg_catalog", type.shortName()),
                                type.longName(),
                                synonyms.getOrDefault(type.shortName(), type.longName()))
                        .forEach(name -> {
                            oids.put(name, Integer.toString(type.oid()));
                            if (type.arrayOid() != 0) {
                                oids.put(name + "[]", Integer.toString(type.arrayOid()));
                            }
                        }));
        return oids;
    }

    /** As {@code to_regtype} spells any name that has a quote or a schema. */
    static String quoted(String... parts) {
        return '"' + String.join("\".\"", parts) + '"';
    }

    private static void add(PostgresType type, int element) {
        BY_OID.put(type.oid(), new Entry(type, element));
        if (type.arrayOid() != 0) {
            BY_OID.put(type.arrayOid(), new Entry(type.array(), type.oid()));
        }
    }
}
