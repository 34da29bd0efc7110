package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * Found rows that are all longs, none of them NULL. A round comes back to a table that has long left the processor's
 * cache, so each row lies whole in its slot and costs one miss, where a table of groups costs three.
 */
final class FoundNumbers implements FoundSet {
    /** Rows are taken so many at a time, so that the slots that were read ahead are still in the cache. */
    private static final int CHUNK_ROWS = 512;

    private static final int MOST_WORDS = 1 << 30;

    private final List<Integer> keys;

    /** The column of the value under USING KEY, or else -1. */
    private final int best;

    /** A value is stored as its XOR with this, so that less is always better. */
    private final long order;

    /** Two keys share a word, if each fits in an int. */
    private final int keysPerWord;

    private final int keyWords;

    /** A row is its keys' words, and then its value if it has one. */
    private final int width;

    /** Each table has its own hash. Otherwise rows in the order of one table's slots would pile up in a smaller one. */
    private final long seed;

    private final long[] chunk;
    private final int[] homes = new int[CHUNK_ROWS];
    private long[] slots;
    private int capacity;
    private int size;

    // A bit for each slot.
    private long[] isUsed;
    private long[] isNew;

    /** Keeps the compiler from dropping the reads ahead. */
    private long readAhead;

    FoundNumbers(Plan.Recursion recursion, boolean narrow, long seed) {
        this.seed = seed;
        keys = recursion.keys();
        best = recursion.best().map(Plan.Recursion.Best::column).orElse(-1);
        order = recursion.best().filter(it -> !it.least()).isPresent() ? -1 : 0;
        keysPerWord = narrow && keys.size() > 1 ? 2 : 1;
        keyWords = Math.ceilDiv(keys.size(), keysPerWord);
        width = best < 0 ? keyWords : keyWords + 1;
        chunk = new long[CHUNK_ROWS * width];
        allocate(Long.SIZE);
    }

    boolean canHold(Batch rows) {
        return rows.columns().stream().noneMatch(FoundNumbers::hasNull)
                && (keysPerWord == 1 || keys.stream().allMatch(key -> ((LongVector) rows.column(key)).fitsInts()));
    }

    static boolean hasNull(Vector column) {
        boolean any = false;
        boolean[] nulls = column.nulls();
        for (int row = 0; nulls != null && row < column.size(); row++) {
            any |= nulls[row];
        }
        return any;
    }

    @Override
    public void addDerived(Batch rows) {
        add(rows, true);
    }

    @Override
    public void addFound(Batch rows) {
        add(rows, false);
    }

    @Override
    public void startRound() {
        Arrays.fill(isNew, 0);
    }

    @Override
    public void forEachNew(Consumer<Batch> out) {
        forEach(word -> isNew[word], out);
    }

    void forEachOld(Consumer<Batch> out) {
        forEach(word -> isUsed[word] & ~isNew[word], out);
    }

    @Override
    public long retainedBytes() {
        return (long) Long.BYTES * (slots.length + 2 * isUsed.length + chunk.length) + Integer.BYTES * CHUNK_ROWS;
    }

    private void add(Batch rows, boolean areDerived) {
        for (int from = 0; from < rows.size(); from += CHUNK_ROWS) {
            int count = Math.min(CHUNK_ROWS, rows.size() - from);
            while (size + count > capacity / 4 * 3) {
                grow();
            }
            pack(rows, from, count);
            findHomes(count);
            for (int row = 0; row < count; row++) {
                put(chunk, row * width, homes[row], areDerived);
            }
        }
    }

    private void pack(Batch rows, int from, int count) {
        for (int key = 0; key < keys.size(); key++) {
            long[] values = ((LongVector) rows.column(keys.get(key))).values();
            int word = key / keysPerWord;
            boolean isSecond = key % keysPerWord == 1;
            for (int row = 0, at = word; row < count; row++, at += width) {
                long value = values[from + row];
                chunk[at] = isSecond ? chunk[at] & 0xFFFF_FFFFL | value << Integer.SIZE : value;
            }
        }
        if (best >= 0) {
            long[] values = ((LongVector) rows.column(best)).values();
            for (int row = 0; row < count; row++) {
                chunk[row * width + keyWords] = values[from + row] ^ order;
            }
        }
    }

    /** Also reads each row's home slot, in a loop without branches, so that the cache misses overlap. */
    private void findHomes(int count) {
        for (int row = 0; row < count; row++) {
            homes[row] = home(chunk, row * width);
        }
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += slots[homes[row] * width];
        }
        readAhead += sum;
    }

    /** Slots are in the order of their hashes' top bits, so growing reads and writes almost sequentially. */
    private int home(long[] rows, int at) {
        long hash = RowHash.mix(rows[at] + seed);
        for (int word = 1; word < keyWords; word++) {
            hash = RowHash.mix(hash + rows[at + word]);
        }
        return (int) ((hash >>> Integer.SIZE) * capacity >>> Integer.SIZE);
    }

    private void put(long[] rows, int at, int home, boolean isDerived) {
        int slot = home;
        while (isSet(isUsed, slot) && !hasKey(slot, rows, at)) {
            slot = slot + 1 & capacity - 1;
        }
        long bit = 1L << slot;
        int stored = slot * width;
        if (!isSet(isUsed, slot)) {
            for (int word = 0; word < width; word++) {
                slots[stored + word] = rows[at + word];
            }
            size++;
            isUsed[slot >>> 6] |= bit;
            isNew[slot >>> 6] |= isDerived ? bit : 0;
        } else if (isDerived && best >= 0) {
            long known = slots[stored + keyWords];
            slots[stored + keyWords] = Math.min(known, rows[at + keyWords]);
            isNew[slot >>> 6] |= rows[at + keyWords] < known ? bit : 0;
        } else if (!isDerived && (best < 0 || rows[at + keyWords] <= slots[stored + keyWords])) {
            slots[stored + width - 1] = rows[at + width - 1];
            isNew[slot >>> 6] &= ~bit;
        }
    }

    private boolean hasKey(int slot, long[] rows, int at) {
        long difference = slots[slot * width] ^ rows[at];
        for (int word = 1; word < keyWords; word++) {
            difference |= slots[slot * width + word] ^ rows[at + word];
        }
        return difference == 0;
    }

    private void grow() {
        long[] old = slots;
        long[] wasUsed = isUsed;
        long[] wasNew = isNew;
        allocate(2 * capacity);
        for (int word = 0; word < wasUsed.length; word++) {
            for (long bits = wasUsed[word]; bits != 0; bits &= bits - 1) {
                int from = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                int to = home(old, from * width);
                while (isSet(isUsed, to)) {
                    to = to + 1 & capacity - 1;
                }
                for (int part = 0; part < width; part++) {
                    slots[to * width + part] = old[from * width + part];
                }
                isUsed[to >>> 6] |= 1L << to;
                isNew[to >>> 6] |= (wasNew[word] >>> from & 1) << to;
            }
        }
    }

    private void allocate(int slotCount) {
        if ((long) slotCount * width > MOST_WORDS) {
            throw Room.exhausted();
        }
        slots = new long[slotCount * width];
        isUsed = new long[slotCount / Long.SIZE];
        isNew = new long[slotCount / Long.SIZE];
        capacity = slotCount;
    }

    /** @param wanted gives the bits of each 64 slots */
    private void forEach(IntToLongFunction wanted, Consumer<Batch> out) {
        int[] chosen = new int[Math.min(Batch.USUAL_ROWS, capacity)];
        for (int word = 0; word < isUsed.length; ) {
            Cancellation.check();
            int count = 0;
            for (; word < isUsed.length && count + Long.SIZE <= chosen.length; word++) {
                for (long bits = wanted.applyAsLong(word); bits != 0; bits &= bits - 1) {
                    chosen[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                }
            }
            if (count > 0) {
                out.accept(unpack(chosen, count));
            }
        }
    }

    private Batch unpack(int[] chosen, int count) {
        List<Vector> columns = new ArrayList<>();
        for (int key = 0; key < keys.size(); key++) {
            long[] values = words(chosen, count, key / keysPerWord);
            int shift = key % 2 * Integer.SIZE;
            for (int row = 0; keysPerWord == 2 && row < count; row++) {
                values[row] = (int) (values[row] >> shift);
            }
            columns.add(new LongVector(values, null, count));
        }
        if (best >= 0) {
            long[] values = words(chosen, count, keyWords);
            for (int row = 0; row < count; row++) {
                values[row] ^= order;
            }
            columns.add(best, new LongVector(values, null, count));
        }
        return new Batch(count, columns);
    }

    private long[] words(int[] chosen, int count, int word) {
        long[] values = new long[count];
        for (int row = 0; row < count; row++) {
            values[row] = slots[chosen[row] * width + word];
        }
        return values;
    }

    private static boolean isSet(long[] bits, int slot) {
        return (bits[slot >>> 6] >>> slot & 1) != 0;
    }
}
