package dev.tideline.columns.kept;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A hash table whose new entries cost a young collection little. A {@code HashMap} would point to each from another part of the
 * old generation, all of which the collector must search. Here they lie side by side, and the index holds only numbers. Not thread-safe.
 */
final class FingerprintTable<E extends FingerprintTable.Keyed> {
    interface Keyed {
        Fingerprint key();

        boolean hasKey(long high, long low);
    }

    private static final int LEAST_SLOTS = 4;

    /** In the order of their coming, with null where one has been removed. */
    private List<@Nullable E> entries = new ArrayList<>();

    /** Each is one more than a place among the entries, or 0 if it is free. At least half are. */
    private int[] slots = new int[LEAST_SLOTS];

    private int size;

    @Nullable
    E get(Fingerprint key) {
        int place = placeOf(key);
        return place < 0 ? null : entries.get(place);
    }

    /** No other may have its key. */
    void add(E entry) {
        if (2 * entries.size() >= slots.length) {
            rebuild();
        }
        append(entry);
        size++;
    }

    /** It must be there. */
    void remove(Fingerprint key) {
        entries.set(placeOf(key), null);
        if (--size < entries.size() / 4) {
            rebuild();
        }
    }

    boolean isEmpty() {
        return size == 0;
    }

    List<E> toList() {
        return entries.stream().filter(Objects::nonNull).toList();
    }

    private int placeOf(Fingerprint key) {
        for (int slot = homeOf(key); slots[slot] != 0; slot = after(slot)) {
            E entry = entries.get(slots[slot] - 1);
            if (entry != null && entry.hasKey(key.high(), key.low())) {
                return slots[slot] - 1;
            }
        }
        return -1;
    }

    private void append(E entry) {
        int slot = homeOf(entry.key());
        while (slots[slot] != 0) {
            slot = after(slot);
        }
        entries.add(entry);
        slots[slot] = entries.size();
    }

    /** It leaves room for at least half as many again. */
    private void rebuild() {
        List<E> kept = toList();
        entries = new ArrayList<>(kept.size());
        slots = new int[Math.max(LEAST_SLOTS, 2 * Integer.highestOneBit(3 * kept.size()))];
        kept.forEach(this::append);
    }

    private int homeOf(Fingerprint key) {
        return (int) key.high() & (slots.length - 1);
    }

    private int after(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
