package dev.tideline.bench.formats.positional;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** How the values of one Java type are written and read. */
interface Format {
    void write(WireWriter out, Object value);

    Object read(WireReader in);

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
