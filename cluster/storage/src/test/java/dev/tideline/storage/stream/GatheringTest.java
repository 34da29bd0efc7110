package dev.tideline.storage.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.CommitMember;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final long HOLD = 100;
    private final Gathering gathering = new Gathering();

    @Test
    void aLoneWriterNeverWaits() {
        for (int now = 0; now < 50; now++) {
            arrive(now, HOLD);
            assertThat(gathering.nanosUntilDue(now)).isNotPositive();
            assertThat(commit()).isOne();
        }
    }

    @Test
    void writersThatHaveOverlappedWaitForEachOtherAndNoLonger() {
        overlap(3);
        arrive(0, HOLD);
        arrive(10, HOLD);
        assertThat(gathering.nanosUntilDue(10)).isEqualTo(HOLD - 10);
        arrive(20, HOLD);
        assertThat(gathering.nanosUntilDue(20)).isNotPositive();
        assertThat(commit()).isEqualTo(3);
    }

    @Test
    void rareCommitsDoNotWaitBecauseAStallMadeTwoOverlap() {
        for (int turn = 0; turn < 40; turn++) {
            arrive(turn * 125L, HOLD);
            commit();
        }
        arrive(41 * 125, HOLD);
        arrive(41 * 125, HOLD);
        commit();
        arrive(42 * 125, HOLD);
        assertThat(gathering.nanosUntilDue(42 * 125)).isNotPositive();
    }

    @Test
    void aWriterInAHurryTakesTheOthersAlong() {
        overlap(5);
        arrive(0, HOLD);
        arrive(10, 0);
        assertThat(gathering.nanosUntilDue(10)).isNotPositive();
    }

    @Test
    void aWriterWhoseCompanyHasLeftSoonStopsWaiting() {
        overlap(200);
        int waits = 0;
        for (int turn = 0; turn < 50; turn++) {
            arrive(0, HOLD);
            waits += gathering.nanosUntilDue(0) > 0 ? 1 : 0;
            commit();
        }
        assertThat(waits).isBetween(1, 8);
    }

    @Test
    void writersThatTakeTurnsComeToShareAsMuchAsTheirHoldAllows() {
        overlap(2);
        int largest = 0;
        for (int now = 0; now < 2000; now++) {
            if (now % 30 == 0) {
                arrive(now, HOLD);
            }
            if (!gathering.isEmpty() && gathering.nanosUntilDue(now) <= 0) {
                largest = Math.max(largest, commit());
            }
        }
        assertThat(largest).isEqualTo(4);
    }

    private void overlap(int writers) {
        for (int writer = 0; writer < writers; writer++) {
            arrive(0, HOLD);
        }
        commit();
    }

    private int commit() {
        List<Gathering.Waiting> group = gathering.take();
        gathering.noteEnd(group);
        return group.size();
    }

    private void arrive(long now, long hold) {
        var table = new Table(1, "t", List.of(new Column("k", Type.BIGINT, false)), List.of(), 1);
        Batch row = Batch.ofRows(List.of(Type.BIGINT), List.of(List.of(1L)));
        var member = new CommitMember(0, 0, new Command.Nothing());
        gathering.add(new Gathering.Waiting(new Offer(member, table, row, hold, 1000), now));
    }
}
