package dev.tideline.columns.wire;

import dev.tideline.columns.Since;
import java.util.List;

/**
 * Turns values into bytes and back, by their declared types: records, sealed interfaces, enums,
 * primitives and their boxes, strings, arrays of bytes, ints and longs, lists, sets, maps, optionals,
 * batches and vectors. An {@code Object} is a boxed SQL value. Any reference may be null. Thread-safe.
 *
 * <p>Types can grow. A record takes new components at its end, and bytes without them give zero, false, an empty
 * container or null. Constants and subtypes go by their names, and may be added anywhere. An earlier build reads
 * every value that does not use the addition, and refuses the others with {@link UnknownTagException}, unless the
 * addition is {@link Ignorable}.
 */
public final class Codec<T> {
    private final Class<T> type;
    private final Format format;
    private final boolean stored;

    /** Keeps a stored value from passing for one of another type. */
    private final int rootSignature;

    /** Made when the first value of that age is met. */
    private volatile PositionalReader positional;

    private Codec(Class<T> type, boolean stored) {
        this.type = type;
        this.format = Formats.of(type);
        this.stored = stored;
        this.rootSignature = stored ? NameTags.of(Label.of(type).name()) : 0;
    }

    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(type, false);
    }

    /** For what goes to disk. The bytes begin with {@link Versions#DISK}, and those of earlier versions are read too. */
    public static <T> Codec<T> stored(Class<T> type) {
        var codec = new Codec<>(type, true);
        for (TypeShape shape : Shapes.of(List.of(type))) {
            if (shape.members().stream().anyMatch(member -> member.startsWith(TypeShape.IGNORABLE))) {
                throw new IllegalArgumentException("Nothing that is stored may be ignorable: " + shape);
            }
        }
        return codec;
    }

    public boolean isStored() {
        return stored;
    }

    public byte[] encode(T value) {
        return write(value).toBytes();
    }

    /** The latest {@link Since} of all that the value uses. It costs as much as encoding it. */
    public int revisionNeeded(T value) {
        return write(value).revisionNeeded();
    }

    /** Throws {@link MalformedException} unless the bytes hold exactly one value. */
    @SuppressWarnings("unchecked")
    public T decode(byte[] bytes) {
        WireReader in = new WireReader(bytes);
        T value;
        try {
            value = (T) read(in);
        } catch (StackOverflowError _) {
            // The limit on depth is not enough: how many levels fit a stack depends on what has been compiled so far.
            throw new TooDeepException("Values are nested too deeply");
        }
        if (in.remaining() > 0) {
            throw new MalformedException(in.remaining() + " bytes are left over");
        }
        return value;
    }

    private WireWriter write(T value) {
        WireWriter out = new WireWriter();
        if (stored) {
            out.writeUnsigned(Versions.DISK);
        }
        format.writeWhole(out, rootSignature, value);
        return out;
    }

    private Object read(WireReader in) {
        long version = stored ? in.readUnsigned() : Versions.DISK;
        if (version == Versions.DISK) {
            return format.readWhole(in, rootSignature);
        }
        if (version != PositionalReader.VERSION) {
            throw new MalformedException("A stored %s is in format %d, and this build reads formats %d to %d"
                    .formatted(type.getSimpleName(), version, Versions.OLDEST_DISK, Versions.DISK));
        }
        if (positional == null) {
            positional = new PositionalReader(type);
        }
        return positional.read(in);
    }
}
