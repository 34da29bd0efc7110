package dev.tideline.plan.function;

import dev.tideline.columns.Type;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One row's arguments, boxed as their types' layouts say, with the types of the call. A body must not keep it. */
public record Arguments(List<@Nullable Object> values, List<Type> types, Type result) {
    public int size() {
        return types.size();
    }

    public Type type(int index) {
        return types.get(index);
    }

    public @Nullable Object orNull(int index) {
        return values.get(index);
    }

    public Object value(int index) {
        return Objects.requireNonNull(values.get(index));
    }

    /** Any value that is held as text. */
    public String text(int index) {
        return (String) value(index);
    }

    /** Any value that is held in a long. */
    public long integer(int index) {
        return (long) value(index);
    }

    public double real(int index) {
        return (double) value(index);
    }
}
