package dev.tideline.catalog.fence;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs Spin on the fence's models. It needs spin and gcc, which ./tideline test installs. */
@Timeout(900)
class FenceModelTest {
    private static final Path MODELS = Path.of("src/test/spin");

    @TempDir
    Path directory;

    @Test
    void withTheFenceNoTermHasTwoLeadersAndNoCommitIsLost() throws Exception {
        assertHolds("fence", "WHOLE");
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
        assertFails("fence", variant);
    }

    @Test
    void anyTwoBadDisksAreSafeThroughAChangeOfVoters() throws Exception {
        assertHolds("voters", "CHANGES=1");
    }

    @Test
    @Tag("long")
    @Timeout(3600)
    void anyTwoBadDisksAreSafeThroughTwoChangesOfVoters() throws Exception {
        assertHolds("voters", "CHANGES=2");
    }

    @Test
    void powerCutsOnEveryNodeAddNothingToTwoBadDisksThoughThoseAreOfAnotherCatalog() throws Exception {
        assertHolds("voters", "TORN FOREIGN CHANGES=0");
        assertHolds("voters", "FOREIGN CHANGES=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TORN ACKNOWLEDGED_BEFORE_SYNC", "TORN CAUGHT_UP_BEFORE_SYNC", "FOREIGN NO_IDENTITY"})
    void believingThePageCacheOrAForeignDiskLosesACommit(String variant) throws Exception {
        assertFails("voters", variant + " CHANGES=0");
    }

    @Test
    void aPausedCommitListsNoFileThatHasNoCopy() throws Exception {
        assertHolds("vouching", "WHOLE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NO_WITHDRAWALS", "SERVE_FIRST", "VERSION_AFTER_ASKING"})
    void withoutAnyOneOfItsRulesItDoes(String variant) throws Exception {
        assertFails("vouching", variant);
    }

    @Test
    void reportsFromAllFiveAreEnoughOnlyWithASecondRound() throws Exception {
        assertFails("voters", "CHANGES=0 ROUNDS=1");
        assertHolds("voters", "CHANGES=0 ROUNDS=2");
    }

    /** The earlier rule was three other voters and three whole disks. It is right for just the case that was modelled then. */
    @Test
    void theEarlierRuleLosesACommitToTwoBadDisksOrToOneAndAChangeOfVoters() throws Exception {
        assertHolds("voters", "OLD_RULE CHANGES=0 BAD_DISKS=1");
        assertFails("voters", "OLD_RULE CHANGES=0 BAD_DISKS=2");
        assertFails("voters", "OLD_RULE CHANGES=1 BAD_DISKS=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FOUR_VOTERS", "TWO_CURRENT", "NO_BOOKMARKS", "ONLY_OLD_GROUP", "BAD_DISKS=3"})
    void anyWeakerEvidenceLosesACommit(String variant) throws Exception {
        assertFails("voters", variant);
    }

    @ParameterizedTest
    @ValueSource(strings = {"REMOVE_FIRST", "ADD_FIRST"})
    void noReadIsStaleThroughAChangeOfVoters(String order) throws Exception {
        assertHolds("reads", order);
    }

    @Test
    void anyTwoNodesMayBeDownOnlyIfTheSuccessorIsAddedFirst() throws Exception {
        assertHolds("reads", "ADD_FIRST ANY_TWO_DOWN");
        assertFails("reads", "REMOVE_FIRST ANY_TWO_DOWN");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"NO_VOUCHING", "NO_WRITE_BACK", "BOTH_AT_ONCE", "NO_WAIT_BETWEEN_CHANGES", "NO_KNOWN_LEAVER"})
    void withoutAnyOneOfTheirRulesReadsAreStale(String variant) throws Exception {
        assertFails("reads", variant);
    }

    private void assertHolds(String model, String definitions) throws Exception {
        assertThat(check(model, definitions)).contains("errors: 0").doesNotContain("Search not completed", "too small");
    }

    private void assertFails(String model, String definitions) throws Exception {
        assertThat(check(model, definitions)).contains("errors: 1").containsPattern("pan:1: assertion violated");
    }

    private String check(String model, String definitions) throws IOException, InterruptedException {
        Files.copy(MODELS.resolve(model + ".pml"), directory.resolve("model.pml"), REPLACE_EXISTING);
        run(("spin -D" + definitions.replace(" ", " -D") + " -a model.pml").split(" "));
        run("gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c");
        return run("./pan", "-n", "-m1000000");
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
