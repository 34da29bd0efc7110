package dev.tideline.catalog.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Tip;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two histories share three versions and then fork. No way into a copy may join them. */
class LocalCatalogTest {
    private static final long NEXT_ERA = 1_000_000;

    private final List<byte[]> common = extend(List.of(), 1, 1, 3);
    private final List<byte[]> ours = extend(common, 2, 2, 2);

    /** In the same term as ours, as nothing stops it from being. */
    private final List<byte[]> theirs = extend(common, 3, 2, 4);

    private static List<byte[]> extend(List<byte[]> log, long leader, long term, int entries) {
        List<byte[]> longer = new ArrayList<>(log);
        for (int i = 0; i < entries; i++) {
            var stamp = leader == 0 ? null : new Entry.Stamp(leader, new Position(term, longer.size()));
            Entry entry = Entry.of(new Command.Nothing(), Entry.REPEATABLE).getFirst();
            longer.add(Entry.CODEC.encode(entry.stamped(0, stamp)));
        }
        return longer;
    }

    private static LocalCatalog copyOf(List<byte[]> log) {
        return copyOf(log, Bookmark.NONE);
    }

    private static LocalCatalog copyOf(List<byte[]> log, Bookmark bookmark) {
        var copy = new LocalCatalog(bookmark);
        log.forEach(entry -> copy.applyLogged(copy.version() + 1, entry));
        return copy;
    }

    @Test
    void entriesAreForgottenAfterFiveEighthsOfTheBoundOfErasure() {
        LocalCatalog copy = copyOf(common);
        copy.forgetOldEntries();
        ours.subList(3, 5).forEach(entry -> copy.applyLogged(copy.version() + 1, entry));
        for (int eighth = 1; eighth <= 6; eighth++) {
            copy.forgetOldEntries();
            assertThat(copy.after(0, 1 << 20).entries()).hasSize(eighth < 5 ? 5 : 0);
            assertThat(copy.after(2, 1 << 20).entries()).hasSize(eighth < 6 ? 3 : 0);
            assertThat(copy.after(4, 1 << 20).entries()).hasSize(1);
        }
        assertThat(copy.applyLogged(6, extend(ours, 2, 2, 1).getLast())).isTrue();
        assertThat(copy.after(5, 1 << 20).entries()).hasSize(1);
    }

    private static History imageOf(List<byte[]> log) {
        return History.decode(copyOf(log).history().encode());
    }

    private static Deltas deltasOf(List<byte[]> log, long after) {
        return copyOf(log).after(after, Deltas.INLINE_BYTES);
    }

    @Test
    void everyWayInRefusesTheOtherHistoryAndStopsTheCopy() {
        Stream.<Predicate<LocalCatalog>>of(
                        copy -> copy.apply(deltasOf(theirs, ours.size())),
                        copy -> copy.apply(deltasOf(theirs.subList(0, 4), 0)),
                        copy -> copy.adopt(imageOf(theirs)),
                        copy -> copy.adopt(imageOf(theirs.subList(0, 4))),
                        copy -> copy.applyLogged(4, theirs.get(3)),
                        copy -> copy.agreesWith(imageOf(theirs.subList(0, 5)).tip()))
                .forEach(wayIn -> {
                    LocalCatalog copy = copyOf(ours);
                    assertThat(wayIn.test(copy)).isFalse();
                    assertThat(copy.fork()).isNotNull();
                    assertThat(copy.apply(deltasOf(extend(ours, 2, 2, 1), 0))).isFalse();
                    assertThat(copy.history().tip()).isEqualTo(imageOf(ours).tip());
                });
    }

    @Test
    void anyTwoVersionsOfOneHistoryAgree() {
        for (int held = 0; held <= theirs.size(); held++) {
            for (int offered = 0; offered <= theirs.size(); offered++) {
                List<byte[]> other = theirs.subList(0, offered);
                assertThat(copyOf(theirs.subList(0, held)).adopt(imageOf(other)))
                        .isTrue();
                assertThat(copyOf(theirs.subList(0, held)).apply(deltasOf(other, 0)))
                        .isTrue();
                assertThat(copyOf(theirs.subList(0, held))
                                .agreesWith(imageOf(other).tip()))
                        .isTrue();
            }
        }
    }

    @Test
    void aCopyStopsShortOfAVersionThatItOnceSawWithAnotherHash() {
        Tip tip = imageOf(ours.subList(0, 4)).tip();
        var seen = new Bookmark(0, new Tip(4, ~tip.hash(), tip.leader(), tip.position()), Map.of());
        LocalCatalog fromAPeer = copyOf(common, seen);
        assertThat(fromAPeer.apply(deltasOf(ours, 0))).isFalse();
        for (LocalCatalog copy : List.of(copyOf(ours, seen), fromAPeer)) {
            assertThat(copy.version()).isEqualTo(3);
            assertThat(copy.fork().explanation()).contains("replays");
            assertThat(copy.fork().concernsAllAt(tip.position())).isFalse();
            assertThat(copy.bookmark()).isEqualTo(seen);
        }
    }

    @Test
    void aRestartedNodeShowsNothingThatLacksItsBookmark() {
        Bookmark seen = copyOf(ours).bookmark();

        LocalCatalog behind = copyOf(common, seen);
        assertThat(behind.mayShow(behind.state())).isFalse();
        assertThat(behind.bookmark()).isEqualTo(seen);
        assertThat(behind.apply(deltasOf(ours, 0))).isTrue();
        assertThat(behind.mayShow(behind.state())).isTrue();

        // The second is shorter than what was seen, but a later leader would have had to hold all of that.
        for (List<byte[]> other : List.of(theirs, extend(common, 4, 3, 1))) {
            LocalCatalog forked = copyOf(other, seen);
            assertThat(forked.mayShow(forked.state())).isFalse();
            assertThat(forked.fork()).isNotNull();
            assertThat(forked.bookmark()).isEqualTo(seen);
        }
    }

    @Test
    void afterAnOverrideOnlyANodeThatStillHoldsTheLostCommitsStops() {
        List<byte[]> chosen = extend(theirs, 4, NEXT_ERA, 1);

        LocalCatalog restarted = copyOf(chosen, copyOf(ours).bookmark());
        assertThat(restarted.mayShow(restarted.state())).isTrue();
        assertThat(restarted.adopt(imageOf(ours))).isFalse();
        assertThat(restarted.fork()).isNull();

        LocalCatalog keptRunning = copyOf(ours);
        assertThat(keptRunning.adopt(imageOf(chosen))).isFalse();
        assertThat(keptRunning.fork().concernsAllAt(Position.EMPTY)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void anotherOverrideStopsACopyOnlyByCommitting(int ourStep, int theirStep) {
        List<byte[]> rival = extend(common, 5, ((1L << 35) + theirStep) * NEXT_ERA, 1);
        List<byte[]> own = extend(common, 4, ((1L << 35) + ourStep) * NEXT_ERA, 3);
        LocalCatalog copy = copyOf(own);
        LocalCatalog returned = copyOf(own, copyOf(rival).bookmark());

        assertThat(returned.mayShow(returned.state())).isFalse();
        assertThat(returned.fork()).isNull();
        assertThat(copy.adopt(imageOf(rival))).isFalse();
        assertThat(copy.isOfAnotherOverride(7, imageOf(rival).tip())).isTrue();
        assertThat(copy.fork()).isNull();
        copy.isOfAnotherOverride(7, imageOf(extend(rival, 5, 0, 1)).tip());
        assertThat(copy.fork().concernsAllAt(copy.history().tip().position())).isTrue();
    }

    @Test
    void theChainIsTheSameWhereverEntriesFromBeforeItWereSnapshotted() {
        List<byte[]> log = extend(extend(List.of(), 0, 0, 4), 1, 1, 2);
        for (int snapshotAt = 0; snapshotAt <= 4; snapshotAt++) {
            History image = imageOf(log.subList(0, snapshotAt));
            assertThat(image.tip().hash()).isZero();
            var copy = new LocalCatalog(Bookmark.NONE);
            copy.adopt(image);
            assertThat(copy.apply(deltasOf(log, snapshotAt))).isTrue();
            assertThat(copy.history().tip().hash())
                    .isEqualTo(imageOf(log).tip().hash())
                    .isNotZero();
        }
    }
}
