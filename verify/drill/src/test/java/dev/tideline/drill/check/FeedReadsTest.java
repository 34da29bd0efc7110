package dev.tideline.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.TrackingFeed;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The check must see each way in which a source or an upsert can go wrong. */
class FeedReadsTest {
    private static final int SENT = 900;
    private static final long SECOND = 1_000_000;
    private static final Event UPSERT = new Event.Upsert(call(0));

    @Test
    void beginningsThatGrowAreRight() {
        assertThat(broken(UPSERT, read(1, 300), read(2, 600), read(3, SENT))).isEmpty();
    }

    @Test
    void anyFigureThatIsOffByOneIsWrong() {
        for (int row = 0; row <= TrackingFeed.PARTITIONS; row++) {
            for (int column = row < TrackingFeed.PARTITIONS ? 1 : 4; column < 7; column++) {
                Event.FeedRead read = read(1, SENT);
                read.rows().get(row).set(column, read.rows().get(row).get(column) + 1);
                assertThat(broken(UPSERT, read))
                        .containsOnly(row < TrackingFeed.PARTITIONS ? Promise.EXACTLY_ONCE : Promise.KEYS);
            }
        }
    }

    @Test
    void goingBackStallingAndLosingAnUpsertAreWrong() {
        assertThat(broken(UPSERT, read(1, 600), read(2, 300), read(3, SENT))).containsOnly(Promise.FRESH);
        assertThat(broken(UPSERT, read(1, 300), read(30, 300), read(31, SENT))).containsOnly(Promise.AVAILABLE);
        assertThat(broken(UPSERT, UPSERT, read(1, SENT))).containsOnly(Promise.KEYS);
        assertThat(broken(UPSERT, new Event.FeedRead(call(1), read(1, 300).rows(), SENT, true)))
                .containsOnly(Promise.EXACTLY_ONCE);
    }

    private static List<Promise> broken(Event... events) {
        return new FeedReads(new ClientHistory(List.of(events)))
                .violations().stream().map(Violation::promise).toList();
    }

    private static Event.FeedRead read(int second, int messages) {
        List<List<Long>> rows = new ArrayList<>();
        for (int partition = 0; partition < TrackingFeed.PARTITIONS; partition++) {
            TrackingFeed feed = new TrackingFeed(partition);
            for (int taken = 0; taken < messages; taken++) {
                feed.step();
            }
            rows.add(new ArrayList<>(feed.summary()));
            rows.getLast().addFirst((long) partition);
        }
        rows.add(new ArrayList<>(List.of(-1L, 0L, 0L, 0L, 8L, 8L, 8L)));
        return new Event.FeedRead(call(second), rows, SENT, messages == SENT);
    }

    private static Call call(int second) {
        return new Call(0, second * SECOND, second * SECOND + 1, Call.OK, "");
    }
}
