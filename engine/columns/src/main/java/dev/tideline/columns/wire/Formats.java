package dev.tideline.columns.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Vector;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;

/** Derives a {@link Format} from a declared type. */
final class Formats {
    private static final Map<Class<?>, Format> KNOWN = new HashMap<>();

    /** Their positions are stored, so a new one goes at the end. */
    private static final List<Class<?>> SQL_VALUES = List.of(Long.class, Double.class, BigInteger.class, String.class);

    static {
        add(Boolean.class, Format.of(Boolean.class, WireWriter::writeBoolean, WireReader::readBoolean));
        add(Byte.class, Format.of(Byte.class, (out, value) -> out.writeByte(value), in -> (byte) in.readByte()));
        add(Short.class, Format.of(Short.class, (out, value) -> out.writeSigned(value), in -> (short) in.readSigned()));
        add(Integer.class, Format.of(Integer.class, (out, value) -> out.writeSigned(value), in ->
                (int) in.readSigned()));
        add(Long.class, Format.of(Long.class, WireWriter::writeSigned, WireReader::readSigned));
        add(Float.class, Format.of(Float.class, (out, value) -> writeDouble(out, value), in -> (float) readDouble(in)));
        add(Double.class, Format.of(Double.class, Formats::writeDouble, Formats::readDouble));
        add(String.class, Format.of(String.class, WireWriter::writeString, WireReader::readString));
        add(
                BigInteger.class,
                Format.of(
                        BigInteger.class,
                        (out, value) -> out.writeSizedBytes(value.toByteArray()),
                        Formats::readBigInteger));
        add(
                BitSet.class,
                Format.of(
                        BitSet.class,
                        (out, value) -> out.writeSizedBytes(value.toByteArray()),
                        in -> BitSet.valueOf(in.readSizedBytes())));
        add(byte[].class, Format.of(byte[].class, WireWriter::shareSizedBytes, WireReader::readSizedBytes));
        add(int[].class, Format.of(int[].class, Formats::writeInts, in -> in.readInts(in.readCount())));
        add(long[].class, Format.of(long[].class, Formats::writeLongs, in -> in.readLongs(in.readCount())));
        add(Vector.class, Format.of(Vector.class, VectorFormat::write, VectorFormat::read));
        add(Batch.class, Format.of(Batch.class, VectorFormat::writeBatch, VectorFormat::readBatch));
        add(Object.class, choice(SQL_VALUES, WireWriter::writeUnsigned, in -> in.readBelow(SQL_VALUES.size())));
    }

    private Formats() {}

    static synchronized Format of(Type type) {
        return switch (type) {
            case Class<?> plain
            when plain.isPrimitive() ->
                present(MethodType.methodType(plain).wrap().returnType());
            case Class<?> plain -> new Format.Nullable(present(plain));
            case ParameterizedType generic ->
                new Format.Nullable(container(generic, index -> of(generic.getActualTypeArguments()[index])));
            case WildcardType wildcard -> of(wildcard.getUpperBounds()[0]);
            default -> throw new IllegalArgumentException("Cannot encode " + type);
        };
    }

    static boolean isByHand(Class<?> type) {
        return type == Batch.class || type == Vector.class;
    }

    private static void add(Class<?> type, Format format) {
        KNOWN.put(type, format);
    }

    static synchronized Format present(Class<?> type) {
        if (KNOWN.containsKey(type)) {
            return KNOWN.get(type);
        }
        if (StoredType.standIn(type) != type) {
            return StoredType.convert(present(StoredType.class));
        }
        if (type.isEnum()) {
            return constants(type);
        }
        if (type.isRecord()) {
            return record(type);
        }
        if (type.isSealed()) {
            return subtypes(type);
        }
        throw new IllegalArgumentException("Cannot encode " + type);
    }

    private static Format record(Class<?> type) {
        RecordFormat format = new RecordFormat(type);
        Set<Class<?>> before = Set.copyOf(KNOWN.keySet());
        // Known before its components are, since they may lead back to it.
        add(type, format);
        try {
            format.resolveComponents();
        } catch (RuntimeException unsupported) {
            KNOWN.keySet().retainAll(before);
            throw unsupported;
        }
        return format;
    }

    static List<Class<?>> leaves(Class<?> type) {
        if (!type.isSealed() || type.isEnum()) {
            return List.of(type);
        }
        Set<Class<?>> leaves = new LinkedHashSet<>();
        for (Class<?> permitted : type.getPermittedSubclasses()) {
            leaves.addAll(leaves(permitted));
        }
        return List.copyOf(leaves);
    }

    private static Format constants(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        var tags = new NameTags(
                type,
                Arrays.stream(constants).map(each -> Label.of((Enum<?>) each)).toList());
        return Format.of(
                Object.class,
                (out, value) -> tags.write(out, ((Enum<?>) value).ordinal()),
                in -> constants[tags.read(in)]);
    }

    private static Format subtypes(Class<?> type) {
        List<Class<?>> leaves = leaves(type);
        var tags = new NameTags(type, leaves.stream().map(Label::of).toList());
        return choice(leaves, tags::write, tags::read);
    }

    private static Format choice(
            List<Class<?>> types, ObjIntConsumer<WireWriter> writeIndex, ToIntFunction<WireReader> readIndex) {
        List<Format> formats = types.stream().map(Formats::present).toList();
        return Format.of(
                Object.class,
                (out, value) -> {
                    int index = types.indexOf(
                            value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
                    if (index < 0) {
                        throw new IllegalArgumentException("Cannot encode " + value.getClass() + " as one of " + types);
                    }
                    writeIndex.accept(out, index);
                    formats.get(index).write(out, value);
                },
                in -> formats.get(readIndex.applyAsInt(in)).read(in));
    }

    /** Takes the format of each of the type's arguments. */
    static Format container(ParameterizedType type, IntFunction<Format> arguments) {
        Type raw = type.getRawType();
        Format first = arguments.apply(0);
        if (raw == List.class) {
            return collection(first, ArrayList::new);
        }
        if (raw == Set.class) {
            return collection(first, LinkedHashSet::newLinkedHashSet);
        }
        if (raw == Map.class) {
            return map(first, arguments.apply(1));
        }
        if (raw == Optional.class) {
            return Format.of(
                    Object.class,
                    (out, value) -> first.write(out, ((Optional<?>) value).orElse(null)),
                    in -> Optional.ofNullable(first.read(in)));
        }
        throw new IllegalArgumentException("Cannot encode " + type);
    }

    private static Format collection(Format element, IntFunction<Collection<Object>> empty) {
        return Format.of(
                Collection.class,
                (out, values) -> {
                    out.writeUnsigned(values.size());
                    for (Object value : values) {
                        element.write(out, value);
                    }
                },
                in -> {
                    int count = in.readCount();
                    // Nested collections could each claim all the remaining bytes, so large ones grow as they fill.
                    Collection<Object> values = empty.apply(Math.min(count, 1024));
                    for (int i = 0; i < count; i++) {
                        values.add(element.read(in));
                    }
                    return values;
                });
    }

    private static Format map(Format keys, Format values) {
        return Format.of(
                Map.class,
                (out, map) -> {
                    out.writeUnsigned(map.size());
                    for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
                        keys.write(out, entry.getKey());
                        values.write(out, entry.getValue());
                    }
                },
                in -> {
                    Map<Object, Object> map = new LinkedHashMap<>();
                    for (int left = in.readCount(); left > 0; left--) {
                        map.put(keys.read(in), values.read(in));
                    }
                    return map;
                });
    }

    private static void writeDouble(WireWriter out, double value) {
        out.writeFixed(Double.doubleToRawLongBits(value));
    }

    private static double readDouble(WireReader in) {
        return Double.longBitsToDouble(in.readFixed());
    }

    private static BigInteger readBigInteger(WireReader in) {
        byte[] bytes = in.readSizedBytes();
        if (bytes.length == 0) {
            throw new MalformedException("A number has no digits");
        }
        return new BigInteger(bytes);
    }

    private static void writeInts(WireWriter out, int[] values) {
        out.writeUnsigned(values.length);
        out.writeInts(values, values.length);
    }

    private static void writeLongs(WireWriter out, long[] values) {
        out.writeUnsigned(values.length);
        out.writeLongs(values, values.length);
    }
}
