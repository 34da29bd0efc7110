package dev.tideline.catalog.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs Spin on the fence's model. It needs spin and gcc, which ./tideline test installs. */
@Timeout(900)
class FenceModelTest {
    private static final Path MODEL = Path.of("src/test/spin/fence.pml");

    @TempDir
    Path directory;

    @Test
    void withTheFenceNoTermHasTwoLeadersAndNoCommitIsLost() throws Exception {
        assertThat(check("WHOLE")).contains("errors: 0").doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NO_FENCE",
                "REPORTS=2",
                "NO_LOG_FLOOR",
                "NO_VOTE_FLOOR",
                "NO_LEADER_FLOOR",
                "NO_VOTE_TOKENS",
                "NO_APPEND_TOKENS"
            })
    void withoutAnyOneOfItsRulesTheModelFails(String variant) throws Exception {
        assertThat(check(variant)).contains("errors: 1").containsPattern("pan:1: assertion violated");
    }

    private String check(String variant) throws IOException, InterruptedException {
        Files.copy(MODEL, directory.resolve("fence.pml"));
        run("spin", "-D" + variant, "-a", "fence.pml");
        run("gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c");
        return run("./pan", "-n");
    }

    private String run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes());
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
