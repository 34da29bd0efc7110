package dev.tideline.proofs;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class PlantedFaultsTest {
    @Test
    @Tag("long")
    void everyFaultIsCaughtByTheTestThatItNames() throws Exception {
        Process plant =
                new ProcessBuilder("faults/plant").redirectErrorStream(true).start();
        String verdicts = new String(plant.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        System.out.print(verdicts);
        assertThat(plant.waitFor()).as(verdicts).isZero();
    }
}
