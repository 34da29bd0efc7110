package dev.tideline.server.spill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpillRoomTest {
    private static final long MEGABYTE = 1 << 20;
    private static final long GIGABYTE = 1 << 30;

    private final SpillRoom room = new SpillRoom(Long.MAX_VALUE);
    private long freeBytes = 101 * GIGABYTE;

    @Test
    void spillsLeaveAFifthOfTheRoomForSavedData() {
        spill(Long.MAX_VALUE);
        assertThat(freeBytes).isEqualTo(21 * GIGABYTE);

        room.giveBack(GIGABYTE);
        assertThat(room.bytes()).isEqualTo(GIGABYTE);
    }

    @Test
    void theyStopSoonAfterSavedDataHasTakenTheRoomAndGoOnWhenItIsFreed() {
        spill(GIGABYTE);
        freeBytes = SpillRoom.LEAST_FREE_BYTES;
        assertThat(spill(Long.MAX_VALUE)).isLessThanOrEqualTo(32 * MEGABYTE);

        freeBytes = 10 * GIGABYTE;
        assertThat(spill(GIGABYTE)).isEqualTo(GIGABYTE);
    }

    private long spill(long wantedBytes) {
        long written = 0;
        while (written < wantedBytes && room.tryTake(MEGABYTE, () -> freeBytes)) {
            written += MEGABYTE;
            freeBytes -= MEGABYTE;
        }
        return written;
    }
}
