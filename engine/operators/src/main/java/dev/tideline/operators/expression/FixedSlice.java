package dev.tideline.operators.expression;

import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.List;
import java.util.Optional;

/** SUBSTRING or LEFT at constant places, cut from the bytes. Short slices repeat, so they share a dictionary. */
final class FixedSlice extends Evaluator {
    private final Evaluator operand;
    private final int skipped;
    private final int kept;

    private FixedSlice(Evaluator operand, long skipped, long kept) {
        this.operand = operand;
        this.skipped = (int) Math.min(skipped, Integer.MAX_VALUE);
        this.kept = (int) Math.min(kept, Integer.MAX_VALUE);
    }

    static Optional<Evaluator> of(Call call, Evaluator text) {
        List<Expression> arguments = call.arguments();
        if (!(arguments.getLast() instanceof Literal(Long count, Type _)) || count < 0) {
            return Optional.empty();
        }
        if (call.function() == Function.LEFT) {
            return Optional.of(new FixedSlice(text, 0, count));
        }
        return call.function() == Function.SUBSTRING
                        && arguments.size() == 3
                        && arguments.get(1) instanceof Literal(Long start, Type _)
                        && start >= 1
                ? Optional.of(new FixedSlice(text, start - 1, count))
                : Optional.empty();
    }

    @Override
    Vector evaluate(ActiveRows input) {
        TextVector text = (TextVector) operand.evaluate(input);
        byte[] bytes = text.dictionary().bytes();
        int[] offsets = text.dictionary().offsets();
        DictionaryBuilder slices = DictionaryBuilder.allowingRepeats();
        int[] codes = new int[input.size()];
        for (int row = 0; row < codes.length; row++) {
            int end = offsets[text.codes()[row] + 1];
            int from = after(bytes, offsets[text.codes()[row]], end, skipped);
            codes[row] = slices.add(bytes, from, after(bytes, from, end, kept));
        }
        return new TextVector(codes, slices.build(), text.nulls(), codes.length);
    }

    /** Where the text is after so many more characters, or its end. */
    private static int after(byte[] text, int at, int end, int characters) {
        for (int passed = 0; passed < characters && at < end; passed++) {
            at = Like.nextCharacter(text, at, end);
        }
        return at;
    }
}
