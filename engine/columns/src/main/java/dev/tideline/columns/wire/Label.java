package dev.tideline.columns.wire;

import dev.tideline.columns.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;

/**
 * How other builds know a type, a component or a constant.
 *
 * @param name its own, or its {@link WireName}
 * @param since its {@link Since}, or zero
 */
record Label(String name, int since) {
    static Label of(Class<?> type) {
        return of(type, type.getSimpleName());
    }

    static Label of(RecordComponent component) {
        return of(component, component.getName());
    }

    static Label of(Enum<?> constant) {
        try {
            return of(constant.getDeclaringClass().getField(constant.name()), constant.name());
        } catch (NoSuchFieldException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private static Label of(AnnotatedElement element, String declared) {
        return new Label(
                element.getAnnotation(WireName.class) instanceof WireName former ? former.value() : declared,
                element.getAnnotation(Since.class) instanceof Since since ? since.value() : 0);
    }
}
