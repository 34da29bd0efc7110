package dev.tideline.algebra.defined;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Type;
import java.util.List;

/**
 * Runs an aggregate whose laws were not proved, over rows that come in ascending order of their arguments. It merges
 * each into the state so far. That state may move to a group that has none, but two are never merged: that needs a law.
 */
public final class FoldedInOrder extends DefinedAccumulator<Ratio[]> {
    public FoldedInOrder(Definition definition, List<Type> argumentTypes) {
        super(definition, argumentTypes);
    }

    static Ratio[] next(Interpreter interpreter, Ratio[] state, Ratio[] row) {
        Cancellation.check();
        Ratio[] next = interpreter.merge(state, interpreter.lift(row));
        if (isLong(next)) {
            throw Ratio.tooLong(Ratio.USUAL_DIGITS);
        }
        return next;
    }

    @Override
    Ratio[] withRow(Ratio[] state, Ratio[] row) {
        return next(interpreter, state, row);
    }

    @Override
    Ratio[] withExported(Ratio[] state, String exported) {
        if (state != null) {
            throw new IllegalStateException("Two states of an aggregate that was not proved have met");
        }
        return read(exported);
    }

    @Override
    String exported(Ratio[] state) {
        return write(state);
    }

    @Override
    Ratio[] fields(Ratio[] state) {
        return state;
    }

    @Override
    long bytes(Ratio[] state) {
        return bytesOf(state);
    }
}
