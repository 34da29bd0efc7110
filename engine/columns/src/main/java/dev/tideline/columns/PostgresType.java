package dev.tideline.columns;

/**
 * What PostgreSQL's catalog says of a type.
 *
 * @param arrayOid that of an array of it, or zero
 * @param bytes the length of its binary form, or -1 if that varies
 * @param category as in {@code pg_type.typcategory}
 */
public record PostgresType(int oid, int arrayOid, String shortName, String longName, int bytes, char category) {}
