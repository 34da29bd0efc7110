package dev.tideline.operators.witness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A barrier's witness: a step that answered from the finished rows alone would send a row that is false.
 *
 * @param early the step's result over the finished rows
 * @param complete its result over the finished and the late ones
 */
public record Counterexample(
        List<TinyRow> finished, List<TinyRow> late, List<List<Object>> early, List<List<Object>> complete) {
    /** The rows of the first bag that the second lacks, or has fewer of. */
    public static List<List<Object>> lost(List<List<Object>> before, List<List<Object>> after) {
        Map<List<Object>, Integer> left = new HashMap<>();
        after.forEach(row -> left.merge(row, 1, Integer::sum));
        List<List<Object>> lost = new ArrayList<>();
        for (List<Object> row : before) {
            if (left.merge(row, -1, Integer::sum) < 0) {
                lost.add(row);
            }
        }
        return lost;
    }
}
