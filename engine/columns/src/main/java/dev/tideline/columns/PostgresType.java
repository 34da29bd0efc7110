package dev.tideline.columns;

import java.util.Locale;

/**
 * What PostgreSQL's catalog says of a type.
 *
 * @param arrayOid that of an array of it, or zero
 * @param bytes the length of its binary form, or -1 if that varies
 * @param category as in {@code pg_type.typcategory}
 */
public record PostgresType(int oid, int arrayOid, String shortName, String longName, int bytes, char category) {
    public PostgresType array() {
        return new PostgresType(arrayOid, 0, "_" + shortName, longName + "[]", -1, 'A');
    }

    static PostgresType namedAfter(Type.Kind kind, int oid, int arrayOid, int bytes, char category) {
        String name = kind.name().toLowerCase(Locale.ROOT);
        return new PostgresType(oid, arrayOid, name, name, bytes, category);
    }
}
