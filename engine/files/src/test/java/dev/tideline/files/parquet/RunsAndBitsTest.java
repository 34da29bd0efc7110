package dev.tideline.files.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class RunsAndBitsTest {
    /** Three fives, and then 0 to 7 in three bits each. */
    private static final byte[] CODES = {6, 5, 3, (byte) 0x88, (byte) 0xC6, (byte) 0xFA};

    @Test
    void aReadMayEndAnywhere() throws IOException {
        for (int cut = 0; cut <= 11; cut++) {
            RunsAndBits codes = new RunsAndBits(CODES, 0, CODES.length, 3);
            int[] out = new int[11];
            codes.read(out, 0, cut);
            codes.read(out, cut, out.length);
            assertThat(out).containsExactly(5, 5, 5, 0, 1, 2, 3, 4, 5, 6, 7);
        }
    }

    @Test
    void missingBytesAreNotTakenForZeros() {
        assertThatThrownBy(() -> new RunsAndBits(CODES, 0, CODES.length - 1, 3).read(new int[11], 0, 11))
                .hasMessageContaining("too few codes");
    }
}
