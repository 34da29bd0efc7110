package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import java.util.stream.Stream;

/** The PostgreSQL types that clients may send. Results use the first that has their kind. */
public enum WireType {
    BOOL(16, 1, Type.BOOLEAN),
    INT2(21, 2, Type.SMALLINT),
    INT4(23, 4, Type.INTEGER),
    INT8(20, 8, Type.BIGINT),
    FLOAT8(701, 8, Type.DOUBLE),
    NUMERIC(1700, -1, Type.decimal(Type.MAX_PRECISION, 0)),
    TEXT(25, -1, Type.TEXT),
    DATE(1082, 4, Type.DATE),
    TIMESTAMP(1114, 8, Type.TIMESTAMP),
    TIMESTAMPTZ(1184, 8, Type.TIMESTAMPTZ),
    FLOAT4(700, 4, Type.REAL),
    INTERVAL(1186, 16, Type.INTERVAL),
    VARCHAR(1043, -1, Type.TEXT),
    BPCHAR(1042, -1, Type.TEXT),
    NAME(19, -1, Type.TEXT),
    /** The client leaves the type to us. */
    UNKNOWN(705, -1, null);

    private static final WireType[] ALL = values();

    final int oid;
    final int bytes;
    final Type type;

    WireType(int oid, int bytes, Type type) {
        this.oid = oid;
        this.bytes = bytes;
        this.type = type;
    }

    static WireType of(Type type) {
        if (type.isNumeric()) {
            return NUMERIC;
        }
        int index = 0;
        while (ALL[index].type.kind() != type.kind()) {
            index++;
        }
        return ALL[index];
    }

    static WireType ofOid(int oid) {
        for (WireType candidate : ALL) {
            if (candidate.oid == oid) {
                return candidate;
            }
        }
        if (oid == 0) {
            return UNKNOWN;
        }
        throw SqlException.notSupported("A parameter of the type with OID " + oid);
    }

    /** What a client makes of a result column's description. What it does not know, it takes as text. */
    public static Type described(int oid, int modifier) {
        if (oid == NUMERIC.oid) {
            return modifier < 0 ? Type.numeric(0) : Type.decimal(modifier - 4 >> 16, modifier - 4 & 0xFFFF);
        }
        return Stream.of(ALL)
                .filter(known -> known.oid == oid && known.type != null)
                .map(known -> known.type)
                .findFirst()
                .orElse(Type.TEXT);
    }

    /** How clients learn a decimal's precision and scale. */
    static int modifier(Type type) {
        return type.kind() == Type.Kind.DECIMAL ? (type.precision() << 16 | type.scale()) + 4 : -1;
    }
}
