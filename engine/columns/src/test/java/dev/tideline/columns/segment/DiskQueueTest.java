package dev.tideline.columns.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.chunk.Parts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On a modelled disk, which transfers its pieces in the order in which it got them, and answers after a latency. It may instead be a fast one behind a throttle. */
class DiskQueueTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;
    private static final long SLICE = 100 * MILLISECOND;
    private static final long CHUNK_BYTES = 5_000_000;

    /** A thread that reads so many bytes, so many times. */
    private final class Reader {
        final List<QueryReads> queries = new CopyOnWriteArrayList<>();
        final long bytes;
        DiskQueue.Read read;
        int readsLeft;
        long doneBytes;
        long answerAt;

        Reader(long bytes, int reads) {
            this(new QueryReads(), bytes, reads);
        }

        Reader(QueryReads query, long bytes, int reads) {
            queries.add(query);
            this.bytes = bytes;
            this.readsLeft = reads;
            read = queue.begin(queries, bytes);
            waiting.add(this);
        }

        /** From now. */
        long nanosToEnd() {
            long start = now;
            while (readsLeft > 0) {
                answerOne();
            }
            return now - start;
        }
    }

    private long now;
    private long freeAt;
    private final SplittableRandom random = new SplittableRandom(1);
    private long bytesPerSecond = 40_000_000;
    private long latencyNanos;

    /** Like Linux's: a tenth of a second's bytes go at once, and the rest wait for the next tenth. */
    private boolean isThrottled;

    private long slice;
    private long bytesOfSlice;
    private boolean isCached;
    private final DiskQueue queue = new DiskQueue(() -> now);
    private final List<Reader> waiting = new ArrayList<>();
    private final Deque<Reader> atDisk = new ArrayDeque<>();

    @ParameterizedTest
    @CsvSource({"2, 0", "40, 0", "40, 5", "200, 10", "2000, 0"})
    void scansGetTheDisksRateAndALookupPassesThem(long megabytesPerSecond, long latencyMillis) {
        bytesPerSecond = megabytesPerSecond * 1_000_000;
        latencyNanos = latencyMillis * MILLISECOND;
        List<Reader> scans = scans(24);
        runFor(5 * SECOND);
        long before = doneBy(scans);
        runFor(5 * SECOND);
        assertThat(doneBy(scans) - before).isGreaterThan(5 * bytesPerSecond * 9 / 10);
        assertThat(new Reader(20_000, 1).nanosToEnd()).isLessThan(150 * MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"10, true", "40, true", "250, true", "40, false"})
    void lookupsSeldomFindTheDiskBehind(long megabytesPerSecond, boolean throttled) {
        bytesPerSecond = megabytesPerSecond * 1_000_000;
        isThrottled = throttled;
        List<Reader> scans = scans(16);
        lookUpFor(5 * SECOND);

        long[] times = lookUpFor(60 * SECOND);

        assertThat(times[times.length * 9 / 10]).isLessThan(20 * MILLISECOND);
        assertThat(shareOf(scans, 20 * SECOND)).isGreaterThan(0.8);
    }

    @Test
    void theSpacingFollowsTheDisksRateAndSparesWhatIsCached() {
        isThrottled = true;
        List<Reader> scans = scans(16);
        for (long megabytesPerSecond : new long[] {40, 4, 100, 70}) {
            bytesPerSecond = megabytesPerSecond * 1_000_000;
            lookUpFor(20 * SECOND);
            assertThat(shareOf(scans, 10 * SECOND)).isGreaterThan(0.7);
        }
        isCached = true;
        assertThat(shareOf(scans, SECOND)).isGreaterThan(10);
    }

    @Test
    void stallsThatThePaceDoesNotCauseNeverWearItDown() {
        List<Reader> scans = scans(16);
        double share = 0;
        for (int stall = 0; stall < 100; stall++) {
            freeAt = Math.max(freeAt, now) + 100 * MILLISECOND;
            share += shareOf(scans, SECOND) / 100;
        }
        assertThat(share).isGreaterThan(0.65);
    }

    @Test
    void theOldestScanGoesAsFastAsNewerOnes() {
        Reader oldest = scans(1).getFirst();
        runFor(20 * SECOND);
        List<Reader> newer = scans(3);
        runFor(6 * SECOND);
        long before = oldest.doneBytes;
        long othersBefore = doneBy(newer);

        runFor(5 * SECOND);

        assertThat(oldest.doneBytes - before).isGreaterThan((doneBy(newer) - othersBefore) / 4);
    }

    @Test
    void upkeepGoesAfterLookupsAndGetsAThirdBesideScans() {
        List<Reader> scans = scans(16);
        runFor(5 * SECOND);
        List<Reader> upkeep = Stream.generate(() -> new Reader(QueryReads.UPKEEP, 1 << 20, Integer.MAX_VALUE))
                .limit(4)
                .toList();
        runFor(SECOND);

        assertThat(new Reader(16_000, 6).nanosToEnd()).isLessThan(60 * MILLISECOND);
        assertThat(shareOf(upkeep, 10 * SECOND)).isBetween(0.2, 0.4);
        assertThat(shareOf(scans, 10 * SECOND)).isGreaterThan(0.5);
    }

    @Test
    void aScanIsNeverStoppedAltogether() {
        Reader scan = new Reader(100 * CHUNK_BYTES, 1);
        for (int turn = 0; turn < 100; turn++) {
            scans(1).getFirst().readsLeft = 1;
            runFor(100 * MILLISECOND);
        }
        long before = scan.doneBytes;
        runFor(SECOND);
        assertThat(waiting).hasSizeGreaterThan(5);
        assertThat(scan.doneBytes).isGreaterThan(before);
    }

    @ParameterizedTest
    @ValueSource(longs = {300_000, 1_000_000, 2_000_000})
    void onAVerySlowDiskOverduePiecesLeaveMostToTheSmallestQuery(long rate) {
        bytesPerSecond = rate;
        scans(16).forEach(scan -> scan.queries.getFirst().count(100 * CHUNK_BYTES));
        runFor(60 * SECOND);
        QueryReads panel = new QueryReads();
        panel.count(2_000_000);
        List<Reader> reads =
                Stream.generate(() -> new Reader(panel, 100_000, 10)).limit(4).toList();

        runFor(2_000_000 * SECOND / rate);

        assertThat(doneBy(reads)).isGreaterThan(1_500_000);
    }

    @Test
    void aScansReadIsAsUrgentAsAPanelThatWaitsForIt() {
        scans(24);
        runFor(5 * SECOND);
        Reader last = new Reader(CHUNK_BYTES, 1);
        last.queries.getFirst().count(1000 * CHUNK_BYTES);
        last.queries.add(new QueryReads());
        assertThat(last.nanosToEnd()).isLessThan(SECOND);
    }

    @Test
    void aShortQuerysDependentReadsWaitForTheScansOnlyOnce() {
        scans(8);
        runFor(5 * SECOND);
        assertThat(new Reader(20_000, 20).nanosToEnd()).isLessThan(100 * MILLISECOND);
    }

    @Test
    void aFloodOfLookupsLeavesScansMostOfTheDisk() {
        List<Reader> scans = scans(8);
        runFor(5 * SECOND);
        long before = doneBy(scans);
        for (int lookup = 0; lookup < 10_000; lookup++) {
            new Reader(1000, 1);
            runFor(2 * MILLISECOND);
        }
        assertThat(doneBy(scans) - before).isGreaterThan((now - 5 * SECOND) * bytesPerSecond / SECOND * 8 / 10);
    }

    @Test
    void aDiskFarSlowerThanTheUsualIsShunnedAndLongScansTryItFirst() {
        Reader scan = scans(2).getFirst();
        runFor(3 * SECOND);
        assertThat(queue.load().isSlowBeside(4 * bytesPerSecond)).isFalse();
        assertThat(queue.load().isSlowBeside(6 * bytesPerSecond)).isTrue();
        assertThat(scan.read.isShunned()).isFalse();

        queue.shun();
        assertThat(scan.read.isShunned()).isTrue();
        runFor(DiskQueue.SHUNNED_BY_ALL_NANOS);
        assertThat(scan.read.isShunned()).isFalse();
        assertThat(new Reader(1000, 1).read.isShunned()).isTrue();
        runFor(DiskQueue.SHUNNED_NANOS - DiskQueue.SHUNNED_BY_ALL_NANOS);
        assertThat(new Reader(1000, 1).read.isShunned()).isFalse();
    }

    @Test
    void aDiskThatTurnsSlowShowsItEvenIfSmallReadsCrowdOutTheOthers() {
        long usual = bytesPerSecond;
        scans(16);
        lookUpFor(5 * SECOND);

        bytesPerSecond /= 20;
        for (int lookup = 0; lookup < 60; lookup++) {
            new Reader(8000, 3);
            runFor(25 * MILLISECOND);
        }

        assertThat(queue.load().isSlowBeside(usual)).isTrue();
    }

    @Test
    void aDiskThatIsSuddenlyFarBehindSendsShortQueriesElsewhere() {
        Reader scan = scans(16).getFirst();
        lookUpFor(5 * SECOND);
        assertThat(new Reader(8000, 1).read.isShunned()).isFalse();

        freeAt = now + 600 * MILLISECOND;
        runFor(300 * MILLISECOND);
        assertThat(new Reader(8000, 1).read.isShunned()).isTrue();
        assertThat(scan.read.isShunned()).isFalse();

        runFor(SECOND);
        assertThat(new Reader(8000, 1).read.isShunned()).isFalse();
    }

    @Test
    void hitsInTheSystemsCacheMakeNoOtherDiskLookSlow() {
        scans(4);
        runFor(3 * SECOND);
        assertThat(queue.load().usualBytesPerSecond()).isBetween(bytesPerSecond * 9 / 10, bytesPerSecond * 11 / 10);
        isCached = true;
        runFor(SECOND);
        assertThat(queue.load().bytesPerSecond()).isGreaterThan(10 * bytesPerSecond);
        assertThat(queue.load().usualBytesPerSecond()).isLessThanOrEqualTo(bytesPerSecond);
    }

    @Test
    void aShortQueryLeavesAPieceThatIsLateAtTheDisk() {
        List<Reader> scans = scans(16);
        lookUpFor(5 * SECOND);
        scans.forEach(scan -> scan.read.close());
        now += 10 * SECOND;
        CompletableFuture<Long> answer = new CompletableFuture<Long>().completeOnTimeout(0L, 30, TimeUnit.SECONDS);
        ReadGuard stuck = new ReadGuard() {
            @Override
            public <T> T call(DiskWatch.Call<T> read) throws IOException {
                throw new IOException("It has waited for " + answer.join());
            }
        };

        assertThatThrownBy(() -> QueryReads.attempt(
                        true,
                        () -> PiecewiseRead.read(Path.of("unread"), stuck, queue, 0, List.of(new Parts.Run(0, 1000)))))
                .isInstanceOf(NotReadException.SlowDiskException.class);

        answer.complete(0L);
    }

    @Test
    void aReadThatIsGivenUpLeavesItsPlace() {
        List<Reader> scans = scans(8);
        assertThat(scans.getLast().read.turn()).isEqualTo(DiskQueue.WAIT);
        scans.subList(0, 7).reversed().forEach(scan -> scan.read.close());
        assertThat(scans.getLast().read.turn()).isPositive();
    }

    private List<Reader> scans(int count) {
        List<Reader> scans = new ArrayList<>();
        while (scans.size() < count) {
            scans.add(new Reader(CHUNK_BYTES, Integer.MAX_VALUE));
        }
        return scans;
    }

    private static long doneBy(List<Reader> readers) {
        return readers.stream().mapToLong(reader -> reader.doneBytes).sum();
    }

    private void runFor(long nanos) {
        for (long end = now + nanos; now < end; ) {
            answerOne();
        }
    }

    private long transfer(long bytes) {
        freeAt = Math.max(freeAt, now) + bytes * SECOND / (isThrottled || isCached ? 4_000_000_000L : bytesPerSecond);
        if (isThrottled && !isCached) {
            long allowance = bytesPerSecond / 10;
            bytesOfSlice = Math.max(0, bytesOfSlice - (freeAt / SLICE - slice) * allowance) + bytes;
            for (slice = freeAt / SLICE; bytesOfSlice > allowance; bytesOfSlice -= allowance) {
                freeAt = ++slice * SLICE;
            }
        }
        return freeAt;
    }

    /** Ten a second or so, of six reads each. Returns their times, sorted. */
    private long[] lookUpFor(long nanos) {
        LongStream.Builder times = LongStream.builder();
        for (long end = now + nanos; now < end; runFor(random.nextLong(200 * MILLISECOND))) {
            times.add(new Reader(16_000, 6).nanosToEnd());
        }
        return times.build().sorted().toArray();
    }

    /** The part of the disk's rate that the scans get beside lookups. */
    private double shareOf(List<Reader> scans, long nanos) {
        long start = now;
        long before = doneBy(scans);
        lookUpFor(nanos);
        return (doneBy(scans) - before) * 1e9 / (now - start) / bytesPerSecond;
    }

    private void answerOne() {
        for (Reader reader : List.copyOf(waiting)) {
            if (reader.read.turn() != DiskQueue.WAIT) {
                waiting.remove(reader);
                reader.answerAt = transfer(reader.read.turn()) + latencyNanos;
                atDisk.add(reader);
            }
        }
        if (atDisk.isEmpty() || atDisk.element().answerAt > now + MILLISECOND) {
            now += MILLISECOND;
            return;
        }
        Reader reader = atDisk.remove();
        now = Math.max(now, reader.answerAt);
        reader.doneBytes += reader.read.turn();
        if (reader.read.next(isCached ? 0 : reader.read.turn())) {
            waiting.add(reader);
        } else if (--reader.readsLeft > 0) {
            reader.read = queue.begin(reader.queries, reader.bytes);
            waiting.add(reader);
        }
    }
}
