package dev.tideline.operators.expression;

import dev.tideline.plan.Expression.Call;
import dev.tideline.columns.Dictionary;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import java.util.List;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.TextView;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
/** {@code value operator ANY (array)}, for elements that sort as their packed bytes do. It unpacks none of them. */
final class ArraySearch extends Evaluator {
    private static final int UNKNOWN = -1;

    private final Evaluator values;
    private final Evaluator arrays;
    private final int outcomes;
    private final boolean seeksConstant;

    ArraySearch(Call call, List<Evaluator> arguments) {
        Expression value = call.arguments().getFirst();
        this.values = value instanceof Literal constant
                ? new Constant(new Literal(PackedArray.just(constant.value()).toString(), Type.arrayOf(value.type())))
                : new LoneElements(arguments.getFirst());
        this.arrays = arguments.get(1);
        this.outcomes = ((Long) ((Literal) call.arguments().getLast()).value()).intValue();
        this.seeksConstant = value instanceof Literal && outcomes == ComparisonEvaluator.SAME;
    }

    static boolean suits(Call call) {
        return call.function() == Function.ANY_ELEMENT
                && call.arguments().getLast() instanceof Literal(Long _, Type _)
                && PackedArray.hasOwnKeys(call.arguments().getFirst().type());
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector sought = values.evaluate(input);
        Vector searched = arrays.evaluate(input);
        long[] truths = input.newLongs();
        boolean[] nulls = new boolean[input.size()];
        RowPace pace = new RowPace();
        for (int row = 0; row < nulls.length; row++) {
            int verdict = verdict(sought, searched, row, pace);
            truths[row] = Math.max(0, verdict);
            nulls[row] = verdict == UNKNOWN;
        }
        return new LongVector(truths, nulls, nulls.length);
    }

    /** Where the arrays lie end to end, one search of all their bytes finds the few that can hold a constant. */
    @Override
    int select(ActiveRows input, int[] positions) {
        Vector sought = values.evaluate(input);
        TextVector searched = (TextVector) arrays.evaluate(input);
        int size = input.size();
        RowPace pace = new RowPace();
        int candidates = size;
        if (seeksConstant && size > 0 && Dictionary.areConsecutive(searched.codes(), size)) {
            candidates = withBytesOf((TextVector) sought, searched, positions);
        } else {
            System.arraycopy(Masks.everyPosition(size), 0, positions, 0, size);
        }
        int count = 0;
        for (int i = 0; i < candidates; i++) {
            int row = positions[i];
            positions[count] = row;
            count += Math.max(0, verdict(sought, searched, row, pace));
        }
        return count;
    }

    private static int withBytesOf(TextVector constant, TextVector searched, int[] rows) {
        int first = searched.codes()[0];
        int[] offsets = searched.dictionary().offsets();
        TextView all = new TextView();
        all.moveTo(new Dictionary(searched.dictionary().bytes(), new int[] {offsets[first], offsets[first + searched.size()]}, 1), 0);
        TextView element = new TextView();
        element.moveTo(constant.dictionary(), constant.codes()[0]);
        int count = 0;
        int row = 0;
        for (int at = all.indexOf(element, all.from()); at >= 0; at = all.indexOf(element, offsets[first + row + 1])) {
            while (offsets[first + row + 1] <= at) {
                row++;
            }
            rows[count++] = row;
        }
        return count;
    }

    /** One, zero or {@link #UNKNOWN}. */
    private int verdict(Vector sought, Vector searched, int row, RowPace pace) {
        if (searched.isNull(row)) {
            return UNKNOWN;
        }
        Utf8Span value = Utf8Span.of(sought, row);
        Utf8Span array = Utf8Span.of(searched, row);
        pace.advanceIfLong(array.length());
        if (PackedArray.isNull(value.bytes(), value.from())) {
            return array.length() == 0 ? 0 : UNKNOWN;
        }
        byte[] bytes = array.bytes();
        int verdict = 0;
        for (int at = array.from(), end; at < array.to(); at = end) {
            end = PackedArray.next(bytes, at);
            int order = ShortStrings.compare(value.bytes(), value.from(), value.to(), bytes, at, end);
            if (PackedArray.isNull(bytes, at)) {
                verdict = UNKNOWN;
            } else if (((outcomes >> (Integer.signum(order) + 1)) & 1) != 0) {
                return 1;
            }
        }
        return verdict;
    }
}
