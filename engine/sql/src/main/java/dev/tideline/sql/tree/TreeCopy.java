package dev.tideline.sql.tree;

import dev.tideline.columns.Cancellation;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Copies trees with their expressions changed. It goes by the records' components, so no kind of node can be left out. */
public final class TreeCopy {
    private final UnaryOperator<ExpressionNode> change;

    /** The binder tells nodes apart by identity, so one that several trees share stays shared. */
    private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();

    public TreeCopy(UnaryOperator<ExpressionNode> change) {
        this.change = change;
    }

    /** Takes a node, a list of nodes or a {@link Correction}. */
    @SuppressWarnings("unchecked") // A copy has the class of its original, or is a list like it.
    public <T> T of(T part) {
        if (part instanceof List<?> list) {
            List<@Nullable Object> members = new ArrayList<>(list.size());
            for (Object member : list) {
                members.add(member == null ? null : of(member));
            }
            return (T) Collections.unmodifiableList(members);
        }
        if (!(part instanceof Record node)
                || part instanceof Span
                || !part.getClass().getPackageName().equals(TreeCopy.class.getPackageName())) {
            return part;
        }
        Object copy = copies.get(node);
        if (copy == null) {
            Object rebuilt = rebuilt(node);
            copy = rebuilt instanceof ExpressionNode expression ? change.apply(expression) : rebuilt;
            copies.put(node, copy);
        }
        return (T) copy;
    }

    private Object rebuilt(Record node) {
        Cancellation.check();
        RecordComponent[] components = node.getClass().getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        @Nullable Object[] values = new Object[components.length];
        try {
            for (int index = 0; index < components.length; index++) {
                types[index] = components[index].getType();
                Object value = components[index].getAccessor().invoke(node);
                values[index] = value == null ? null : of(value);
            }
            return node.getClass().getDeclaredConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException failure) {
            if (failure.getCause() instanceof VirtualMachineError shortage) {
                throw shortage;
            }
            throw new IllegalStateException("A syntax node cannot be copied", failure);
        }
    }
}
