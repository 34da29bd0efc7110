package dev.tideline.algebra.defined;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Runs an aggregate whose laws were proved: rows and partial states merge in whatever order they come.
 *
 * <p>The laws hold of unbounded numbers. A product can grow very long before it meets a zero, or meet the zero first,
 * so failing when a state grows long would make the outcome depend on timing. Such a state is set aside instead, and
 * merged only at the end, when all that could shrink it has arrived.
 */
public final class MergedOnArrival extends DefinedAccumulator<MergedOnArrival.Parts> {
    /**
     * A stack of states, of which all but the newest are long.
     *
     * @param earlier null if none has been set aside
     */
    record Parts(Ratio[] newest, Parts earlier, long bytes) {
        Parts(Ratio[] newest, Parts earlier) {
            this(newest, earlier, bytes(newest) + (earlier == null ? 0 : earlier.bytes));
        }

        List<Ratio[]> newestFirst() {
            List<Ratio[]> states = new ArrayList<>();
            for (Parts parts = this; parts != null; parts = parts.earlier) {
                states.add(parts.newest);
            }
            return states;
        }

        private static long bytes(Ratio[] state) {
            long bytes = 48;
            for (Ratio field : state) {
                bytes += 8 + (field == null ? 0 : field.retainedBytes());
            }
            return bytes;
        }
    }

    public MergedOnArrival(Definition definition, List<Type> argumentTypes) {
        super(definition, argumentTypes);
    }

    @Override
    Parts withRow(Parts parts, Ratio[] row) {
        return with(parts, interpreter.lift(row));
    }

    @Override
    Parts withExported(Parts parts, String exported) {
        for (String line : exported.split("\n")) {
            Cancellation.check();
            parts = with(parts, read(line));
        }
        return parts;
    }

    private Parts with(Parts parts, Ratio[] state) {
        if (parts == null || isLong(parts.newest)) {
            return new Parts(state, parts);
        }
        return isLong(state)
                ? new Parts(parts.newest, new Parts(state, parts.earlier))
                : new Parts(interpreter.merge(parts.newest, state), parts.earlier);
    }

    @Override
    String exported(Parts parts) {
        return parts.newestFirst().stream().map(DefinedAccumulator::write).collect(Collectors.joining("\n"));
    }

    /** Begins with the short state, which is the one that a zero has made small. */
    @Override
    Ratio[] fields(Parts parts) {
        Ratio[] whole = null;
        for (Ratio[] state : parts.newestFirst()) {
            Cancellation.check();
            whole = interpreter.merge(whole, state);
        }
        return whole;
    }

    @Override
    long bytes(Parts parts) {
        return parts.bytes;
    }
}
