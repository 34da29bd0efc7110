package dev.tideline.algebra.defined;

import dev.tideline.columns.Type;
import java.util.List;

/** Runs an aggregate whose laws were proved: rows and partial states merge in whatever order they come. */
public final class MergedOnArrival extends DefinedAccumulator<Ratio[]> {
    public MergedOnArrival(Definition definition, List<Type> argumentTypes) {
        super(definition, argumentTypes);
    }

    @Override
    Ratio[] withRow(Ratio[] state, Ratio[] row) {
        return interpreter.merge(state, interpreter.lift(row));
    }

    @Override
    Ratio[] withExported(Ratio[] state, String exported) {
        return interpreter.merge(state, read(exported));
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
        long bytes = 16;
        for (Ratio field : state) {
            bytes += 8 + (field == null ? 0 : field.retainedBytes());
        }
        return bytes;
    }
}
