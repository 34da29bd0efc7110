package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** IN, with a list of literals. */
final class Membership extends Evaluator {
    /** Up to here, a pass for each member beats a table. */
    private static final int SHORT_LIST = 16;

    private final Evaluator operand;

    /** Exactly one of these is null. */
    private final long[] fewLongs;

    private final GroupHashTable.Finder members;

    private final boolean listHasNull;

    Membership(Call call, Evaluator operand) {
        this.operand = operand;
        Type type = call.arguments().getFirst().type();
        List<Object> listed = new ArrayList<>();
        for (Expression member : call.arguments().subList(1, call.arguments().size())) {
            listed.add(((Literal) member).value());
        }
        listHasNull = listed.removeIf(Objects::isNull);
        if (type.layout() == Type.Layout.LONG && listed.size() <= SHORT_LIST) {
            fewLongs = listed.stream().mapToLong(Long.class::cast).toArray();
            members = null;
        } else {
            GroupHashTable table = GroupHashTable.of(List.of(type));
            table.insert(List.of(Vector.of(type, listed)), listed.size(), new int[listed.size()]);
            fewLongs = null;
            members = table.finder();
        }
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        Vector values = operand.evaluate(input);
        long[] found = new long[size];
        if (fewLongs != null) {
            long[] numbers = ((LongVector) values).values();
            for (long member : fewLongs) {
                for (int i = 0; i < size; i++) {
                    long difference = numbers[i] ^ member;
                    found[i] |= ~(difference | -difference) >>> 63;
                }
            }
        } else {
            int[] groups = new int[size];
            members.find(List.of(values), size, groups);
            for (int i = 0; i < size; i++) {
                found[i] = ~groups[i] >>> 31;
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
}
