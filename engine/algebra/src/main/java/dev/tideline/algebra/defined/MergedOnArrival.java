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
 * merged only at the end, when all that could shrink it has arrived. That last merge has no limit on length, for the
 * same reason: factors that cancel may come in any order.
 */
public final class MergedOnArrival extends DefinedAccumulator<MergedOnArrival.Parts> {
    /**
     * A stack of states, of which all but the newest are long.
     *
     * @param earlier null if none has been set aside
     */
    record Parts(Ratio[] newest, Parts earlier, long bytes) {
        Parts(Ratio[] newest, Parts earlier) {
            this(newest, earlier, bytesOf(newest) + (earlier == null ? 0 : earlier.bytes));
        }

        List<Ratio[]> newestFirst() {
            List<Ratio[]> states = new ArrayList<>();
            for (Parts parts = this; parts != null; parts = parts.earlier) {
                states.add(parts.newest);
            }
            return states;
        }
    }

    public MergedOnArrival(Definition definition, List<Type> argumentTypes) {
        super(definition, argumentTypes);
    }

    @Override
    Parts withRow(Parts parts, Ratio[] row) {
        Ratio[] lifted = interpreter.lift(row);
        if (isHuge(lifted)) {
            throw Ratio.tooLong(Ratio.MOST_DIGITS);
        }
        return with(parts, lifted);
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
        Ratio[] merged = isLong(state) ? null : interpreter.merge(parts.newest, state);
        return merged == null || isHuge(merged)
                ? new Parts(parts.newest, new Parts(state, parts.earlier))
                : new Parts(merged, parts.earlier);
    }

    private static boolean isHuge(Ratio[] state) {
        for (Ratio field : state) {
            if (field != null && field.isHuge()) {
                return true;
            }
        }
        return false;
    }

    @Override
    String exported(Parts parts) {
        return parts.newestFirst().stream().map(DefinedAccumulator::write).collect(Collectors.joining("\n"));
    }

    /** Begins with the short state, which is the one that a zero has made small. */
    @Override
    Ratio[] fields(Parts parts) {
        List<Ratio[]> states = parts.newestFirst();
        Ratio[] whole = states.getFirst();
        int next = 1;
        for (; next < states.size() && !isLong(whole); next++) {
            Cancellation.check();
            whole = interpreter.merge(whole, states.get(next));
        }
        return next == states.size() ? whole : interpreter.merge(whole, inHalves(states.subList(next, states.size())));
    }

    /** Merging one at a time would take time by the square of their number. */
    private Ratio[] inHalves(List<Ratio[]> states) {
        Cancellation.check();
        int half = states.size() / 2;
        return half == 0
                ? states.getFirst()
                : interpreter.merge(inHalves(states.subList(0, half)), inHalves(states.subList(half, states.size())));
    }

    @Override
    long bytes(Parts parts) {
        return parts.bytes;
    }
}
