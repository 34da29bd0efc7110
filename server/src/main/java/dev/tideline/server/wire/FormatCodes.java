package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Which values are binary. No code means all text, and one code speaks for all. */
record FormatCodes(boolean[] binary) {
    static final FormatCodes TEXT = new FormatCodes(new boolean[0]);

    static FormatCodes read(WireMessage message) {
        boolean[] binary = new boolean[message.int16()];
        for (int i = 0; i < binary.length; i++) {
            int code = message.int16();
            if (code != 0 && code != 1) {
                throw new SqlException(SqlState.INVALID_PARAMETER, "unsupported format code: " + code);
            }
            binary[i] = code == 1;
        }
        return new FormatCodes(binary);
    }

    static FormatCodes of(List<Boolean> listed) {
        boolean[] binary = new boolean[listed.size()];
        for (int i = 0; i < binary.length; i++) {
            binary[i] = listed.get(i);
        }
        return new FormatCodes(binary);
    }

    List<Boolean> toList() {
        return IntStream.range(0, binary.length).mapToObj(i -> binary[i]).toList();
    }

    boolean[] forEach(int count) {
        if (binary.length == count) {
            return binary;
        }
        if (binary.length > 1) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, binary.length + " formats for " + count + " values");
        }
        boolean[] all = new boolean[count];
        Arrays.fill(all, binary.length == 1 && binary[0]);
        return all;
    }
}
