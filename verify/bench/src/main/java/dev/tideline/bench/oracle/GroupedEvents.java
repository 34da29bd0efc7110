package dev.tideline.bench.oracle;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link EventGrouping}'s groups so far, each its keys and then its measures. One thread may change it, or many read it. */
final class GroupedEvents {
    private final EventGrouping grouping;
    private final EventMeasure[] measures;
    private final int keys;
    private final int width;
    private long[] cells = {};

    /** A hash table of group numbers, from one. */
    private int[] slots = new int[16];

    private int size;

    GroupedEvents(EventGrouping grouping) {
        this.grouping = grouping;
        this.measures = grouping.measures().toArray(EventMeasure[]::new);
        this.keys = grouping.keys().size();
        this.width = keys + measures.length;
    }

    int size() {
        return size;
    }

    Stream<long[]> stream() {
        return IntStream.range(0, size)
                .mapToObj(group -> Arrays.copyOfRange(cells, group * width, (group + 1) * width));
    }

    GroupedEvents copy() {
        GroupedEvents copy = new GroupedEvents(grouping);
        copy.cells = cells.clone();
        copy.slots = slots.clone();
        copy.size = size;
        return copy;
    }

    void add(Events events) {
        int[] rows = events.select(grouping.conditions());
        if (rows.length == 0) {
            return;
        }
        long[][] columns = Stream.concat(
                        grouping.keys().stream(), grouping.measures().stream().map(EventMeasure::field))
                .map(events::column)
                .toArray(long[][]::new);
        long[] group = new long[width];
        for (int row : rows) {
            for (int column = 0; column < width; column++) {
                long value = columns[column][row];
                group[column] = column < keys ? value : measures[column - keys].lift(value);
            }
            add(group);
        }
    }

    void add(GroupedEvents other) {
        other.stream().forEach(this::add);
    }

    private void add(long[] group) {
        int slot = find(group, 0);
        if (slots[slot] == 0) {
            insert(slot, group);
            return;
        }
        int first = (slots[slot] - 1) * width;
        for (int column = keys; column < width; column++) {
            cells[first + column] = measures[column - keys].merge(cells[first + column], group[column]);
        }
    }

    private void insert(int slot, long[] group) {
        if (cells.length == size * width) {
            cells = Arrays.copyOf(cells, (size + size / 2 + 4) * width);
        }
        System.arraycopy(group, 0, cells, size * width, width);
        slots[slot] = ++size;
        if (2 * size > slots.length) {
            slots = new int[2 * slots.length];
            for (int number = 0; number < size; number++) {
                slots[find(cells, number * width)] = number + 1;
            }
        }
    }

    /** The slot of the group whose keys start at this offset, or the empty slot where it belongs. */
    private int find(long[] values, int offset) {
        long hash = 0;
        for (int key = 0; key < keys; key++) {
            hash = (hash + values[offset + key]) * 0x9E3779B97F4A7C15L;
        }
        int mask = slots.length - 1;
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
        while (slots[slot] != 0 && !hasKeys(slots[slot] - 1, values, offset)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean hasKeys(int group, long[] values, int offset) {
        for (int key = 0; key < keys; key++) {
            if (cells[group * width + key] != values[offset + key]) {
                return false;
            }
        }
        return true;
    }
}
