package dev.tideline.columns.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** How the values of one Java type are written and read. */
interface Format {
    void write(WireWriter out, Object value);

    Object read(WireReader in);

    /**
     * Writes a value, and then a hash of the names and types of all the components that it used. So if a build has moved
     * or retyped a component by mistake, others refuse its values and do not misread them.
     */
    default void writeWhole(WireWriter out, int signature, Object value) {
        out.sign(signature);
        write(out, value);
        if (out.signature() != 0) {
            out.writeTag(out.signature());
        }
    }

    default Object readWhole(WireReader in, int signature) {
        in.sign(signature);
        Object value = read(in);
        if (in.signature() != 0 && in.readTag() != in.signature()) {
            throw new MalformedException("A value's components have other names or types than this build gives them");
        }
        return value;
    }

    /** For a format that is no longer written. */
    static Format reading(Function<WireReader, Object> reader) {
        return of(
                Object.class,
                (_, _) -> {
                    throw new UnsupportedOperationException();
                },
                reader);
    }

    static <T> Format of(Class<T> type, BiConsumer<WireWriter, T> writer, Function<WireReader, T> reader) {
        return new Format() {
            @Override
            public void write(WireWriter out, Object value) {
                writer.accept(out, type.cast(value));
            }

            @Override
            public Object read(WireReader in) {
                return reader.apply(in);
            }
        };
    }

    record Nullable(Format present) implements Format {
        @Override
        public void write(WireWriter out, Object value) {
            out.writeBoolean(value != null);
            if (value != null) {
                present.write(out, value);
            }
        }

        @Override
        public Object read(WireReader in) {
            return in.readBoolean() ? present.read(in) : null;
        }
    }
}
