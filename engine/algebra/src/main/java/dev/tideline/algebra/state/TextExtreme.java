package dev.tideline.algebra.state;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * MIN, MAX, ARG_MIN or ARG_MAX where some argument is text, which no fixed number of words can hold.
 * The state is the best row so far, with its last argument compared first.
 */
public final class TextExtreme implements Accumulator {
    private static final int OBJECT_BYTES = 24;

    private final boolean greatest;
    private final List<Type> types;
    /** By argument, then by group: UTF-8 bytes for text, a boxed value otherwise, null for no row. */
    private final Object[][] best;

    private long heldBytes;

    public TextExtreme(boolean greatest, List<Type> types) {
        this.greatest = greatest;
        this.types = types;
        this.best = new Object[types.size()][0];
    }

    /** The name under which the laws of choosing between two rows were proved. */
    public static String model(boolean greatest, int arguments) {
        return (arguments > 1 ? "arg_" : "") + (greatest ? "max" : "min") + "(text)";
    }

    @Override
    public void ensureGroups(int groups) {
        if (groups > best[0].length) {
            int length = Math.max(groups, 2 * best[0].length);
            Arrays.setAll(best, argument -> Arrays.copyOf(best[argument], length));
        }
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        Vector[] columns = arguments.toArray(Vector[]::new);
        for (int row = 0; row < count; row++) {
            if (wins(columns, row, groups[row])) {
                for (int argument = 0; argument < columns.length; argument++) {
                    keep(argument, groups[row], copy(columns[argument], row));
                }
            }
        }
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        add(groups, count, states);
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        List<Vector> columns = new ArrayList<>();
        for (int argument = 0; argument < best.length; argument++) {
            columns.add(column(argument, groups, count));
        }
        return columns;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return column(0, groups, count);
    }

    @Override
    public Vector compared(int[] groups, int count) {
        return column(best.length - 1, groups, count);
    }

    @Override
    public long retainedBytes() {
        return heldBytes + 8L * best.length * best[0].length;
    }

    private boolean wins(Vector[] columns, int row, int group) {
        for (Vector column : columns) {
            if (column.isNull(row)) {
                return false;
            }
        }
        if (best[0][group] == null) {
            return true;
        }
        int order = 0;
        for (int argument = columns.length - 1; order == 0 && argument >= 0; argument--) {
            order = compare(columns[argument], row, best[argument][group]);
        }
        return greatest ? order > 0 : order < 0;
    }

    private static int compare(Vector column, int row, Object held) {
        if (column instanceof TextVector text) {
            byte[] bytes = (byte[]) held;
            int[] offsets = text.dictionary().offsets();
            int code = text.codes()[row];
            return Arrays.compareUnsigned(
                    text.dictionary().bytes(), offsets[code], offsets[code + 1], bytes, 0, bytes.length);
        }
        // The two zeros must differ here, or the order of arrival would choose between them.
        return held instanceof Double number
                ? Double.compare((Double) column.get(row), number)
                : Values.compare(column.get(row), held);
    }

    private static Object copy(Vector column, int row) {
        if (column
                instanceof
                TextVector(int[] codes, Dictionary(byte[] bytes, int[] offsets, int _), boolean[] _, int _)) {
            return Arrays.copyOfRange(bytes, offsets[codes[row]], offsets[codes[row] + 1]);
        }
        return column.get(row);
    }

    private void keep(int argument, int group, Object value) {
        heldBytes += bytes(value) - bytes(best[argument][group]);
        best[argument][group] = value;
    }

    private static long bytes(Object value) {
        return value == null ? 0 : OBJECT_BYTES + (value instanceof byte[] text ? text.length : 0);
    }

    private Vector column(int argument, int[] groups, int count) {
        VectorBuilder builder = new VectorBuilder(types.get(argument));
        for (int i = 0; i < count; i++) {
            Object value = best[argument][groups[i]];
            if (value instanceof byte[] text) {
                builder.addText(text, 0, text.length);
            } else {
                builder.add(value);
            }
        }
        return builder.build();
    }
}
