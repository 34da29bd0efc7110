package dev.tideline.dataflow.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.spill.Spill;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Page;
import dev.tideline.dataflow.protocol.Selection;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.simulation.SimulatedDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

/** The simulation's tables are too small for runs to be encoded in memory, or for an input to be cut to fit the cache. */
class LargeRunsTest {
    private static final int POSITIONS = Buckets.COUNT * Buckets.WIDTH;
    private static final List<Integer> KEY = List.of(0);

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryBudget budget = new MemoryBudget(1L << 30).spillingTo(new SimulatedDisk()::newFile, 1L << 30);

    @Test
    void anyRangeOfAnEncodedRunHasItsOwnRowsInMemoryAndOnDisk() throws IOException {
        List<Batch> rows = rows(80);
        Run run = new Run(HashIndex.of(rows, KEY, Buckets.COUNT, 64), 256 << 10);
        assertThat(run.retainedBytes()).isLessThan(run.bytes() / 2);
        checkRanges(run, rows);
        run.moveTo(new Spill(budget));
        checkRanges(run, rows);
    }

    @Test
    void aFewRowsOfALargeDictionaryAreChargedForAllThatTheyKeepAlive() throws IOException {
        Batch table = Batch.ofRows(
                List.of(Type.TEXT),
                IntStream.range(0, 40_000)
                        .mapToObj(row -> List.of("%128d".formatted(row)))
                        .toList());
        Batch few = Batches.slice(table, 5000, 4000);
        Run run = new Run(RowIndex.InOrder.of(List.of(few)), 1 << 20);

        List<Page> pages = new ArrayList<>();
        assertThat(run.read(new Selection.All(), 0, 1 << 20, pages::add)).isEqualTo(Run.END);

        TextVector kept = (TextVector)
                Batches.concatenate(pages.stream().map(Page::rows).toList()).column(0);
        assertThat(kept.dictionary().usedBytes()).isLessThanOrEqualTo(run.retainedBytes());
        assertThat(IntStream.range(0, kept.size()).mapToObj(kept::get))
                .isEqualTo(IntStream.range(0, few.size())
                        .mapToObj(few.column(0)::get)
                        .toList());
    }

    /** An array that grew by doubling is half empty just after it last did. */
    @Test
    void longTextsAreChargedForTheWholeArrayThatHoldsThem() throws IOException {
        Batch texts = Batch.ofRows(
                List.of(Type.TEXT),
                IntStream.range(0, 257)
                        .mapToObj(row -> List.of("%16000d".formatted(row)))
                        .toList());
        for (RowIndex.Indexed indexed : List.of(
                RowIndex.InOrder.of(List.of(texts)),
                RowIndex.InOrder.of(List.of(Batches.slice(texts, 0, 130))),
                HashIndex.of(List.of(texts), KEY, Buckets.COUNT, 64))) {
            Run run = new Run(indexed, 1 << 20);

            List<Page> pages = new ArrayList<>();
            run.read(new Selection.Hashes(0, POSITIONS), 0, 1 << 20, pages::add);

            TextVector kept = (TextVector) pages.getFirst().rows().column(0);
            assertThat(run.retainedBytes())
                    .isGreaterThanOrEqualTo(kept.dictionary().bytes().length);
        }
    }

    /** The rows take under 1 MB together, but each of their pages has a copy of the text. */
    @Test
    void pagesThatShareALongTextAreWrittenAndReadAFewAtATime() throws IOException {
        Batch keys = rows(5).stream()
                .reduce((a, b) -> Batches.concatenate(List.of(a, b)))
                .orElseThrow();
        Batch rows = new Batch(
                keys.size(), List.of(keys.column(0), Batches.constant(Type.TEXT, "x".repeat(200_000), keys.size())));
        SpillFile disk = new SimulatedDisk().newFile();
        List<Integer> transfers = new ArrayList<>();
        SpillFile watched = (SpillFile) Proxy.newProxyInstance(
                SpillFile.class.getClassLoader(), new Class<?>[] {SpillFile.class}, (_, method, arguments) -> {
                    switch (method.getName()) {
                        case "append" -> transfers.add(((byte[]) arguments[0]).length);
                        case "read" -> transfers.add((Integer) arguments[1]);
                        default -> {}
                    }
                    return method.invoke(disk, arguments);
                });
        Run run = new Run(HashIndex.of(List.of(rows), KEY, Buckets.COUNT, 64), 256 << 10);
        run.moveTo(new Spill(budget.spillingTo(() -> watched, 1L << 30)));
        int read = 0;
        for (Batch page :
                new RunReader(List.of(run), new Selection.Hashes(0, POSITIONS)).followedBy(List.of(), 1 << 20)) {
            read += page.size();
        }
        assertThat(read).isEqualTo(rows.size());
        assertThat(transfers).hasSizeGreaterThan(10).allMatch(bytes -> bytes < 3 << 20);
    }

    @Test
    void fetchedRowsAreChargedUntilTheyAreOnDisk() {
        SimulatedDisk disk = new SimulatedDisk();
        List<Long> chargedAtWrites = new ArrayList<>();
        disk.beforeEachWrite(() -> chargedAtWrites.add(budget.usedBytes()));
        TaskInput input = new TaskInput(
                hostOfUsualSizes(), budget.spillingTo(disk::newFile, 1L << 30), new Selection.All(), Map.of(1, KEY), 1);
        input.add(
                new TaskInput.Source(1),
                rows(80).stream().<Page>map(Page.Plain::new).toList());
        long fetchedBytes = budget.usedBytes();

        input.takeBuffer().run();

        assertThat(chargedAtWrites).isNotEmpty().allMatch(bytes -> bytes >= fetchedBytes);
        assertThat(budget.usedBytes()).isLessThan(fetchedBytes / 100);
    }

    @Test
    void eachKeyOfALargeInputIsInOneSlice() {
        Host host = hostOfUsualSizes();
        Selection.Hashes range = new Selection.Hashes(12_345, POSITIONS / 5 * 4);
        Map<Integer, List<Batch>> inputs = Map.of(1, within(rows(120), range), 2, within(rows(150), range));
        TaskInput input = new TaskInput(host, budget, range, Map.of(1, KEY, 2, KEY), 1);
        inputs.forEach((id, rows) -> input.add(
                new TaskInput.Source(id),
                rows.stream().<Page>map(Page.Plain::new).toList()));

        List<Map<Integer, Iterable<Batch>>> slices = input.slices(true);

        assertThat(slices).hasSizeGreaterThan(2);
        inputs.forEach((id, rows) -> assertThat(pairs(slices.stream()
                        .flatMap(slice -> StreamSupport.stream(slice.get(id).spliterator(), false))
                        .toList()))
                .isEqualTo(pairs(rows)));
        Set<Long> seen = new HashSet<>();
        for (Map<Integer, Iterable<Batch>> slice : slices) {
            slice.values().stream()
                    .flatMapToLong(rows -> LongStream.of(pairs(rows)))
                    .map(pair -> pair >> 32)
                    .distinct()
                    .forEach(key -> assertThat(seen.add(key)).isTrue());
        }
        input.close();
        assertThat(budget.usedBytes()).isZero();
    }

    /** The last holder's pages are too wide for a slice, and only they are dealt again. */
    @Test
    void narrowPagesAreSlicedAndSpilledAsTheyCame() throws IOException {
        for (boolean spills : new boolean[] {false, true}) {
            TaskInput input = new TaskInput(hostOfUsualSizes(), budget, Selection.Hashes.ALL, Map.of(1, KEY), 1);
            List<Batch> all = new ArrayList<>();
            long narrowPages = 0;
            for (int batches : new int[] {80, 90, 2}) {
                List<Batch> rows = rows(batches);
                List<Page> pages = new ArrayList<>();
                new Run(HashIndex.of(rows, KEY, Buckets.COUNT, 64), 256 << 10)
                        .read(Selection.Hashes.ALL, 0, 1 << 30, pages::add);
                input.add(new TaskInput.Source(1), pages);
                all.addAll(rows);
                narrowPages += batches > 2 ? pages.size() : 0;
            }
            if (spills) {
                input.takeBuffer().run();
            }

            List<Map<Integer, Iterable<Batch>>> slices = input.slices(true);

            List<Batch> read = new ArrayList<>();
            Set<Long> seen = new HashSet<>();
            for (Map<Integer, Iterable<Batch>> slice : slices) {
                slice.get(1).forEach(read::add);
                LongStream.of(pairs(slice.get(1)))
                        .map(pair -> pair >> 32)
                        .distinct()
                        .forEach(key -> assertThat(seen.add(key)).isTrue());
            }
            assertThat(pairs(read)).isEqualTo(pairs(all));
            assertThat(read).hasSizeGreaterThan((int) narrowPages);
            assertThat(slices).hasSizeGreaterThan(spills ? 0 : 8);
            input.close();
            assertThat(budget.usedBytes()).isZero();
        }
    }

    private void checkRanges(Run run, List<Batch> rows) {
        for (int attempt = 0; attempt < 10; attempt++) {
            int from = attempt == 0 ? 0 : random.nextInt(POSITIONS);
            Selection.Hashes range =
                    new Selection.Hashes(from, attempt == 0 ? POSITIONS : random.nextInt(from, POSITIONS) + 1);
            assertThat(pairs(new RunReader(List.of(run), range).followedBy(List.of(), 100_000)))
                    .isEqualTo(pairs(within(rows, range)));
        }
    }

    /** One key has a fifth of the rows, so its bucket takes many pages. */
    private List<Batch> rows(int batches) {
        int size = Batch.USUAL_ROWS;
        return IntStream.range(0, batches)
                .mapToObj(_ -> new Batch(
                        size,
                        List.of(
                                new LongVector(
                                        random.longs(size, -50_000, 200_000)
                                                .map(key -> Math.max(0, key))
                                                .toArray(),
                                        null,
                                        size),
                                new LongVector(random.longs(size, 0, 1000).toArray(), null, size))))
                .toList();
    }

    private static List<Batch> within(List<Batch> batches, Selection.Hashes range) {
        List<Batch> kept = new ArrayList<>();
        for (Batch batch : batches) {
            int[] positions = Buckets.positions(batch, KEY);
            int[] rows = IntStream.range(0, batch.size())
                    .filter(row -> positions[row] >= range.from() && positions[row] < range.to())
                    .toArray();
            kept.add(batch.gather(rows, rows.length));
        }
        return kept;
    }

    /** Each row as one number, its key above its value, in order. */
    private static long[] pairs(Iterable<Batch> batches) {
        LongStream.Builder pairs = LongStream.builder();
        for (Batch batch : batches) {
            for (int row = 0; row < batch.size(); row++) {
                pairs.add((long) batch.column(0).get(row) << 32
                        | (long) batch.column(1).get(row));
            }
        }
        return pairs.build().sorted().toArray();
    }

    private static Host hostOfUsualSizes() {
        return (Host) Proxy.newProxyInstance(
                Host.class.getClassLoader(), new Class<?>[] {Host.class}, (_, _, _) -> Sizes.USUAL);
    }
}
