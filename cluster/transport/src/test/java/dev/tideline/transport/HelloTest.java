package dev.tideline.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.wire.Versions;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class HelloTest {
    @Test
    void anotherVersionIsRefusedByName() {
        byte[] hello = new Hello("cluster", 0, 1, 2, Lane.URGENT, 3).encode();
        ByteBuffer.wrap(hello).putInt(Integer.BYTES, 99);
        assertThatThrownBy(() -> Hello.decode(hello))
                .isInstanceOf(Hello.RefusedException.class)
                .hasMessage("it speaks version 99, and we speak " + Versions.WIRE);
    }
}
