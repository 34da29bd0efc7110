package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A large broadcast on eight cells. */
class SpreadingTest {
    private static final int NODES = 128;
    private static final int SMALL_ROWS = 5000;
    private static final int LARGE_MESSAGE = 4096;
    private static final String JOIN = "SELECT count(*) FROM large l JOIN small s ON l.x % 5000 = s.x";
    private static final List<List<Object>> ANSWER = List.of(List.of(60_000L));

    private final Trial trial = new Trial()
            .table("large", 60_000, 2 * NODES)
            .table("small", SMALL_ROWS, 1)
            .on(
                    Trial.BROADCAST,
                    NODES,
                    segment -> IntStream.range(0, 3)
                            .mapToObj(copy -> segment.partition() / 32 * 16 + (segment.partition() + 5 * copy) % 16)
                            .sorted()
                            .toList());

    @Test
    void noNodeSendsACopyToEachOfItsCell() {
        trial.cluster.letEveryCatalogCatchUp();
        int[] copies = new int[NODES];
        trial.cluster.dropMessages((from, _, message) -> {
            copies[from] += Outbox.MESSAGES.encode(message).length > LARGE_MESSAGE ? 1 : 0;
            return false;
        });

        assertThat(trial.answer(JOIN)).isEqualTo(ANSWER);
        assertThat(IntStream.of(copies).sum()).isGreaterThan(NODES * 3 / 4);
        // A relay may pass on two of the gateway's, besides its own four.
        assertThat(IntStream.of(copies).max().orElseThrow()).isLessThan(8);
    }

    @Test
    void aCellGetsOnlyTheRowsThatItsPartitionsCanMatch() {
        trial.cluster.letEveryCatalogCatchUp();
        long[] bytes = new long[1];
        trial.cluster.dropMessages((_, _, message) -> {
            bytes[0] += Outbox.MESSAGES.encode(message).length;
            return false;
        });
        assertThat(trial.answer(JOIN)).isEqualTo(ANSWER);
        long ofWholeCopies = bytes[0];
        String byKey = "SELECT count(*), max(l.x) FROM large l JOIN small s ON l.x = s.x * 7";
        assertThat(trial.answer(byKey)).isEqualTo(List.of(List.of(5000L, 34_993L)));
        assertThat(bytes[0] - ofWholeCopies).isLessThan(ofWholeCopies / 3);
        bytes[0] = 0;
        assertThat(trial.answer(
                        "SELECT count(*) FROM large l WHERE NOT EXISTS (SELECT 1 FROM small s WHERE s.x / 2 = l.x)"))
                .isEqualTo(List.of(List.of(57_500L)));
        assertThat(bytes[0]).isLessThan(ofWholeCopies / 3);
        assertThat(trial.answer("SELECT count(*), count(s.x) FROM large l LEFT JOIN small s ON s.x / 2 = l.x"))
                .isEqualTo(List.of(List.of(62_500L, 5000L)));
        // Their relays' stand-ins need the same rows.
        List.of(16, 32, 33).forEach(relay -> trial.cluster.node(relay).crash());
        assertThat(trial.answer(byKey)).isEqualTo(List.of(List.of(5000L, 34_993L)));
        assertThat(trial.answer("SELECT count(*) FROM large WHERE x NOT IN (SELECT x * 7 FROM small)"))
                .isEqualTo(List.of(List.of(55_000L)));
    }

    @Test
    void thoseWhoseCopyIsNotPassedOnGetTheirOwn() {
        Set<Integer> leftOut = new HashSet<>();
        trial.cluster.dropMessages((_, to, message) ->
                message instanceof Message.Spread spread && spread.parcels().size() == 1 && leftOut.add(to));

        assertThat(trial.answer(JOIN)).isEqualTo(ANSWER);
        assertThat(leftOut).hasSizeGreaterThan(NODES / 4);
    }

    @Test
    void soDoThoseBehindANodeThatDies() {
        Set<Integer> dead = new HashSet<>();
        trial.cluster.dropMessages((_, to, message) -> {
            if (message instanceof Message.Spread spread
                    && spread.parcels().size() > 1
                    && to != 0
                    && dead.stream().noneMatch(other -> other / 16 == to / 16)) {
                dead.add(to);
                trial.cluster.node(to).crash();
            }
            return false;
        });

        assertThat(trial.answer(JOIN)).isEqualTo(ANSWER);
        assertThat(dead).hasSize(NODES / 16);
    }
}
