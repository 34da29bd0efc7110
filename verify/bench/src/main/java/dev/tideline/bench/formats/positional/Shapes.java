package dev.tideline.bench.formats.positional;

import static java.util.stream.Collectors.joining;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Spells out what the positional codec depends on: the order of components, constants and permitted subtypes. */
public final class Shapes {
    private final Map<String, String> lines = new TreeMap<>();

    private Shapes() {}

    /** One line for each type that these lead to. */
    public static List<String> of(Collection<Type> roots) {
        Shapes shapes = new Shapes();
        roots.forEach(shapes::visit);
        return shapes.lines.entrySet().stream()
                .map(line -> line.getKey() + line.getValue())
                .toList();
    }

    /** Returns the type's name. */
    private String visit(Type type) {
        return switch (type) {
            case ParameterizedType generic ->
                visit(generic.getRawType()) + "<" + join(generic.getActualTypeArguments(), this::visit) + ">";
            case WildcardType wildcard -> visit(wildcard.getUpperBounds()[0]);
            case Class<?> own
            when own.getName().startsWith("dev.tideline.") -> {
                String name = own.getName()
                        .substring(own.getPackageName().length() + 1)
                        .replace('$', '.');
                String key = own.getName().split("\\.")[2] + "/" + name;
                if (lines.putIfAbsent(key, "") == null) {
                    lines.put(key, shape(own));
                }
                yield name;
            }
            case Class<?> plain -> plain.getSimpleName();
            default -> type.getTypeName();
        };
    }

    private String shape(Class<?> type) {
        if (type.isEnum()) {
            return " is one of " + join(type.getEnumConstants(), constant -> ((Enum<?>) constant).name());
        }
        if (type.isRecord()) {
            return "(" + join(type.getRecordComponents(), part -> visit(part.getGenericType()) + " " + part.getName())
                    + ")";
        }
        return type.isSealed() ? " is one of " + join(type.getPermittedSubclasses(), this::visit) : " by hand";
    }

    private static <T> String join(T[] parts, Function<T, String> text) {
        return Arrays.stream(parts).map(text).collect(joining(", "));
    }
}
