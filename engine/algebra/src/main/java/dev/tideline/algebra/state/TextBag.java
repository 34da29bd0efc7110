package dev.tideline.algebra.state;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * One group's rows of a STRING_AGG, in UTF-8. A row is three fields: its key, its text and its delimiter. A field is its
 * length in digits, a colon and its bytes. So a bag is itself a text, and two are merged by putting them end to end.
 */
final class TextBag {
    private static final int MOST_BYTES = 1 << 30;
    private static final int FIELDS = 3;
    private static final int SLACK = 32;
    private static final int MOST_DOUBLED = 512;
    private static final int SORTED_BETWEEN_CHECKS = 4096;

    private byte[] bytes = new byte[0];
    private int length;
    private int rows;

    static int fitting(long bytes) {
        if (bytes > MOST_BYTES) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "What an aggregate joins can be at most 1 GB long.");
        }
        return (int) bytes;
    }

    static TextBag withRoomFor(List<Vector> fields, int rows) {
        long bytes = 0;
        for (Vector field : fields) {
            TextVector texts = (TextVector) field;
            int[] offsets = texts.dictionary().offsets();
            for (int row = 0; row < rows; row++) {
                int size = offsets[texts.codes()[row] + 1] - offsets[texts.codes()[row]];
                bytes += digits(size) + 1L + size;
            }
        }
        TextBag bag = new TextBag();
        bag.makeRoom(fitting(bytes));
        return bag;
    }

    /** Its own bytes, so nothing may be added afterwards. */
    Dictionary cutAt(int[] offsets) {
        return new Dictionary(bytes, offsets, offsets.length - 1);
    }

    void addRow(TextVector texts, TextVector delimiters, TextVector keys, int row) {
        addField(keys, row);
        addField(texts, row);
        addField(delimiters, row);
        rows++;
    }

    /** Adds all the rows of a bag that {@link #copyTo} wrote. */
    void addBag(TextVector bags, int row) {
        int at = length;
        append(bags, row);
        for (; at < length; at = nextRow(at)) {
            rows++;
        }
    }

    /** Reads where the next row will go. */
    int touchEnd() {
        return length < bytes.length ? bytes[length] : 0;
    }

    int length() {
        return length;
    }

    /** With room for finishing, which takes a copy of the texts and two numbers for each row. */
    long retainedBytes() {
        return (long) bytes.length + length + 2L * Integer.BYTES * rows;
    }

    void copyTo(byte[] target, int at) {
        System.arraycopy(bytes, 0, target, at, length);
    }

    /** The first row's delimiter is left out. */
    int joinedLength() {
        int joined = 0;
        int first = 0;
        int delimiter = size(end(end(first)));
        boolean differ = false;
        for (int row = 0; row < length; row = nextRow(row)) {
            int text = end(row);
            int own = size(end(text));
            joined += size(text) + own;
            differ |= own != delimiter;
        }
        for (int row = 0; differ && row < length; row = nextRow(row)) {
            first = compareRows(row, first) < 0 ? row : first;
        }
        return joined - size(end(end(first)));
    }

    /** It may spoil the bytes of the target that follow. */
    void joinTo(byte[] target, int from) {
        int[] order = new int[rows];
        for (int i = 1; i < rows; i++) {
            order[i] = nextRow(order[i - 1]);
        }
        sort(order.clone(), order, 0, rows, true);
        int at = from;
        for (int i = 0; i < rows; i++) {
            int text = end(order[i]);
            at = copyField(text, target, i == 0 ? at : copyField(end(text), target, at));
        }
    }

    /** A merge sort, since the library's would box each row. Both arrays begin with the same rows. */
    private void sort(int[] spare, int[] sorted, int from, int to, boolean byWords) {
        if (to - from < 2) {
            return;
        }
        if (byWords && to - from <= SORTED_BETWEEN_CHECKS) {
            sortByWords(spare, sorted, from, to);
            return;
        }
        if (to - from > SORTED_BETWEEN_CHECKS) {
            Cancellation.check();
        }
        int middle = from + to >>> 1;
        sort(sorted, spare, from, middle, byWords);
        sort(sorted, spare, middle, to, byWords);
        for (int i = from, left = from, right = middle; i < to; i++) {
            boolean takesLeft = right == to || left < middle && compareRows(spare[left], spare[right]) <= 0;
            sorted[i] = takesLeft ? spare[left++] : spare[right++];
        }
    }

    /** Sorts by the first four bytes in which the keys may differ, or if there are no keys the texts. Only rows that tie there are compared. */
    private void sortByWords(int[] spare, int[] sorted, int from, int to) {
        boolean hasKeys = false;
        for (int i = from; i < to && !hasKeys; i++) {
            hasKeys = size(sorted[i]) > 0;
        }
        int model = start(hasKeys ? sorted[from] : end(sorted[from]));
        int shared = Integer.MAX_VALUE;
        for (int i = from; i < to && shared > 0; i++) {
            int field = hasKeys ? sorted[i] : end(sorted[i]);
            int start = start(field);
            shared = Math.min(shared, size(field));
            int differs = Arrays.mismatch(bytes, model, model + shared, bytes, start, start + shared);
            shared = differs < 0 ? shared : differs;
        }
        long[] words = new long[to - from];
        for (int i = from; i < to; i++) {
            words[i - from] = (word(hasKeys ? sorted[i] : end(sorted[i]), shared) << (Integer.SIZE - 1)) | sorted[i];
        }
        Arrays.sort(words);
        for (int i = 0, tiedFrom = 0; i < words.length; i++) {
            sorted[from + i] = (int) words[i] & Integer.MAX_VALUE;
            spare[from + i] = sorted[from + i];
            if (i + 1 == words.length || (words[i] ^ words[i + 1]) > Integer.MAX_VALUE) {
                sort(spare, sorted, from + tiedFrom, from + i + 1, false);
                tiedFrom = i + 1;
            }
        }
    }

    private long word(int field, int skipped) {
        int start = start(field) + skipped;
        int size = Math.min(Integer.BYTES, size(field) - skipped);
        long word = 0;
        for (int i = 0; i < size; i++) {
            word = (word << Byte.SIZE) | rank(bytes[start + i]);
        }
        return word << (Byte.SIZE * (Integer.BYTES - size));
    }

    private int compareRows(int one, int other) {
        int order = 0;
        for (int field = 0, a = one, b = other; order == 0 && field < FIELDS; field++, a = end(a), b = end(b)) {
            order = compareFields(a, b);
        }
        return order;
    }

    private int compareFields(int one, int other) {
        int from = start(one);
        int size = size(one);
        int otherFrom = start(other);
        int otherSize = size(other);
        int at = Arrays.mismatch(bytes, from, from + size, bytes, otherFrom, otherFrom + otherSize);
        return at < 0 || at == size || at == otherSize
                ? size - otherSize
                : rank(bytes[from + at]) - rank(bytes[otherFrom + at]);
    }

    /** In the order of Java's strings, where U+E000 to U+FFFF come after the characters of four bytes. */
    private static int rank(byte value) {
        int unsigned = Byte.toUnsignedInt(value);
        return unsigned == 0xEE || unsigned == 0xEF ? unsigned + 0x10 : unsigned;
    }

    private int copyField(int field, byte[] target, int at) {
        int size = size(field);
        if (size > 0) {
            ShortStrings.append(bytes, start(field), target, at, size);
        }
        return at + size;
    }

    private int nextRow(int row) {
        return end(end(end(row)));
    }

    private int start(int field) {
        int at = field + 1;
        while (bytes[at] != ':') {
            at++;
        }
        return at + 1;
    }

    private int size(int field) {
        int size = bytes[field] - '0';
        for (int at = field + 1; bytes[at] != ':'; at++) {
            size = 10 * size + bytes[at] - '0';
        }
        return size;
    }

    private int end(int field) {
        return bytes[field + 1] == ':' ? field + 2 + bytes[field] - '0' : start(field) + size(field);
    }

    private void addField(TextVector column, int row) {
        int size = column.dictionary().length(column.codes()[row]);
        int digits = digits(size);
        makeRoom(digits + 1);
        for (int at = length + digits - 1, rest = size; at >= length; at--, rest /= 10) {
            bytes[at] = (byte) ('0' + rest % 10);
        }
        length += digits;
        bytes[length++] = ':';
        if (size > 0) {
            append(column, row);
        }
    }

    private static int digits(int number) {
        int digits = 1;
        for (int rest = number; rest > 9; rest /= 10) {
            digits++;
        }
        return digits;
    }

    private void append(TextVector column, int row) {
        int code = column.codes()[row];
        int size = column.dictionary().length(code);
        makeRoom(size);
        ShortStrings.append(column.dictionary().bytes(), column.dictionary().offsets()[code], bytes, length, size);
        length += size;
    }

    /** A large one grows by only a quarter, since one group's bag cannot spill. */
    private void makeRoom(int more) {
        int needed = fitting((long) length + more);
        if (needed > bytes.length) {
            bytes = Headroom.copyOf(
                    bytes,
                    Math.max(needed, bytes.length + Math.max(bytes.length / 4, Math.min(bytes.length, MOST_DOUBLED)))
                            + SLACK);
        }
    }
}
