package dev.tideline.server.wire;

import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A type as clients name it, by its OID. There is one instance for each OID. */
public final class WireType {
    private static final Map<Integer, WireType> BY_OID = new HashMap<>();

    static {
        Type.all().forEach(type -> register(type.postgres().oid(), type));
    }

    static final WireType TEXT = of(Type.TEXT);
    static final WireType NUMERIC = of(Type.numeric(0));
    static final WireType VARCHAR = register(1043, Type.TEXT);
    static final WireType BPCHAR = register(1042, Type.TEXT);
    static final WireType BPCHAR_ARRAY = register(1014, Type.TEXT_ARRAY);
    /** The client leaves the type to us. */
    static final WireType UNKNOWN = register(705, null);

    static {
        int name = 19;
        register(name, Type.TEXT);
        // The arrays of VARCHAR and NAME.
        List.of(1015, 1003).forEach(oid -> register(oid, Type.TEXT_ARRAY));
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
        return known == null ? Type.TEXT : known;
    }
}
