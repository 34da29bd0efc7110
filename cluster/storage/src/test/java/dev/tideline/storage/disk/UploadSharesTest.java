package dev.tideline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UploadSharesTest {
    private static final long DISK = 100L << 30;
    private static final long PARCEL = 4 << 20;

    @Test
    void aWriteWithoutEndLeavesRoomForOthers() {
        UploadShares shares = new UploadShares();
        long room = DISK;
        while (shares.tryTake(1, PARCEL, room)) {
            room -= PARCEL;
        }
        assertThat(room).isBetween(DISK / 10, DISK / 9);
        assertThat(shares.tryTake(2, PARCEL, room)).isTrue();
        assertThat(shares.tryTake(3, PARCEL, PARCEL)).isTrue();
        assertThat(shares.tryTake(4, PARCEL, PARCEL - 1)).isFalse();
    }
}
