package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Kernel;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The states of one fold for many groups, side by side in one array. Only its kernels change them. */
final class Words {
    private record Kernels(Kernel rows, Kernel states) {}

    private static final Map<String, Kernels> KERNELS = new ConcurrentHashMap<>();
    private static final int MOST_WORDS = Integer.MAX_VALUE - 8;
    private static final int NEIGHBOUR_SAMPLES = 32;

    private final Fold fold;
    private final int width;
    private final Kernels kernels;
    private long[] words = {};

    Words(Fold fold) {
        this.fold = fold;
        this.width = fold.words();
        this.kernels = KERNELS.computeIfAbsent(
                fold.name(), _ -> new Kernels(Kernel.compile(fold), Kernel.compile(fold.ofStates())));
    }

    int width() {
        return width;
    }

    long get(int group, int word) {
        return words[group * width + word];
    }

    void ensureGroups(int groups) {
        int old = words.length;
        if ((long) groups * width <= old) {
            return;
        }
        long length = Math.max((long) groups * width, 2L * old);
        if (length > MOST_WORDS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "The query has too many groups for one node.");
        }
        words = Arrays.copyOf(words, (int) length);
        for (int word = 0; word < width; word++) {
            long identity = fold.identity().get(word);
            for (int at = old + word; identity != 0 && at < length; at += width) {
                words[at] = identity;
            }
        }
    }

    /** Adds the rows that have no NULL, and tells whether any escaped. */
    boolean add(int[] groups, int count, List<Vector> arguments) {
        Object[] inputs = arrays(arguments);
        boolean[] skipped = anyNull(arguments, count);
        return looksClustered(groups, count)
                ? kernels.rows.runClustered(words, groups, count, inputs, skipped)
                : kernels.rows.run(words, groups, count, inputs, skipped);
    }

    /** Compares a few neighbours. Either answer is safe. */
    private static boolean looksClustered(int[] groups, int count) {
        int changes = 0;
        for (int row = 1; row < count && changes < 2; row += count / NEIGHBOUR_SAMPLES + 1) {
            changes += groups[row] == groups[row - 1] ? 0 : 1;
        }
        return changes < 2;
    }

    void merge(int[] groups, int count, List<Vector> states) {
        kernels.states.run(words, groups, count, arrays(states.subList(0, width)), null);
    }

    List<Vector> export(int[] groups, int count) {
        List<Vector> columns = new ArrayList<>();
        for (int word = 0; word < width; word++) {
            columns.add(new LongVector(column(groups, count, word), null, count));
        }
        return columns;
    }

    long[] column(int[] groups, int count, int word) {
        long[] column = new long[count];
        for (int i = 0; i < count; i++) {
            column[i] = words[groups[i] * width + word];
        }
        return column;
    }

    /** Which of the groups have the given value in a word, or null if none has. */
    boolean[] where(int[] groups, int count, int word, long value) {
        boolean[] found = null;
        for (int i = 0; i < count; i++) {
            if (get(groups[i], word) == value) {
                found = found == null ? new boolean[count] : found;
                found[i] = true;
            }
        }
        return found;
    }

    long retainedBytes() {
        return 8L * words.length;
    }

    private static Object[] arrays(List<Vector> vectors) {
        List<Object> arrays = new ArrayList<>(4);
        for (Vector vector : vectors) {
            switch (vector) {
                case LongVector longs -> arrays.add(longs.values());
                case DoubleVector doubles -> arrays.add(doubles.values());
                case WideVector wides -> arrays.addAll(List.of(wides.high(), wides.low()));
                case TextVector _ -> {} // Only COUNT takes text, and it reads nothing but the NULLs.
            }
        }
        return arrays.toArray();
    }

    private static boolean[] anyNull(List<Vector> arguments, int count) {
        boolean[] any = null;
        for (Vector argument : arguments) {
            boolean[] nulls = argument.nulls();
            if (any == null) {
                any = nulls;
            } else if (nulls != null) {
                any = any.clone();
                for (int row = 0; row < count; row++) {
                    any[row] |= nulls[row];
                }
            }
        }
        return any;
    }
}
