package dev.tideline.columns.wire;

/** Takes one type of record apart, and puts it together. It is public because its code lives in that record's package. */
public interface RecordAccess {
    /** What each accessor returns, in order and boxed. */
    Object[] components(Object record);

    Object construct(Object[] components);

    /** Throws {@link IllegalArgumentException} if the record's module is closed. */
    static RecordAccess of(Class<?> record) {
        return AccessCompiler.COMPILED.get(record);
    }
}
