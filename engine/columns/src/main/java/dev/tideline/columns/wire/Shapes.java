package dev.tideline.columns.wire;

import static java.util.stream.Collectors.joining;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the {@link TypeShape} of every type that some types lead to. */
public final class Shapes {
    private final Set<Class<?>> seen = new HashSet<>();
    private final List<TypeShape> found = new ArrayList<>();

    private Shapes() {}

    public static List<TypeShape> of(Collection<Type> roots) {
        Shapes shapes = new Shapes();
        roots.forEach(shapes::visit);
        return shapes.found.stream()
                .sorted(Comparator.comparing(TypeShape::key))
                .toList();
    }

    /** With the types that enclose it, and without its package. */
    static String name(Class<?> type) {
        return (type.getEnclosingClass() == null ? "" : name(type.getEnclosingClass()) + ".")
                + Label.of(type).name();
    }

    /** Returns the type's name. */
    private String visit(Type type) {
        return switch (type) {
            case ParameterizedType generic ->
                visit(generic.getRawType())
                        + Arrays.stream(generic.getActualTypeArguments())
                                .map(this::visit)
                                .collect(joining(", ", "<", ">"));
            case WildcardType wildcard -> visit(wildcard.getUpperBounds()[0]);
            case Class<?> declared when StoredType.standIn(declared) != declared -> visit(StoredType.standIn(declared));
            case Class<?> own
            when own.getName().startsWith("dev.tideline.") && !Formats.isByHand(own) -> {
                if (seen.add(own)) {
                    found.add(new TypeShape(own.getName().split("\\.")[2], name(own), own.isRecord(), members(own)));
                }
                yield name(own);
            }
            case Class<?> plain -> plain.getSimpleName();
            default -> type.getTypeName();
        };
    }

    private List<String> members(Class<?> type) {
        if (type.isRecord()) {
            return Arrays.stream(type.getRecordComponents()).map(this::member).toList();
        }
        if (type.isEnum()) {
            return Arrays.stream(type.getEnumConstants())
                    .map(constant -> Label.of((Enum<?>) constant))
                    .map(label -> dated(label.name(), label))
                    .sorted()
                    .toList();
        }
        return Formats.leaves(type).stream()
                .map(leaf -> dated(visit(leaf), Label.of(leaf)))
                .sorted()
                .toList();
    }

    private String member(RecordComponent component) {
        Label label = Label.of(component);
        String ignorable = component.isAnnotationPresent(Ignorable.class) ? TypeShape.IGNORABLE : "";
        return dated(ignorable + visit(component.getGenericType()) + " " + label.name(), label);
    }

    private static String dated(String member, Label label) {
        return label.since() == 0 ? member : member + TypeShape.SINCE + label.since();
    }
}
