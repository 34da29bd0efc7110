package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** IN, with a list of literals. */
final class Membership extends Evaluator {
    /** Up to here, a pass for each member beats a search whose branches cannot be predicted. */
    private static final int SHORT_LIST = 16;

    private final Evaluator operand;
    private final Set<Object> members = new HashSet<>();
    private final long[] sortedLongs;
    private final boolean listHasNull;

    Membership(Call call, Evaluator operand) {
        this.operand = operand;
        for (Expression member : call.arguments().subList(1, call.arguments().size())) {
            members.add(canonical(((Literal) member).value()));
        }
        listHasNull = members.remove(null);
        sortedLongs = members.stream()
                .filter(Long.class::isInstance)
                .mapToLong(Long.class::cast)
                .sorted()
                .toArray();
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        Vector values = operand.evaluate(input);
        long[] found = new long[size];
        if (values instanceof LongVector longs && sortedLongs.length <= SHORT_LIST) {
            long[] numbers = longs.values();
            for (long member : sortedLongs) {
                for (int i = 0; i < size; i++) {
                    long difference = numbers[i] ^ member;
                    found[i] |= ~(difference | -difference) >>> 63;
                }
            }
        } else if (values instanceof LongVector longs) {
            for (int i = 0; i < size; i++) {
                found[i] = ~Arrays.binarySearch(sortedLongs, longs.values()[i]) >>> 31;
            }
        } else if (values instanceof TextVector text && text.dictionary().size() < size) {
            long[] ofEntry = new long[text.dictionary().size()];
            Arrays.setAll(ofEntry, code -> members.contains(text.dictionary().string(code)) ? 1 : 0);
            Arrays.setAll(found, row -> ofEntry[text.codes()[row]]);
        } else {
            for (int i = 0; i < size; i++) {
                found[i] = members.contains(canonical(values.get(i))) ? 1 : 0;
            }
        }
        if (!listHasNull) {
            return new LongVector(found, values.nulls(), size);
        }
        boolean[] nulls = new boolean[size];
        for (int i = 0; i < size; i++) {
            nulls[i] = found[i] == 0 || values.isNull(i);
        }
        return new LongVector(found, nulls, size);
    }

    /** Adding zero turns the negative zero into the positive one. */
    private static Object canonical(Object value) {
        return value instanceof Double number ? Double.valueOf(number + 0.0) : value;
    }
}
