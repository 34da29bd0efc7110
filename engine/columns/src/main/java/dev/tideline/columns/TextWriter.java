package dev.tideline.columns;

/** Makes a text for each of some rows, in order, each from any number of pieces. */
public final class TextWriter {
    private static final long ONES = 0x0101010101010101L;

    /** Room after the last byte, so that short pieces can be copied by whole words. */
    private static final int SLACK = 32;

    private final int[] offsets;
    private byte[] bytes;
    private int size;
    private int end;
    private int countedTo;
    private int counted;

    public TextWriter(int rows, int expectedBytes) {
        offsets = new int[rows + 1];
        bytes = Headroom.copyOf(new byte[0], expectedBytes + SLACK);
    }

    /** Of all the rows so far. */
    public int byteLength() {
        return end;
    }

    /** Of the row being made. */
    public int rowLength() {
        return end - offsets[size];
    }

    /** Of the row being made. Each call counts only what has been added since the last. */
    public int rowCharacters() {
        if (countedTo <= offsets[size]) {
            countedTo = offsets[size];
            counted = 0;
        }
        for (; countedTo < end; countedTo++) {
            counted += (bytes[countedTo] & 0xC0) == 0x80 ? 0 : 1;
        }
        return counted;
    }

    public void append(TextView text) {
        append(text, text.from(), text.to());
    }

    public void append(TextView text, int from, int to) {
        append(text.bytes(), from, to);
    }

    public void append(byte[] source, int from, int to) {
        makeRoom(to - from);
        ShortStrings.append(source, from, bytes, end, to - from);
        end += to - from;
    }

    /** At most eight, from the lowest up. */
    public void appendLowBytes(long word, int length) {
        makeRoom(length);
        LittleEndian.putLong(bytes, end, word);
        end += length;
    }

    public void appendInteger(long value) {
        makeRoom(20);
        // The least long has no positive twin, so its last digit is written apart.
        boolean isLeast = value == Long.MIN_VALUE;
        end = Digits.number(bytes, Digits.sign(bytes, end, value), Math.abs(isLeast ? value / 10 : value), 1);
        if (isLeast) {
            bytes[end++] = '8';
        }
    }

    /** Changes each character by itself, as {@link Character#toUpperCase(int)} or its opposite does. */
    public void appendInCase(TextView text, boolean upper) {
        byte[] source = text.bytes();
        long belowFirst = ONES * (0x80 - (upper ? 'a' : 'A'));
        long aboveLast = ONES * (0x7F - (upper ? 'z' : 'Z'));
        for (int at = text.from(), to = text.to(); at < to; ) {
            makeRoom(to - at);
            while (at < to && at <= source.length - Long.BYTES) {
                long word = LittleEndian.getLong(source, at);
                long low = word & ~TextView.TOPS;
                long letters = (low + belowFirst ^ low + aboveLast) & TextView.TOPS;
                LittleEndian.putLong(bytes, end, word ^ letters >>> 2);
                int ascii = Math.min(to - at, Long.numberOfTrailingZeros(word & TextView.TOPS) / Byte.SIZE);
                if (ascii < Long.BYTES) {
                    at += ascii;
                    end += ascii;
                    break;
                }
                at += Long.BYTES;
                end += Long.BYTES;
            }
            if (at < to) {
                int point = text.codePointAt(at);
                appendCodePoint(upper ? Character.toUpperCase(point) : Character.toLowerCase(point));
                at = text.next(at);
            }
        }
    }

    public void endRow() {
        offsets[++size] = end;
    }

    /** An entry for each row. */
    public Dictionary build() {
        return new Dictionary(bytes, offsets, size);
    }

    public void appendCodePoint(int point) {
        int length = point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
        makeRoom(length);
        int rest = point;
        for (int at = end + length - 1; at > end; at--, rest >>= 6) {
            bytes[at] = (byte) (0x80 | (rest & 0x3F));
        }
        bytes[end] = (byte) (length == 1 ? rest : 0xFF00 >> length | rest);
        end += length;
    }

    private void makeRoom(int more) {
        if (more > bytes.length - SLACK - end) {
            if (more > Integer.MAX_VALUE / 2 - end) {
                throw new ValueTooLargeException("A text may take at most 1 GB.");
            }
            bytes = Headroom.grow(bytes, end + more + SLACK);
        }
    }
}
