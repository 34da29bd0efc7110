package dev.tideline.columns;

/** Collects the bytes of one value. */
public final class ByteBuilder implements BinarySink {
    /** No row may be longer when it is sent, and a value that is made of copies could otherwise fill the heap. */
    public static final int MAX_BYTES = 64 << 20;

    private byte[] bytes;
    private int size;

    public ByteBuilder() {
        this(48);
    }

    public ByteBuilder(int capacity) {
        bytes = Headroom.copyOf(new byte[0], capacity);
    }

    public int size() {
        return size;
    }

    /** Forgets all but the first bytes. Earlier spans must no longer be used. */
    public void truncate(int kept) {
        size = kept;
    }

    @Override
    public ByteBuilder int8(int value) {
        makeRoom(1);
        bytes[size++] = (byte) value;
        return this;
    }

    @Override
    public ByteBuilder int16(int value) {
        return int8(value >> 8).int8(value);
    }

    @Override
    public ByteBuilder int32(int value) {
        return int16(value >> 16).int16(value);
    }

    @Override
    public ByteBuilder int64(long value) {
        return int32((int) (value >> 32)).int32((int) value);
    }

    @Override
    public void value(byte[] source, int from, int length) {
        int32(length).add(source, from, from + length);
    }

    public ByteBuilder add(byte[] source, int from, int to) {
        makeRoom(to - from);
        System.arraycopy(source, from, bytes, size, to - from);
        size += to - from;
        return this;
    }

    /** Adds so many of a word's bytes, from the lowest up. */
    void lowBytes(long word, int count) {
        makeRoom(Long.BYTES);
        LittleEndian.putLong(bytes, size, word);
        size += count;
    }

    public ByteBuilder add(Utf8Span span) {
        return add(span.bytes(), span.from(), span.to());
    }

    public ByteBuilder add(String text) {
        return add(Utf8Span.of(text));
    }

    /** What it holds so far, without a copy. */
    public Utf8Span span() {
        return new Utf8Span(bytes, 0, size);
    }

    @Override
    public String toString() {
        return Utf8.string(bytes, 0, size);
    }

    private void makeRoom(int more) {
        if (more > bytes.length - size) {
            if (more > MAX_BYTES - size) {
                throw new ValueTooLargeException("A value may take at most %d MB.".formatted(MAX_BYTES >> 20));
            }
            bytes = Headroom.copyOf(bytes, Math.min(Math.max(size + more, 2 * bytes.length), MAX_BYTES));
        }
    }
}
