package dev.tideline.algebra.state;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * STRING_AGG. Joining texts is not commutative, but collecting rows is. So the state is a {@link TextBag} of rows, and only
 * finishing sorts them: by their key, then by their text, so that no order of arrival shows.
 */
public final class JoinedTexts implements Accumulator {
    /** The name under which the laws of the merge were proved. */
    public static final String MODEL = "bag";

    private static final int BYTES_BETWEEN_CHECKS = 16 << 10;
    private static final int ROWS_TOGETHER = 64;
    private static final int CACHED_BAGS = 256;

    private interface Writer {
        void write(TextBag bag, byte[] target, int at);
    }

    /** Null for a group without rows. */
    private final List<TextBag> bags = new ArrayList<>();

    private long heldBytes;
    private long checkedBytes;
    /** Storing it stops the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    @Override
    public void ensureGroups(int groups) {
        while (bags.size() < groups) {
            bags.add(null);
        }
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        TextVector texts = (TextVector) arguments.get(0);
        TextVector delimiters = (TextVector) arguments.get(1);
        TextVector keys = (TextVector) arguments.get(2);
        for (int row = 0; row < count; row++) {
            fetchAhead(groups, row, count);
            if (!texts.isNull(row) && !delimiters.isNull(row) && !keys.isNull(row)) {
                TextBag bag = open(groups[row]);
                bag.addRow(texts, delimiters, keys, row);
                heldBytes += bag.retainedBytes();
            }
        }
    }

    @Override
    public List<Vector> lift(int[] each, int count, List<Vector> arguments) {
        TextVector texts = (TextVector) arguments.get(0);
        TextVector delimiters = (TextVector) arguments.get(1);
        TextVector keys = (TextVector) arguments.get(2);
        // The bags of single rows, end to end, are the bag of them all.
        TextBag all = TextBag.withRoomFor(arguments, count);
        int[] offsets = new int[count + 1];
        boolean[] nulls = null;
        for (int row = 0; row < count; row++) {
            if (!texts.isNull(row) && !delimiters.isNull(row) && !keys.isNull(row)) {
                all.addRow(texts, delimiters, keys, row);
            } else {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[row] = true;
            }
            offsets[row + 1] = all.length();
        }
        return List.of(TextVector.oneForEachRow(all.cutAt(offsets), nulls));
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        TextVector others = (TextVector) states.getFirst();
        for (int row = 0; row < count; row++) {
            fetchAhead(groups, row, count);
            if (!others.isNull(row)) {
                TextBag bag = open(groups[row]);
                bag.addBag(others, row);
                heldBytes += bag.retainedBytes();
            }
        }
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        return List.of(texts(groups, count, TextBag::length, TextBag::copyTo));
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return texts(groups, count, TextBag::joinedLength, TextBag::joinTo);
    }

    @Override
    public long retainedBytes() {
        return heldBytes + 64L * bags.size();
    }

    /** The way to a bag's end is a chain of cache misses. In so short a loop, those of many rows overlap. */
    private void fetchAhead(int[] groups, int row, int count) {
        if (row % ROWS_TOGETHER == 0 && bags.size() > CACHED_BAGS) {
            int read = 0;
            for (int ahead = row, end = Math.min(count, row + ROWS_TOGETHER); ahead < end; ahead++) {
                TextBag bag = bags.get(groups[ahead]);
                read += bag == null ? 0 : bag.touchEnd();
            }
            touched = read;
        }
    }

    /** A group's bag, which is no longer counted until the caller has added to it. */
    private TextBag open(int group) {
        // A batch has a repeated text only once, so its copies can fill the heap before any budget is asked.
        if (Math.abs(heldBytes - checkedBytes) > BYTES_BETWEEN_CHECKS) {
            checkedBytes = heldBytes;
            Cancellation.check();
        }
        if (bags.get(group) == null) {
            bags.set(group, new TextBag());
        }
        heldBytes -= bags.get(group).retainedBytes();
        return bags.get(group);
    }

    private Vector texts(int[] groups, int count, ToIntFunction<TextBag> length, Writer writer) {
        int[] offsets = new int[count + 1];
        boolean[] nulls = null;
        for (int i = 0; i < count; i++) {
            TextBag bag = bags.get(groups[i]);
            offsets[i + 1] = TextBag.fitting((long) offsets[i] + (bag == null ? 0 : length.applyAsInt(bag)));
            if (bag == null) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
            }
        }
        byte[] bytes = Headroom.copyOf(new byte[0], offsets[count]);
        for (int i = 0; i < count; i++) {
            Cancellation.check();
            if (bags.get(groups[i]) instanceof TextBag bag) {
                writer.write(bag, bytes, offsets[i]);
            }
        }
        return TextVector.oneForEachRow(new Dictionary(bytes, offsets, count), nulls);
    }
}
