package dev.tideline.columns;

import org.jspecify.annotations.Nullable;

/** The values of OID, and of REGCLASS and its kin. */
public final class ObjectIds {
    static final long GREATEST = 0xFFFF_FFFFL;

    private ObjectIds() {}

    /** As in PostgreSQL, a negative INTEGER stands for its bits. */
    public static long of(long number) {
        if (number < Integer.MIN_VALUE || number > GREATEST) {
            throw new SqlException(SqlState.OVERFLOW, "OID out of range");
        }
        return number & GREATEST;
    }

    static long read(byte[] bytes, int from, int to) {
        int start = Utf8.start(bytes, from, to);
        return of(NumberText.parseInteger(Type.BIGINT, bytes, start, Utf8.end(bytes, start, to)));
    }

    /** An object without a name prints as its number. */
    public static String pack(long oid, @Nullable String name) {
        return oid + " " + (name != null ? name : oid == 0 ? "-" : Long.toString(oid));
    }

    public static long oidOf(Object value) {
        String packed = (String) value;
        return Long.parseLong(packed, 0, packed.indexOf(' '), 10);
    }
}
