package dev.tideline.columns;

import java.util.Optional;
import java.util.function.Supplier;

/**
 * Works out a value that the query may turn out not to need, such as a total of only some partitions. This is the one
 * way to carry on after an error in a value. A cancel or a shortage passes through: it says nothing about the value, and
 * whoever took it for one would leave rows out.
 */
public final class Tentative {
    private Tentative() {}

    /**
     * Empty if the values themselves raise an error.
     *
     * @param computation changes nothing that outlasts it, and does not give null
     */
    public static <T> Optional<T> value(Supplier<T> computation) {
        try {
            return Optional.of(computation.get());
        } catch (SqlException error) {
            requireCausedByValues(error);
            return Optional.empty();
        }
    }

    public static void requireCausedByValues(SqlException error) {
        if (!error.isCausedByValues()) {
            throw error;
        }
        // A query that has failed elsewhere is stopped with that error, whatever it is.
        Cancellation.check();
    }
}
