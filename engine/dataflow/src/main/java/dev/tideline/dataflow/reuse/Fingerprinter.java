package dev.tideline.dataflow.reuse;

import dev.tideline.columns.Type;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.RecordAccess;
import dev.tideline.columns.wire.WireWriter;
import java.lang.reflect.RecordComponent;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes plain data by reflection. Every component of every record counts unless it is named as left out, so a component
 * that is added later is in each key without anybody thinking of it. Fingerprints hold within one process. Thread-safe.
 */
final class Fingerprinter {
    /** A component of a record. */
    record Part(Class<?> owner, String name) {
        Part {
            if (Arrays.stream(owner.getRecordComponents())
                    .noneMatch(own -> own.getName().equals(name))) {
                throw new IllegalArgumentException(owner + " has no component " + name);
            }
        }
    }

    /** It has met a value that it cannot look into, so no fingerprint would be safe. */
    static final class OpaqueException extends RuntimeException {
        OpaqueException(Object value) {
            super("Cannot look into a " + value.getClass());
        }
    }

    private static final Codec<Type> TYPES = Codec.of(Type.class);

    /** Which class implements one of these does not count. */
    private static final List<Class<?>> CONTAINERS = List.of(Collection.class, Map.class, Map.Entry.class);

    /**
     * @param number tells the class from every other
     * @param counted which of a record's components are hashed
     * @param access null unless the class is a record
     */
    private record Layout(
            int number, List<Integer> counted, @Nullable RecordAccess access) {}

    private final ClassValue<Layout> layouts;

    Fingerprinter(Set<Part> leftOut) {
        AtomicInteger classes = new AtomicInteger();
        layouts = new ClassValue<>() {
            @Override
            protected Layout computeValue(Class<?> type) {
                for (Class<?> container : CONTAINERS) {
                    if (container != type && container.isAssignableFrom(type)) {
                        return get(container);
                    }
                }
                RecordComponent[] components = type.isRecord() ? type.getRecordComponents() : new RecordComponent[0];
                List<Integer> counted = IntStream.range(0, components.length)
                        .filter(index -> !leftOut.contains(new Part(type, components[index].getName())))
                        .boxed()
                        .toList();
                return new Layout(classes.incrementAndGet(), counted, type.isRecord() ? RecordAccess.of(type) : null);
            }
        };
    }

    Fingerprint of(Object value) {
        WireWriter out = new WireWriter();
        write(out, value);
        return Fingerprint.of(out.toBytes());
    }

    /** No two different values give the same bytes, nor does one give the start of another's. */
    private void write(WireWriter out, @Nullable Object value) {
        if (value == null) {
            out.writeUnsigned(0);
            return;
        }
        Layout layout = layouts.get(value.getClass());
        out.writeUnsigned(layout.number());
        // Most values are records, and the switch would try each of its cases on them.
        RecordAccess access = layout.access();
        if (access != null) {
            Object[] components = access.components(value);
            for (int index : layout.counted()) {
                write(out, components[index]);
            }
            return;
        }
        switch (value) {
            case Integer number -> out.writeSigned(number);
            case Long number -> out.writeSigned(number);
            case Boolean truth -> out.writeBoolean(truth);
            case Double number -> out.writeFixed(Double.doubleToRawLongBits(number));
            case BigInteger number -> out.writeSizedBytes(number.toByteArray());
            case String text -> out.writeString(text);
            case Enum<?> constant -> out.writeString(constant.name());
            case Type type -> out.writeSizedBytes(TYPES.encode(type));
            case byte[] bytes -> out.writeSizedBytes(bytes);
            case int[] numbers -> write(out, Arrays.stream(numbers).boxed().toList());
            case long[] numbers -> write(out, Arrays.stream(numbers).boxed().toList());
            case BitSet bits -> out.writeSizedBytes(bits.toByteArray());
            case Optional<?> optional -> write(out, optional.orElse(null));
            case Map<?, ?> map -> write(out, map.entrySet());
            case Map.Entry<?, ?> entry -> write(out, Arrays.asList(entry.getKey(), entry.getValue()));
            case Collection<?> items -> {
                out.writeUnsigned(items.size());
                for (Object item : items) {
                    write(out, item);
                }
            }
            default -> throw new OpaqueException(value);
        }
    }
}
