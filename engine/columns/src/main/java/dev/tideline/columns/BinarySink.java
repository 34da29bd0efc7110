package dev.tideline.columns;

/** Takes PostgreSQL's binary forms, whose numbers are big-endian. */
public interface BinarySink {
    BinarySink int8(int value);

    BinarySink int16(int value);

    BinarySink int32(int value);

    BinarySink int64(long value);

    /** Writes the length, and then the bytes, which must not change afterwards. */
    void value(byte[] bytes, int from, int length);
}
