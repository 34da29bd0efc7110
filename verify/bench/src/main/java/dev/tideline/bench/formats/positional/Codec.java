package dev.tideline.bench.formats.positional;

import java.util.List;

/**
 * Turns values into bytes and back, by their declared types: records, sealed interfaces, enums,
 * primitives and their boxes, strings, arrays of bytes, ints and longs, lists, sets, maps, optionals,
 * batches and vectors. An {@code Object} is a boxed SQL value. Any reference may be null.
 *
 * <p>The bytes carry no names, so the order of components, constants and permitted subtypes is part of
 * the format. Thread-safe.
 */
public final class Codec<T> {
    private final Format format;

    private Codec(Format format) {
        this.format = format;
    }

    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(Formats.of(type));
    }

    /**
     * For what goes to disk: the bytes begin with {@link Versions#DISK} and a hash of the type's {@link Shapes}, and any
     * others are refused. Read by position, a record of another shape could pass for a different value.
     */
    public static <T> Codec<T> stored(Class<T> type) {
        Format plain = Formats.of(type);
        long shape = Integer.toUnsignedLong(Shapes.of(List.of(type)).hashCode());
        return new Codec<>(Format.of(
                type,
                (out, value) -> {
                    out.writeUnsigned(Versions.DISK);
                    out.writeUnsigned(shape);
                    plain.write(out, value);
                },
                in -> {
                    long version = in.readUnsigned();
                    if (version != Versions.DISK) {
                        throw new MalformedException("A stored %s is in format %d, and this build reads only format %d"
                                .formatted(type.getSimpleName(), version, Versions.DISK));
                    }
                    if (in.readUnsigned() != shape) {
                        throw new MalformedException("A stored %s has another shape than this build gives format %d"
                                .formatted(type.getSimpleName(), version));
                    }
                    return type.cast(plain.read(in));
                }));
    }

    public byte[] encode(T value) {
        WireWriter out = new WireWriter();
        format.write(out, value);
        return out.toBytes();
    }

    /** Throws {@link MalformedException} unless the bytes hold exactly one value. */
    @SuppressWarnings("unchecked")
    public T decode(byte[] bytes) {
        WireReader in = new WireReader(bytes);
        T value;
        try {
            value = (T) format.read(in);
        } catch (StackOverflowError _) {
            // The limit on depth is not enough: how many levels fit a stack depends on what has been compiled so far.
            throw new MalformedException("Values are nested too deeply");
        }
        if (in.remaining() > 0) {
            throw new MalformedException(in.remaining() + " bytes are left over");
        }
        return value;
    }
}
