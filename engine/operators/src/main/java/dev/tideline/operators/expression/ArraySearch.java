package dev.tideline.operators.expression;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.TextView;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code value operator ANY (array)}, for elements that sort as their packed bytes do. It unpacks none of them. */
final class ArraySearch extends Evaluator {
    private static final int UNKNOWN = -1;

    /** Walking one array costs about as much as searching the bytes of so many. */
    private static final int ENTRIES_FOR_A_ROW = 20;

    private final Evaluator values;
    private final Evaluator arrays;
    private final int outcomes;
    private final boolean seeksConstant;

    // The latest dictionary of arrays, and what is known of it.
    private @Nullable Dictionary dictionary;
    private long rowsSeen;
    private boolean @Nullable [] candidates;

    ArraySearch(Call call, List<Evaluator> arguments) {
        Expression value = call.arguments().getFirst();
        this.values = value instanceof Literal constant
                ? new Constant(new Literal(PackedArray.just(constant.value()).toString(), Type.arrayOf(value.type())))
                : new ArrayConstructor(List.of(arguments.getFirst()));
        this.arrays = arguments.get(1);
        this.outcomes = ((Long) ((Literal) call.arguments().getLast()).value()).intValue();
        this.seeksConstant =
                value instanceof Literal constant && constant.value() != null && outcomes == ComparisonEvaluator.SAME;
    }

    static boolean suits(Call call) {
        return call.function() == Function.ANY_ELEMENT
                && call.arguments().getLast() instanceof Literal(Long _, Type _)
                && PackedArray.hasOwnKeys(call.arguments().getFirst().type());
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector sought = values.evaluate(input);
        TextVector searched = (TextVector) arrays.evaluate(input);
        boolean[] mayHold = candidates(sought, searched);
        int[] codes = searched.codes();
        long[] truths = input.newLongs();
        boolean[] nulls = new boolean[input.size()];
        RowPace pace = new RowPace();
        for (int row = 0; row < nulls.length; row++) {
            int verdict = mayHold != null && !mayHold[codes[row]] && !searched.isNull(row)
                    ? 0
                    : verdict(sought, searched, row, pace);
            truths[row] = Math.max(0, verdict);
            nulls[row] = verdict == UNKNOWN;
        }
        return new LongVector(truths, nulls, nulls.length);
    }

    /** Null unless it is known for each entry whether the bytes of the constant, or of a NULL, are anywhere in it. */
    private boolean @Nullable [] candidates(Vector sought, TextVector searched) {
        Dictionary entries = searched.dictionary();
        if (entries != dictionary) {
            dictionary = entries;
            rowsSeen = 0;
            candidates = null;
        }
        rowsSeen += searched.size();
        if (seeksConstant && candidates == null && rowsSeen * ENTRIES_FOR_A_ROW > entries.size()) {
            candidates = new boolean[entries.size()];
            mark(Utf8Span.of(sought, 0), entries, candidates);
            mark(PackedArray.just(null), entries, candidates);
        }
        return candidates;
    }

    private static void mark(Utf8Span element, Dictionary entries, boolean[] marks) {
        int[] offsets = entries.offsets();
        TextView all = view(entries.bytes(), offsets[0], offsets[entries.size()]);
        TextView sought = view(element.bytes(), element.from(), element.to());
        int entry = 0;
        for (int at = all.indexOf(sought, all.from()); at >= 0; at = all.indexOf(sought, offsets[entry + 1])) {
            while (offsets[entry + 1] <= at) {
                entry++;
            }
            marks[entry] = true;
        }
    }

    private static TextView view(byte[] bytes, int from, int to) {
        TextView view = new TextView();
        view.moveTo(new Dictionary(bytes, new int[] {from, to}, 1), 0);
        return view;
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
        long head = ShortStrings.head(value.bytes(), value.from(), value.to());
        int verdict = 0;
        for (int at = array.from(), end; at < array.to(); at = end) {
            end = PackedArray.next(bytes, at);
            int order = Long.compareUnsigned(head, ShortStrings.head(bytes, at, end));
            if (!ShortStrings.isWhole(head) && order == 0) {
                order = ShortStrings.compare(value.bytes(), value.from(), value.to(), bytes, at, end);
            }
            if (PackedArray.isNull(bytes, at)) {
                verdict = UNKNOWN;
            } else if (((outcomes >> (Integer.signum(order) + 1)) & 1) != 0) {
                return 1;
            }
        }
        return verdict;
    }
}
