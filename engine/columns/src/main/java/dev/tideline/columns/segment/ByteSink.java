package dev.tideline.columns.segment;

/** Is shown a file's bytes in order, in an array that will be used again. Its failures are unchecked, so that none passes for a flaw of the file. */
@FunctionalInterface
public interface ByteSink {
    ByteSink NONE = (_, _, _) -> {};

    void accept(byte[] bytes, int from, int length);
}
