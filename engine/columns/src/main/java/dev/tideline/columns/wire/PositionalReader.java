package dev.tideline.columns.wire;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads disk format 2, which had no tags: everything went by position, after a hash of the {@link Shapes} of the day.
 * Those shapes are kept as the resource {@code format-2/TYPE.txt}, and are matched to today's types by name. A component
 * that has been added since gets its default.
 */
final class PositionalReader {
    static final int VERSION = 2;

    private final Class<?> root;
    private final long hash;
    private final Map<String, TypeShape> shapes = new HashMap<>();
    private final Map<List<Object>, Format> records = new HashMap<>();
    private final Format format;

    PositionalReader(Class<?> root) {
        this.root = root;
        List<String> lines = recordedShapes(root);
        hash = Integer.toUnsignedLong(lines.hashCode());
        lines.stream().map(TypeShape::parse).forEach(shape -> shapes.put(shape.name(), shape));
        format = format(Shapes.name(root), root);
    }

    /** Begins after the version. */
    Object read(WireReader in) {
        if (in.readUnsigned() != hash) {
            throw new MalformedException(
                    "A stored %s has another shape than format %d gave it".formatted(root.getSimpleName(), VERSION));
        }
        return format.read(in);
    }

    private static List<String> recordedShapes(Class<?> root) {
        try (InputStream text = root.getResourceAsStream("/format-2/" + Shapes.name(root) + ".txt")) {
            if (text == null) {
                throw new MalformedException("Format %d had no %s".formatted(VERSION, root.getSimpleName()));
            }
            return new String(text.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Takes a type as it was written then, and as it is now. */
    private Format format(String then, Type now) {
        if (now instanceof ParameterizedType generic) {
            List<String> arguments = TypeShape.split(then.substring(then.indexOf('<') + 1, then.length() - 1));
            return new Format.Nullable(Formats.container(
                    generic, index -> format(arguments.get(index), generic.getActualTypeArguments()[index])));
        }
        // Numbers, strings, arrays and SQL values are written today as they were then.
        return shapes.containsKey(then)
                ? new Format.Nullable(present(shapes.get(then), (Class<?>) now))
                : Formats.of(now);
    }

    private Format present(TypeShape then, Class<?> now) {
        if (StoredType.standIn(now) != now) {
            return StoredType.convert(record(then, StoredType.class));
        }
        if (now.isRecord()) {
            return record(then, now);
        }
        List<Format> cases = now.isEnum()
                ? then.members().stream().map(name -> constant(name, now)).toList()
                : leaves(then).stream().map(leaf -> subtype(leaf, now)).toList();
        return Format.reading(in -> cases.get(in.readBelow(cases.size())).read(in));
    }

    private static Format constant(String name, Class<?> now) {
        Object constant = Arrays.stream(now.getEnumConstants())
                .filter(each -> Label.of((Enum<?>) each).name().equals(name))
                .findAny()
                .orElseThrow(() -> gone(name, now));
        return Format.reading(_ -> constant);
    }

    private Format subtype(TypeShape leaf, Class<?> now) {
        return present(
                leaf,
                Formats.leaves(now).stream()
                        .filter(each -> Label.of(each).name().equals(leaf.simpleName()))
                        .findAny()
                        .orElseThrow(() -> gone(leaf.name(), now)));
    }

    private List<TypeShape> leaves(TypeShape shape) {
        boolean sealed = !shape.isRecord() && shapes.containsKey(shape.members().getFirst());
        return sealed
                ? shape.members().stream()
                        .flatMap(member -> leaves(shapes.get(member)).stream())
                        .distinct()
                        .toList()
                : List.of(shape);
    }

    private Format record(TypeShape then, Class<?> now) {
        List<Object> key = List.of(then.name(), now);
        if (records.containsKey(key)) {
            return records.get(key);
        }
        var record = (RecordFormat) Formats.present(now);
        List<Component> components = record.components();
        int[] tags = new int[then.members().size()];
        Format[] formats = new Format[tags.length];
        // Known before its components are, since they may lead back to it.
        records.put(key, Format.reading(in -> {
            Object[] values = components.stream().map(Component::defaultValue).toArray();
            in.descend();
            for (int position = 0; position < tags.length; position++) {
                values[tags[position]] = formats[position].read(in);
            }
            in.ascend();
            return record.construct(values);
        }));
        List<String> names = components.stream().map(each -> each.name).toList();
        for (int position = 0; position < tags.length; position++) {
            String member = then.members().get(position);
            int space = member.lastIndexOf(' ');
            tags[position] = names.indexOf(member.substring(space + 1));
            if (tags[position] < 0) {
                throw gone(member, now);
            }
            formats[position] = format(member.substring(0, space), components.get(tags[position]).type);
        }
        return records.get(key);
    }

    private static MalformedException gone(String member, Class<?> now) {
        return new MalformedException("%s no longer has %s, which format %d stored".formatted(now, member, VERSION));
    }
}
