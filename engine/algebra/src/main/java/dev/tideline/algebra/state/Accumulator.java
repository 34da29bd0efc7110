package dev.tideline.algebra.state;

import dev.tideline.columns.Vector;
import java.util.List;

/**
 * The states of one aggregate for groups numbered from zero. In each method, row {@code i} belongs
 * to {@code groups[i]}, for {@code i} below {@code count}. Only {@link #finish} can fail.
 */
public interface Accumulator {
    /** Makes room for at least this many groups. New ones hold the identity. */
    void ensureGroups(int groups);

    /** Lifts each row and merges it into its group. NULL arguments are skipped, as SQL asks. */
    void add(int[] groups, int count, List<Vector> arguments);

    /** Merges partial states that {@link #export} produced, here or on another node. */
    void merge(int[] groups, int count, List<Vector> states);

    List<Vector> export(int[] groups, int count);

    /**
     * A partial state for each row, in arrays of its own. Only for an accumulator that has had no rows.
     *
     * @param each the numbers from zero up
     */
    default List<Vector> lift(int[] each, int count, List<Vector> arguments) {
        ensureGroups(count);
        add(each, count, arguments);
        return export(each, count);
    }

    /** The groups' results. Leaves the states as they are; throws if a result is out of range. */
    Vector finish(int[] groups, int count);

    /** For an average, how many values each group's is of. Otherwise zeros. */
    default long[] weights(int[] groups, int count) {
        return new long[count];
    }

    /** What a row must beat to change an extreme: for ARG_MIN and ARG_MAX the last argument. Otherwise the results. */
    default Vector compared(int[] groups, int count) {
        return finish(groups, count);
    }

    long retainedBytes();
}
