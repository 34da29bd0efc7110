package dev.tideline.algebra.state;

import static dev.tideline.algebra.state.DistinctSketch.GREATEST_RANK;
import static dev.tideline.algebra.state.DistinctSketch.REGISTERS;

import dev.tideline.columns.ByteStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import java.util.Arrays;

/**
 * A {@link DistinctSketch} as a BYTEA. Users' tables hold these, so a change of the form or of the hash needs a new first byte.
 * No byte is above 63, so each is packed into one.
 */
public final class StoredSketches {
    /** Then three bytes for each register in use, in order: the two halves of its number, and its rank. */
    private static final int SPARSE = 1;

    /** Then each register's rank. */
    private static final int DENSE = 2;

    private StoredSketches() {}

    public static Utf8Span checked(Utf8Span stored) {
        if (!isSketch(stored)) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "these bytes are not a result of hll_sketch_agg");
        }
        return stored;
    }

    static String of(SketchCells cells) {
        if (3 * cells.size() >= REGISTERS) {
            byte[] dense = new byte[1 + REGISTERS];
            dense[0] = DENSE;
            cells.forEach((register, rank) -> dense[1 + register] = (byte) rank);
            return ByteStrings.pack(dense);
        }
        int[] entries = new int[cells.size()];
        int[] count = {0};
        cells.forEach((register, rank) -> entries[count[0]++] = register << 6 | (int) rank);
        Arrays.sort(entries);
        byte[] sparse = new byte[1 + 3 * entries.length];
        sparse[0] = SPARSE;
        for (int at = 0; at < 3 * entries.length; at++) {
            sparse[1 + at] = (byte) (entries[at / 3] >> (12 - at % 3 * 6) & 63);
        }
        return ByteStrings.pack(sparse);
    }

    /** Other bytes have no registers, since adding a row to an aggregate may not fail. */
    static void read(Utf8Span stored, SketchCells.Visitor visitor) {
        if (!isSketch(stored)) {
            return;
        }
        boolean isDense = byteAt(stored, 0) == DENSE;
        for (int at = isDense ? 1 : 3; at < stored.length(); at += isDense ? 1 : 3) {
            if (byteAt(stored, at) > 0) {
                visitor.visit(isDense ? at - 1 : registerBefore(stored, at), byteAt(stored, at));
            }
        }
    }

    private static boolean isSketch(Utf8Span stored) {
        int length = stored.length();
        boolean isDense = length == 1 + REGISTERS && byteAt(stored, 0) == DENSE;
        if (!isDense && (length % 3 != 1 || byteAt(stored, 0) != SPARSE)) {
            return false;
        }
        boolean hasRank = false;
        for (int at = 1; at < length; at++) {
            boolean isRank = isDense || at % 3 == 0;
            int value = byteAt(stored, at);
            if (value > (isRank ? GREATEST_RANK : 63)
                    || (isRank && !isDense && at > 3 && registerBefore(stored, at) <= registerBefore(stored, at - 3))) {
                return false;
            }
            hasRank |= isRank && value > 0;
        }
        return hasRank;
    }

    private static int registerBefore(Utf8Span sparse, int rankAt) {
        return byteAt(sparse, rankAt - 2) << 6 | byteAt(sparse, rankAt - 1);
    }

    private static int byteAt(Utf8Span stored, int at) {
        return Byte.toUnsignedInt(stored.bytes()[stored.from() + at]) - 1;
    }
}
