package dev.tideline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.soak.Soak;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class SoakTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    @Tag("long")
    void nothingGrowsThroughAnHourOfUse() throws Exception {
        var settings =
                new LocalCluster.Settings(LocalCluster.VOTERS, DrillTest.freePorts(), "1g", 2, LocalCluster.NOT_PINNED);
        Soak.Result result = new Soak(directory, Duration.ofHours(1), 1)
                .runOn(LocalCluster.create(directory, settings).secure());
        assertThat(result.passed())
                .withFailMessage("%s%nThe readings and the logs are in %s.", result.report(), directory)
                .isTrue();
    }
}
