package dev.tideline.drill;

import static dev.tideline.drill.faults.FaultKind.AMBUSH;
import static dev.tideline.drill.faults.FaultKind.BLACKOUT;
import static dev.tideline.drill.faults.FaultKind.FLIPPED_BYTES;
import static dev.tideline.drill.faults.FaultKind.PAUSE;
import static dev.tideline.drill.faults.FaultKind.RESTART_ALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.check.Findings;
import dev.tideline.drill.clients.DrillWorkload;
import dev.tideline.drill.faults.FaultKind;
import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.soak.Soak;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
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
        var settings = new LocalCluster.Settings(LocalCluster.VOTERS, freePorts(), "1g", 2, LocalCluster.NOT_PINNED);
        Soak.Result result = new Soak(directory, Duration.ofHours(1), 1)
                .runOn(LocalCluster.create(directory, settings).secure());
        assertThat(result.passed())
                .withFailMessage("%s%nThe readings and the logs are in %s.", result.report(), directory)
                .isTrue();
    }

}
