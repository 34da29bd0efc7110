package dev.tideline.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ProtectionTest {
    private static final String SECRET = "0123456789abcdef".repeat(2);
    private static final Map<String, String> PASSWORD = Map.of("TIDELINE_PASSWORD", "p");
    private static final Map<String, String> BOTH = Map.of("TIDELINE_PASSWORD", "p", "TIDELINE_SECRET", SECRET);
    private static final Protection INSECURE =
            new Protection(Optional.empty(), Optional.empty(), Optional.empty(), true);
    private static final InetAddress HERE = InetAddress.getLoopbackAddress();
    private static final InetAddress ELSEWHERE = InetAddress.ofLiteral("192.0.2.1");

    @Test
    void halfMeasuresAreRefused() {
        for (String host : new String[] {"node7", "192.0.2.1", "0.0.0.0", "127.example.com"}) {
            assertThatThrownBy(() -> Protection.NONE.load(host, PASSWORD)).hasMessageContaining("no protection");
        }
        assertThatThrownBy(() -> Protection.NONE.load("node7", Map.of("TIDELINE_SECRET", SECRET)))
                .hasMessageContaining("needs a password");
        assertThatThrownBy(() ->
                        Protection.NONE.load("node7", Map.of("TIDELINE_SECRET", "hunter2", "TIDELINE_PASSWORD", "p")))
                .hasMessageContaining("32 random characters");
        assertThatThrownBy(() -> INSECURE.load("node7", BOTH)).hasMessageContaining("Choose one");
    }

    @Test
    void onlyTheBuiltInUserOfAnUnsecuredNodeGoesWithoutAPassword() throws IOException {
        Logins open = new Logins(Protection.NONE.load("127.0.0.1", Map.of()));
        assertThat(open.needsNoPassword("tideline", HERE)).isTrue();
        assertThat(open.needsNoPassword("ada", HERE)).isFalse();

        assertThat(new Logins(INSECURE.load("node7", Map.of())).needsNoPassword("tideline", ELSEWHERE))
                .isTrue();
        Logins withPassword = new Logins(INSECURE.load("node7", PASSWORD));
        assertThat(withPassword.needsNoPassword("tideline", ELSEWHERE)).isFalse();
        assertThat(withPassword.needsNoPassword("tideline", HERE)).isTrue();

        assertThat(new Logins(Protection.NONE.load("node7", BOTH)).needsNoPassword("tideline", HERE))
                .isFalse();
    }

    @Test
    void itReachesTheNodesProcessUnchanged() {
        var files = new Protection.Certificates(Path.of("/a b/c"), Path.of("/k"), Path.of("/ca"));
        var own = new Protection(Optional.empty(), Optional.of(Path.of("/p")), Optional.of(files), false);
        for (Protection protection : new Protection[] {Protection.NONE, INSECURE, own}) {
            assertThat(Protection.decode(protection.encode())).isEqualTo(protection);
        }
    }
}
