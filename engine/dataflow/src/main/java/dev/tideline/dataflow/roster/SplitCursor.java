package dev.tideline.dataflow.roster;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.protocol.Split;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The row ranges of a long scan that have yet to be made. They lie in one {@link Stack} for each set of replicas, and
 * are drawn a few at a time. A page of the catalog is unpacked only while splits are drawn from it.
 */
public final class SplitCursor {
    private static final Comparator<@Nullable Object> BY_VALUE = Comparator.nullsFirst(Values::compare);

    /** The order in which to draw: by the scan's column if it has one, and else at one pace, so that all end together. */
    public static final Comparator<Stack> NEXT_FIRST = (one, other) -> {
        int byValue = BY_VALUE.compare(one.pages.element().least, other.pages.element().least);
        return byValue != 0 ? byValue : Long.compare(one.drawn * other.size, other.drawn * one.size);
    };

    /** Some neighbouring splits, counted from the first of their page, and the least value that they have. */
    private record Stretch(int from, int to, @Nullable Object least) {}

    private static final class Page implements Comparable<Page> {
        final SplitRange range;

        /** How many pages of its partition are older. */
        final int age;

        /** Of the splits that are left. */
        @Nullable
        Object least;

        /** Both are empty until it is unpacked. */
        List<Segment> segments = List.of();

        ArrayDeque<Stretch> left = new ArrayDeque<>(0);

        Page(SplitRange range, int age, @Nullable Object least) {
            this.range = range;
            this.age = age;
            this.least = least;
        }

        @Override
        public int compareTo(Page other) {
            int byValue = BY_VALUE.compare(least, other.least);
            int byAge = byValue != 0 ? byValue : Integer.compare(age, other.age);
            return byAge != 0 ? byAge : Integer.compare(range.first, other.range.first);
        }
    }

    /** The splits that have the same replicas. */
    public final class Stack {
        private final List<Integer> replicas;
        private final PriorityQueue<Page> pages = new PriorityQueue<>();
        private long size;
        private long drawn;

        private Stack(List<Integer> replicas) {
            this.replicas = replicas;
        }

        public List<Integer> replicas() {
            return replicas;
        }

        public boolean isEmpty() {
            return pages.isEmpty();
        }

        /** Makes its next few splits, and gives each with its number in the job. Returns how many it cut, which is some. */
        public int draw(ObjIntConsumer<Split> taker) {
            Page page = pages.remove();
            if (page.left.isEmpty()) {
                unpack(page);
            }
            Stretch next = page.left.remove();
            int number = page.range.first + next.from();
            for (Split split : page.range.cut(page.segments, next.from(), next.to())) {
                if (!counted.get(number)) {
                    drawn++;
                    undrawn--;
                    taker.accept(split, number);
                }
                number++;
            }
            if (!page.left.isEmpty()) {
                page.least = page.left.element().least();
                pages.add(page);
            } else if (pages.isEmpty()) {
                stacks.remove(replicas);
            }
            return next.to() - next.from();
        }
    }

    private final Map<List<Integer>, Stack> stacks = new LinkedHashMap<>();
    private final BitSet counted;
    private final int order;
    private final int splitsPerDraw;
    private final int partitions;
    private int undrawn;

    /**
     * A cursor before the first of these splits.
     *
     * @param counted those to leave out
     * @param order a column whose least values are to come first, or a negative number
     */
    SplitCursor(List<SplitRange> ranges, BitSet counted, int order, int splitsPerDraw) {
        this.counted = counted;
        this.order = order;
        this.splitsPerDraw = splitsPerDraw;
        Map<Integer, Integer> pagesByPartition = new HashMap<>();
        for (SplitRange range : ranges) {
            int size = range.sizeWithout(counted);
            if (size > 0) {
                Stack stack = stacks.computeIfAbsent(range.replicas(), Stack::new);
                int age = pagesByPartition.merge(range.partition(), 1, Integer::sum) - 1;
                stack.pages.add(new Page(range, age, order < 0 ? null : range.least(order)));
                stack.size += size;
                undrawn += size;
            }
        }
        this.partitions = pagesByPartition.size();
    }

    /** Those that are not empty. Copy it before drawing. */
    public Collection<Stack> stacks() {
        return stacks.values();
    }

    public int undrawn() {
        return undrawn;
    }

    /** How many partitions it had splits of. */
    public int partitions() {
        return partitions;
    }

    private void unpack(Page page) {
        SplitRange range = page.range;
        page.segments = range.segments();
        List<Segment> bySplit = order < 0 ? List.of() : range.segmentOfEachSplit();
        List<Stretch> stretches = new ArrayList<>();
        int from = counted.nextClearBit(range.first) - range.first;
        while (from < range.size) {
            int to = Math.min(range.size, from + splitsPerDraw);
            stretches.add(new Stretch(from, to, order < 0 ? null : least(bySplit.subList(from, to))));
            from = counted.nextClearBit(range.first + to) - range.first;
        }
        stretches.sort((one, other) -> BY_VALUE.compare(one.least(), other.least()));
        page.left = new ArrayDeque<>(stretches);
    }

    private @Nullable Object least(List<Segment> segments) {
        Object least = segments.getFirst().statistics().get(order).minimum();
        for (Segment segment : segments) {
            Object own = segment.statistics().get(order).minimum();
            least = BY_VALUE.compare(own, least) < 0 ? own : least;
        }
        return least;
    }
}
