package dev.tideline.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
    @Test
    void aLoadIdInDoubtServesOnlyTheSameWrite() {
        Settings settings = new Settings(Map.of("tideline.load_id", "one"));
        settings.reserveLoadIdFor("first write");
        assertThat(settings.loadIdFor("first write")).contains("one");
        assertThat(settings.loadIdFor("second write")).isEmpty();

        settings.set("tideline.load_id", "two");
        assertThat(settings.loadIdFor("second write")).contains("two");
    }
}
