package dev.tideline.columns;

import org.jspecify.annotations.Nullable;

/** Works out many values at once, and notes which of them fail instead of raising their errors. Each error becomes a text. */
public final class RowErrors {
    /** Works out some of the values. It must change nothing that outlasts it. */
    public interface Computation {
        Vector of(int from, int count);
    }

    private final Computation computation;
    private final boolean givesErrors;
    private final @Nullable Object ifItFails;
    private final Type type;

    private RowErrors(Computation computation, boolean givesErrors, @Nullable Object ifItFails, Type type) {
        this.computation = computation;
        this.givesErrors = givesErrors;
        this.ifItFails = ifItFails;
        this.type = type;
    }

    /** The values, with another in the place of each that fails. */
    public static Vector values(Computation computation, int count, Type type, @Nullable Object ifItFails) {
        return new RowErrors(computation, false, ifItFails, type).of(count);
    }

    /** The error of each value, or NULL. */
    public static Vector errors(Computation computation, int count) {
        return new RowErrors(computation, true, null, Type.TEXT).of(count);
    }

    public static String text(SqlException error) {
        return error.state().name() + " " + error.getMessage();
    }

    /** The error that one of those texts stands for. */
    public static SqlException parse(String error) {
        int space = error.indexOf(' ');
        SqlState state = SqlState.valueOf(error.substring(0, space));
        String message = error.substring(space + 1);
        return state == SqlState.RESOURCE_LIMIT
                ? new ValueTooLargeException(message)
                : new SqlException(state, message);
    }

    /** The stride shrinks at each failure and grows at each success, so a run of failing rows costs one error each. */
    private Vector of(int count) {
        VectorBuilder results = new VectorBuilder(type);
        int stride = count;
        while (results.size() < count) {
            int some = Math.min(stride, count - results.size());
            try {
                Vector values = computation.of(results.size(), some);
                if (some == count && !givesErrors) {
                    return values;
                }
                for (int row = 0; row < some; row++) {
                    if (givesErrors) {
                        results.addNull();
                    } else {
                        results.add(values, row);
                    }
                }
                stride = 2 * some;
            } catch (SqlException error) {
                Tentative.requireCausedByValues(error);
                if (some == 1) {
                    results.add(givesErrors ? text(error) : ifItFails);
                }
                stride = Math.max(1, some / 4);
            }
        }
        return results.build();
    }
}
