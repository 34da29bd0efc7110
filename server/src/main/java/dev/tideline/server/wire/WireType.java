package dev.tideline.server.wire;

import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import java.util.HashMap;
import java.util.Map;

/** A type as clients name it, by its OID. There is one instance for each OID. */
public final class WireType {
    private static final Map<Integer, WireType> BY_OID = new HashMap<>();

    static {
        Type.all().forEach(type -> register(type.postgres().oid(), type));
    }

    static final WireType TEXT = of(Type.TEXT);
    static final WireType NUMERIC = of(Type.numeric(0));
    static final WireType VARCHAR = register(1043, Type.VARCHAR);
    static final WireType BPCHAR = register(1042, PaddedTextType.MIXED);
    /** The client leaves the type to us. */
    static final WireType UNKNOWN = register(705, null);

    static {
        int name = 19;
        register(name, Type.TEXT);
        // The arrays of NAME, VARCHAR and BPCHAR.
        register(1003, Type.TEXT_ARRAY);
        register(1015, Type.arrayOf(Type.VARCHAR));
        register(1014, Type.arrayOf(PaddedTextType.MIXED));
    }

    final int oid;
    final Type type;

    private WireType(int oid, Type type) {
        this.oid = oid;
        this.type = type;
    }

    private static WireType register(int oid, Type type) {
        return BY_OID.computeIfAbsent(oid, _ -> new WireType(oid, type));
    }

    static WireType of(Type type) {
        return ofOid(type.postgres().oid());
    }

    /** Unlike a result, a parameter may be a VARCHAR, since that says how it is compared. */
    static WireType ofParameter(Type type) {
        return ofOid(type.declaredAs().oid());
    }

    static WireType ofOid(int oid) {
        if (oid >= EnumLabels.FIRST_OID) {
            return oid % 2 == 0 ? TEXT : of(Type.TEXT_ARRAY);
        }
        WireType known = oid == 0 ? UNKNOWN : BY_OID.get(oid);
        if (known == null) {
            throw SqlException.notSupported("A parameter of the type with OID " + oid);
        }
        return known;
    }

    /** What a client makes of a result column's description. What it does not know, it takes as text. */
    public static Type described(int oid, int modifier) {
        Type known = BY_OID.getOrDefault(oid, UNKNOWN).type;
        if (known != null && known.element().isNumeric() && modifier >= 0) {
            Type decimal = Type.decimal(modifier - 4 >> 16, modifier - 4 & 0xFFFF);
            return known.isArray() ? Type.arrayOf(decimal) : decimal;
        }
        if (known == null || known.element().kind() == Type.Kind.BPCHAR) {
            return known != null && known.isArray() ? Type.TEXT_ARRAY : Type.TEXT;
        }
        return known;
    }
}
