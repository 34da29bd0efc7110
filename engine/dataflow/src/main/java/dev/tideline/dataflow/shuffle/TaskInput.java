package dev.tideline.dataflow.shuffle;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Page;
import dev.tideline.dataflow.protocol.Selection;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * What has been fetched for one split. It stays as it arrived if it is small. Otherwise it becomes runs on
 * disk, so that it can be taken a slice at a time. A page whose hashes lie within one slice is never decoded for that.
 * Only the rows of wider pages are dealt again.
 *
 * <p>One thread at a time may use it, except that {@link #takeBuffer()}'s work runs beside the fetching.
 */
public final class TaskInput implements AutoCloseable {
    /** The rows of one location. */
    static final class Source {
        final int input;
        private List<Page> pages = new ArrayList<>();
        private boolean inRuns;

        Source(int input) {
            this.input = input;
        }
    }

    private static final int BUCKETS_PER_SLICE = 4;
    private static final int LEAST_BUCKETS = 16;

    /** Each bucket is a page in each run, and a smaller page would be mostly its header. */
    private static final long LEAST_PAGE_BYTES = 2 << 10;

    /** Tables for this much of an input stay in the processor's cache. */
    private static final long CACHED_BYTES = 512 << 10;

    /** However narrow they are, more rows than this need too large an index. */
    private static final long CACHED_ROWS = 1 << 14;

    /** Dealing an input again costs about as much as the cache misses of tables this many times too large. */
    private static final int LEAST_CACHED_SLICES = 8;

    private static final int MOST_CACHED_SLICES = 128;

    private final Host host;
    private final MemoryBudget parent;
    private final Selection selection;
    private final Map<Integer, List<Integer>> keys;
    private final int buckets;
    private final long sliceBytes;
    private final long mostBufferedBytes;
    private final Set<Source> sources = new LinkedHashSet<>();
    private final Map<Integer, List<Run>> runs = new TreeMap<>();
    private MemoryBudget budget;
    private RevocableMemory buffer;
    private boolean refusedMemory;
    private RunStore store;
    private long bufferedBytes;

    /** Null unless rows that are fetched whole are to be {@linkplain #markBy read back by marks}. */
    private UnaryOperator<Batch> marking;

    private int marks;

    /**
     * @param keys has an entry for each input
     * @param slices about how many there will be
     */
    public TaskInput(
            Host host, MemoryBudget parent, Selection selection, Map<Integer, List<Integer>> keys, int slices) {
        this.host = host;
        this.parent = parent;
        this.selection = selection;
        this.keys = keys;

        this.sliceBytes = host.sizes().memory().mostReducerBytes();
        this.mostBufferedBytes = Math.max(2 * sliceBytes, host.sizes().memory().mostDraftBytes() / 2);
        long wanted = Math.min((long) BUCKETS_PER_SLICE * slices, mostBufferedBytes / LEAST_PAGE_BYTES);
        this.buckets = Math.clamp(wanted, LEAST_BUCKETS, HashIndex.MOST_BUCKETS);
        this.budget = parent.child();
        this.buffer = budget.revocable();
    }

    /**
     * Each slice has every input, and all rows of the keys that it has. They may be read any number of times. Call when
     * all has arrived, on a thread that may wait for the disk.
     *
     * @param forTables whether the rows go into hash tables, which are quicker if a slice fits the processor's cache
     */
    public List<Map<Integer, Iterable<Batch>>> slices(boolean forTables) {
        if (!(selection instanceof Selection.Hashes range)) {
            return List.of(select(selection));
        }
        if (runs.isEmpty() && bufferedBytes <= 2 * sliceBytes) {
            return forTables ? cachedSlices(range) : List.of(select(selection));
        }
        // What has fitted in memory so far may stay there.
        store = store != null ? store : new RunStore(host, budget, Long.MAX_VALUE);
        takeBuffer().run();
        List<Map<Integer, Iterable<Batch>>> slices = new ArrayList<>();
        int width = 1 << HashIndex.shiftFor(range.from(), range.to() - 1, buckets);
        int from = range.from();
        long bytes = 0;
        for (int at = from, next; at < range.to(); at = next) {
            next = Math.min(range.to(), (at / width + 1) * width);
            long more = bytesIn(new Selection.Hashes(at, next));
            if (bytes > 0 && more > 0 && bytes + more > sliceBytes) {
                slices.add(select(new Selection.Hashes(from, at)));
                from = at;
                bytes = 0;
            }
            bytes += more;
        }
        slices.add(select(new Selection.Hashes(from, range.to())));
        return slices;
    }

    /** Likewise, for a step that must see all the rows at one go. */
    public Map<Integer, Iterable<Batch>> whole() {
        if (!runs.isEmpty()) {
            takeBuffer().run();
        }
        return select(selection);
    }

    /** Has the rows indexed by a mark when they are stored, of which there are so many. Call before any have come. */
    public void markBy(UnaryOperator<Batch> addingMarks, int count) {
        marking = addingMarks;
        marks = count;
    }

    /** The rows with some marks, those of each mark in the order of their coming. The thread may have to wait for the disk. */
    public Map<Integer, Iterable<Batch>> marked(Selection.Hashes range) {
        takeBuffer().run();
        return select(range);
    }

    public boolean hasSpilled() {
        return !runs.isEmpty();
    }

    @Override
    public void close() {
        budget.close();
    }

    Selection selection() {
        return selection;
    }

    long mostBufferedBytes() {
        return mostBufferedBytes;
    }

    void add(Source source, List<Page> pages) {
        long bytes = buffer.bytes() + retainedBytes(pages);
        if (!buffer.tryResize(bytes)) {
            refusedMemory = true;
            buffer.resize(bytes);
        }
        sources.add(source);
        source.pages.addAll(pages);
        bufferedBytes += rowBytes(pages);
    }

    /** Takes a source's rows out again. Returns false if they have been mixed with others, so that only {@link #clear} can. */
    boolean remove(Source source) {
        if (!source.inRuns && sources.remove(source)) {
            buffer.resize(buffer.bytes() - retainedBytes(source.pages));
            bufferedBytes -= rowBytes(source.pages);
        }
        return !source.inRuns;
    }

    /** Call only while no buffer is being stored. */
    void clear() {
        budget.close();
        budget = parent.child();
        buffer = budget.revocable();
        store = null;
        sources.clear();
        runs.clear();
        bufferedBytes = 0;
    }

    boolean isBufferFull() {
        return refusedMemory || bufferedBytes > mostBufferedBytes;
    }

    /** Empties the buffer, and returns the work of storing what was in it, which may wait for the disk. */
    Runnable takeBuffer() {
        return takeBuffer(List.of());
    }

    /** @param unfinished those that have brought least stay in the buffer, so that they can still be {@linkplain #remove removed} */
    Runnable takeBuffer(List<Source> unfinished) {
        Set<Source> kept = new HashSet<>();
        long apartBytes = 0;
        for (Source source : unfinished.stream()
                .filter(each -> !each.inRuns && !each.pages.isEmpty())
                .sorted(Comparator.comparingLong(each -> rowBytes(each.pages)))
                .toList()) {
            if (refusedMemory || apartBytes + rowBytes(source.pages) > mostBufferedBytes / 4) {
                break;
            }
            apartBytes += rowBytes(source.pages);
            kept.add(source);
        }
        Map<Integer, List<Page>> taken = new TreeMap<>();
        for (Source source : sources) {
            if (!source.pages.isEmpty() && !kept.contains(source)) {
                taken.computeIfAbsent(source.input, _ -> new ArrayList<>()).addAll(source.pages);
                source.pages = new ArrayList<>();
                source.inRuns = true;
            }
        }
        bufferedBytes = apartBytes;
        refusedMemory = false;
        RevocableMemory memory = buffer;
        buffer = budget.revocable();
        long keptBytes =
                kept.stream().mapToLong(source -> retainedBytes(source.pages)).sum();
        if (keptBytes > 0) {
            memory.resize(memory.bytes() - keptBytes);
            buffer.resize(keptBytes);
        }
        store = store != null ? store : new RunStore(host, budget, 0);
        return () -> taken.forEach((input, pages) -> {
            if (marking == null && selection instanceof Selection.Hashes range) {
                storeNarrow(input, pages, HashIndex.shiftFor(range.from(), range.to() - 1, buckets), memory);
            }
            if (!pages.isEmpty()) {
                long bytes = retainedBytes(pages);
                runsOf(input).add(store.add(indexed(input, pages), () -> memory.resize(memory.bytes() - bytes)));
            }
        });
    }

    /** For an input that fits in memory. Of two inputs, only the smaller need be in a table. */
    private List<Map<Integer, Iterable<Batch>>> cachedSlices(Selection.Hashes range) {
        long caches = keys.keySet().stream()
                .map(this::buffered)
                .mapToLong(pages -> Math.max(
                        rowBytes(pages) / CACHED_BYTES,
                        pages.stream().mapToLong(Page::size).sum() / CACHED_ROWS))
                .min()
                .orElse(0);
        int wanted = (int) Math.min(caches, MOST_CACHED_SLICES);
        OptionalInt chosen = budget.isTight() ? OptionalInt.empty() : cachedShift(range, wanted);
        if (chosen.isEmpty()) {
            return List.of(select(selection));
        }
        int shift = chosen.getAsInt();
        store = new RunStore(host, budget, Long.MAX_VALUE);
        for (int input : keys.keySet()) {
            List<Page> pages = new ArrayList<>(buffered(input));
            sources.stream().filter(source -> source.input == input).forEach(source -> source.pages.clear());
            storeNarrow(input, pages, shift, buffer);
            storeInParts(input, pages, (range.to() - 1 >> shift) - (range.from() >> shift) + 1);
        }
        bufferedBytes = 0;
        List<Map<Integer, Iterable<Batch>>> slices = new ArrayList<>();
        for (int from = range.from(), to; from < range.to(); from = to) {
            to = Math.min(range.to(), (from >> shift) + 1 << shift);
            Selection slice = new Selection.Hashes(from, to);
            if (bytesIn(slice) > 0) {
                slices.add(select(slice));
            }
        }
        return slices;
    }

    /** How wide to make the slices, if any are worth making. Somewhat wider ones will do if they save dealing rows again. */
    private OptionalInt cachedShift(Selection.Hashes range, int wanted) {
        if (wanted < 2) {
            return OptionalInt.empty();
        }
        int best = HashIndex.shiftFor(range.from(), range.to() - 1, wanted + wanted / 2);
        for (int shift = best; 1 << shift - best < LEAST_CACHED_SLICES && wanted >> shift - best > 1; shift++) {
            if (narrowBytes(shift) >= bufferedBytes - bufferedBytes / 8) {
                return OptionalInt.of(shift);
            }
        }
        return wanted < LEAST_CACHED_SLICES ? OptionalInt.empty() : OptionalInt.of(best);
    }

    private long narrowBytes(int shift) {
        return sources.stream()
                .flatMap(source -> source.pages.stream())
                .filter(page -> isNarrow(page, shift))
                .mapToLong(Page::rowBytes)
                .sum();
    }

    /** Whether it lies within one bucket, and is large enough to stay a page. */
    private static boolean isNarrow(Page page, int shift) {
        return page instanceof Page.Encoded(var _, long rowBytes, int size, Selection.Hashes(int from, int to))
                && from >> shift == to - 1 >> shift
                && Run.isWorthAPage(2L * size, 2 * rowBytes);
    }

    /** Takes the narrow pages out of the list, and makes a run of them as they are. */
    private void storeNarrow(int input, List<Page> pages, int shift, RevocableMemory charged) {
        List<Page.Encoded> narrow = pages.stream()
                .filter(page -> isNarrow(page, shift))
                .map(Page.Encoded.class::cast)
                .sorted(Comparator.comparingInt(page -> page.hashes().from()))
                .toList();
        if (pages.removeIf(page -> isNarrow(page, shift))) {
            long bytes = retainedBytes(narrow);
            HashIndex index = HashIndex.ofPages(narrow, keys.get(input), shift);
            runsOf(input).add(store.add(index, narrow, () -> charged.resize(charged.bytes() - bytes)));
        }
    }

    private List<Run> runsOf(int input) {
        return runs.computeIfAbsent(input, _ -> new ArrayList<>());
    }

    /** A run for each part that fills a page of every slice, so that few rows are ever decoded at once. */
    private void storeInParts(int input, List<Page> wide, int slices) {
        ArrayDeque<Page> pages = new ArrayDeque<>(wide);
        wide.clear();
        while (!pages.isEmpty()) {
            List<Batch> part = new ArrayList<>();
            long bytes = 0;
            for (long rows = 0;
                    !pages.isEmpty() && rows < slices * Batch.USUAL_ROWS / 2;
                    rows += part.getLast().size()) {
                bytes += pages.peek().retainedBytes();
                part.add(pages.poll().rows());
            }
            Cancellation.check();
            buffer.resize(buffer.bytes() - bytes);
            runsOf(input).add(store.add(HashIndex.of(part, keys.get(input), slices, 0)));
        }
    }

    private RowIndex.Indexed indexed(int input, List<Page> pages) {
        List<Batch> batches = pages.stream().map(Page::rows).toList();
        pages.clear();
        if (marking != null) {
            return HashIndex.of(batches.stream().map(marking).toList(), Buckets.MARKED, marks, 0);
        }
        return selection instanceof Selection.Hashes
                ? HashIndex.of(batches, keys.get(input), buckets, 0)
                : RowIndex.InOrder.of(batches);
    }

    private long bytesIn(Selection part) {
        return runs.values().stream()
                .flatMap(List::stream)
                .mapToLong(run -> run.bytesIn(part))
                .sum();
    }

    private Map<Integer, Iterable<Batch>> select(Selection part) {
        Map<Integer, Iterable<Batch>> inputs = new TreeMap<>();
        for (int input : keys.keySet()) {

            inputs.put(
                    input,
                    new RunReader(runs.getOrDefault(input, List.of()), part)
                            .followedBy(buffered(input), Math.min(budget.workingBytes(), Fetcher.MOST_MESSAGE_BYTES)));
        }
        return inputs;
    }

    private List<Page> buffered(int input) {
        return sources.stream()
                .filter(source -> source.input == input)
                .flatMap(source -> source.pages.stream())
                .toList();
    }

    private static long rowBytes(List<Page> pages) {
        return pages.stream().mapToLong(Page::rowBytes).sum();
    }

    private static long retainedBytes(List<? extends Page> pages) {
        return pages.stream().mapToLong(Page::retainedBytes).sum();
    }
}
