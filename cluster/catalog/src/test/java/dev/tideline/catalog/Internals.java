package dev.tideline.catalog;

import java.lang.reflect.Field;

/** Reaches into a running node, for faults that Ratis offers no other way to cause. */
final class Internals {
    private Internals() {}

    static Object get(Object start, String... path) throws ReflectiveOperationException {
        Object reached = start;
        for (String name : path) {
            reached = field(reached, name).get(reached);
        }
        return reached;
    }

    static void set(Object owner, String name, Object value) throws ReflectiveOperationException {
        field(owner, name).set(owner, value);
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
