package dev.tideline.bench.formats.positional;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** A record is its components, in order. */
final class RecordFormat implements Format {
    private final Constructor<?> constructor;
    private final Method[] accessors;
    private final Format[] components;

    RecordFormat(Class<?> type) {
        accessors = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getAccessor)
                .toArray(Method[]::new);
        components = new Format[accessors.length];
        try {
            constructor = type.getDeclaredConstructor(
                    Arrays.stream(accessors).map(Method::getReturnType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException impossible) {
            throw new IllegalStateException(impossible);
        }
        constructor.setAccessible(true);
        Method.setAccessible(accessors, true);
    }

    void resolveComponents() {
        Arrays.setAll(components, i -> Formats.of(accessors[i].getGenericReturnType()));
    }

    @Override
    public void write(WireWriter out, Object value) {
        try {
            for (int i = 0; i < accessors.length; i++) {
                components[i].write(out, accessors[i].invoke(value));
            }
        } catch (ReflectiveOperationException failure) {
            throw new IllegalArgumentException("Cannot encode " + value.getClass(), failure);
        }
    }

    @Override
    public Object read(WireReader in) {
        Object[] arguments = new Object[components.length];
        in.descend();
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = components[i].read(in);
        }
        in.ascend();
        try {
            return constructor.newInstance(arguments);
        } catch (ReflectiveOperationException refused) {
            throw new MalformedException("Not a valid " + constructor.getName(), refused);
        }
    }
}
