package dev.tideline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskRaceTest {
    private static final long MILLISECOND = 1_000_000;

    private long synced = -1;
    private final DiskRace race = new DiskRace(index -> index <= synced);

    @Test
    void oneLateSyncIsToldOnceHoweverManyEntriesFollowItAndStallsLater() {
        race.followerSynced(0, 2 * MILLISECOND, 0);
        race.followerSynced(1, 2 * MILLISECOND, 200 * MILLISECOND);
        assertThat(race.nanosUntilLag(200 * MILLISECOND)).isEqualTo(50 * MILLISECOND);
        assertThat(race.hasJustLagged(249 * MILLISECOND)).isFalse();
        assertThat(race.hasJustLagged(250 * MILLISECOND)).isTrue();
        assertThat(race.hasJustLagged(300 * MILLISECOND)).isFalse();
        assertThat(race.hasStalled(1999 * MILLISECOND)).isFalse();
        assertThat(race.hasStalled(2001 * MILLISECOND)).isTrue();

        synced = 1;
        assertThat(race.hasStalled(2002 * MILLISECOND)).isFalse();
        race.followerSynced(2, 2 * MILLISECOND, 3000 * MILLISECOND);
        assertThat(race.hasJustLagged(3250 * MILLISECOND)).isTrue();
    }

    @Test
    void aDiskIsNotBlamedForBeingAsSlowAsTheFollowers() {
        race.followerSynced(0, 1000 * MILLISECOND, 0);
        assertThat(race.hasJustLagged(4000 * MILLISECOND)).isFalse();
        assertThat(race.hasStalled(4000 * MILLISECOND)).isFalse();
        synced = 0;
        assertThat(race.hasJustLagged(9000 * MILLISECOND)).isFalse();
    }
}
