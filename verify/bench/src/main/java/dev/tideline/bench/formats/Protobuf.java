package dev.tideline.bench.formats;

import dev.tideline.columns.Batch;
import dev.tideline.columns.wire.Codec;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * The bytes of a natural proto3 schema for our records: a message for each, a oneof for each sealed type, enums as
 * numbers, packed lists of numbers, and batches as opaque bytes.
 */
final class Protobuf {
    private static final Codec<Batch> BATCHES = Codec.of(Batch.class);
    private static final List<Class<?>> VALUES = List.of(Long.class, Double.class, BigInteger.class, String.class);

    private interface Body {
        void write(CodedOutputStream out) throws Exception;
    }

    private Protobuf() {}

    static byte[] encode(Class<?> type, Object value) throws Exception {
        return bytes(out -> {
            if (type.isRecord()) {
                RecordComponent[] parts = type.getRecordComponents();
                for (int i = 0; i < parts.length; i++) {
                    parts[i].getAccessor().setAccessible(true);
                    field(
                            out,
                            i + 1,
                            parts[i].getGenericType(),
                            parts[i].getAccessor().invoke(value),
                            false);
                }
            } else {
                Class<?> leaf = value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
                // Every case gets a tag of one byte, which flatters the larger oneofs.
                field(out, type == Object.class ? VALUES.indexOf(leaf) + 1 : 1, leaf, value, true);
            }
        });
    }

    private static void field(CodedOutputStream out, int tag, Type type, Object value, boolean always)
            throws Exception {
        Type[] arguments = type instanceof ParameterizedType generic ? generic.getActualTypeArguments() : null;
        if (value == null) {
            if (always) {
                out.writeByteArray(tag, new byte[0]);
            }
            return;
        }
        if (type == Object.class) {
            out.writeByteArray(tag, encode(Object.class, value));
            return;
        }
        switch (value) {
            case Boolean flag -> number(out, tag, flag ? 1 : 0, always);
            case Double real -> out.writeDouble(tag, real);
            case BigInteger wide -> out.writeByteArray(tag, wide.toByteArray());
            case Number whole -> number(out, tag, whole.longValue(), always);
            case String text -> out.writeString(tag, text);
            case byte[] bytes when bytes.length == 0 -> {}
            case byte[] bytes -> out.writeByteArray(tag, bytes);
            case int[] ints -> packed(out, tag, Arrays.stream(ints).boxed().toList());
            case long[] longs -> packed(out, tag, Arrays.stream(longs).boxed().toList());
            case Batch batch -> out.writeByteArray(tag, BATCHES.encode(batch));
            case Optional<?> maybe -> field(out, tag, arguments[0], maybe.orElse(null), false);
            case Collection<?> all
            when arguments[0] == Integer.class || arguments[0] == Long.class -> packed(out, tag, all);
            case Collection<?> all -> {
                for (Object each : all) {
                    field(out, tag, arguments[0], each, true);
                }
            }
            case Map<?, ?> map -> {
                for (var entry : map.entrySet()) {
                    out.writeByteArray(tag, bytes(inner -> {
                        field(inner, 1, arguments[0], entry.getKey(), true);
                        field(inner, 2, arguments[1], entry.getValue(), true);
                    }));
                }
            }
            case Enum<?> constant when ((Class<?>) type).isEnum() -> out.writeEnum(tag, constant.ordinal());
            default -> out.writeByteArray(tag, encode((Class<?>) type, value));
        }
    }

    private static void number(CodedOutputStream out, int tag, long value, boolean always) throws Exception {
        if (value != 0 || always) {
            out.writeSInt64(tag, value);
        }
    }

    private static void packed(CodedOutputStream out, int tag, Collection<?> numbers) throws Exception {
        if (!numbers.isEmpty()) {
            out.writeByteArray(tag, bytes(inner -> {
                for (Object number : numbers) {
                    inner.writeSInt64NoTag(((Number) number).longValue());
                }
            }));
        }
    }

    private static byte[] bytes(Body body) throws Exception {
        var bytes = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, 64);
        body.write(out);
        out.flush();
        return bytes.toByteArray();
    }
}
