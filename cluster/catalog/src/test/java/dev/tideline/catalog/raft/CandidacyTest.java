package dev.tideline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Elections on a simulated clock. */
class CandidacyTest {
    private static final int SEEDS = 300;
    private static final Duration A_WHILE = Duration.ofSeconds(40);

    @Test
    void theThreeThatAreLeftElectOneAtTheFirstTryWhateverCameBefore() {
        forEachSeed((voters, random) -> {
            voters.stepMillis = 250;
            voters.runFor(Duration.ofSeconds(5));
            voters.stepMillis = 2;
            voters.runFor(Duration.ofMillis(1000 + random.nextInt(1000)));
            int other = random.nextInt(1, 5);
            voters.cut((one, _) -> one == 0 || one == other);
            assertThat(voters.runFor(A_WHILE)).isBetween(Duration.ofMillis(600), Duration.ofMillis(1200));
            assertThat(voters.elections).isOne();
        });
    }

    @Test
    void amongSlowVotersAnElectionTakesOnlySoManyStepsMore() {
        forEachSeed((voters, random) -> {
            voters.stepMillis = random.nextInt(800);
            voters.firstEntryMillis = random.nextInt(3000);
            voters.runFor(Duration.ofSeconds(3));
            int other = random.nextInt(1, 5);
            voters.cut((one, _) -> one == 0 || one == other);
            assertThat(voters.runFor(A_WHILE))
                    .isPositive()
                    .isLessThan(Duration.ofMillis(1200 + 20 * voters.stepMillis));
            assertThat(voters.elections).isOne();
        });
    }

    @Test
    void fourThatAreLeftSeldomSplitTheirVotesAndThenTryAgain() {
        int[] elections = {0};
        forEachSeed((voters, random) -> {
            voters.stepMillis = random.nextInt(20);
            voters.runFor(Duration.ofSeconds(3));
            voters.cut((one, _) -> one == 0);
            assertThat(voters.runFor(A_WHILE)).isPositive().isLessThan(Duration.ofMillis(2500));
            elections[0] += voters.elections;
        });
        assertThat(elections[0]).isLessThan(SEEDS * 11 / 10);
    }

    @Test
    void theBestCandidateHoldsNobodyUpIfItCannotReachAMajority() {
        forEachSeed((voters, _) -> {
            voters.stepMillis = 2;
            voters.setLog(1, 9);
            voters.runFor(Duration.ofSeconds(3));
            voters.cut((one, other) -> one == 0 || (one == 1 && other != 2));
            assertThat(voters.runFor(A_WHILE)).isPositive().isLessThan(Duration.ofMillis(1900));
            assertThat(voters.winner).isGreaterThan(1);
        });
    }

    @Test
    void aLeaderThatIsOnlyAsSlowAsTheOthersStays() {
        forEachSeed((voters, random) -> {
            voters.stepMillis = random.nextInt(2000);
            voters.runFor(A_WHILE);
            assertThat(voters.elections).isZero();
        });
    }

    @Test
    void twoThatCannotHearTheLeaderUnseatNobody() {
        forEachSeed((voters, random) -> {
            voters.stepMillis = random.nextInt(100);
            voters.cut((one, other) -> one == 0 && other <= 2);
            voters.runFor(A_WHILE);
            assertThat(voters.elections).isZero();
        });
    }

    @Test
    void aLeaderThatReachesOnlyOneIsReplacedThoughItGoesOnSendingEntries() {
        forEachSeed((voters, random) -> {
            voters.stepMillis = 2;
            voters.isWriting = true;
            voters.runFor(Duration.ofMillis(2000 + random.nextInt(1000)));
            int paused = random.nextInt(1, 5);
            int reached = 1 + (paused + random.nextInt(3)) % 4;

            voters.cut((one, other) -> one == paused || (one == 0 && other != reached));

            assertThat(voters.runFor(A_WHILE)).isPositive().isLessThan(Duration.ofMillis(1800));
            assertThat(voters.winner).isEqualTo(reached);
            assertThat(voters.elections).isOne();
        });
    }

    @Test
    void aLeaderThatCommitsWithTwoOthersStays() {
        forEachSeed((voters, random) -> {
            voters.stepMillis = random.nextInt(250);
            voters.isWriting = true;
            voters.cut((one, other) -> one == 0 && other <= 2);

            voters.runFor(A_WHILE);

            assertThat(voters.elections).isZero();
        });
    }

    @Test
    void threeThatFindTheLeaderUnfitElectOneOfThemselvesThoughItGoesOnSending() {
        forEachSeed((voters, random) -> {
            voters.stepMillis = 2;
            voters.runFor(Duration.ofMillis(2000 + random.nextInt(1000)));
            int alsoSlow = random.nextInt(1, 5);
            voters.setLog(alsoSlow, 0);
            voters.findsLeaderUnfit = voter -> voter != 0 && voter != alsoSlow;
            assertThat(voters.runFor(A_WHILE)).isPositive().isLessThan(Duration.ofMillis(300));
            assertThat(voters.winner).isPositive().isNotEqualTo(alsoSlow);
            assertThat(voters.elections).isOne();
        });
    }

    @Test
    void twoThatFindItUnfitUnseatNobody() {
        forEachSeed((voters, random) -> {
            voters.stepMillis = random.nextInt(100);
            voters.findsLeaderUnfit = voter -> voter > 2;
            voters.runFor(A_WHILE);
            assertThat(voters.elections).isZero();
        });
    }

    /** The logs differ in length. */
    private static void forEachSeed(BiConsumer<SimulatedVoters, SplittableRandom> test) {
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new SplittableRandom(seed);
            var voters = new SimulatedVoters(random);
            for (int voter = 0; voter < 5; voter++) {
                voters.setLog(voter, voter == 0 ? 3 : random.nextInt(3));
            }
            try {
                test.accept(voters, random);
            } catch (AssertionError failure) {
                throw new AssertionError("Seed " + seed + ": " + failure.getMessage(), failure);
            }
        }
    }
}
