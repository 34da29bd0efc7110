package dev.tideline.columns.chunk;

import dev.tideline.columns.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Some ranges of one type's values, and perhaps NULL. Going up from the lowest value, membership flips at
 * each of the strictly ascending cuts.
 */
public record ValueSet(boolean holdsLowest, List<Cut> cuts, boolean holdsNull) {
    public static final ValueSet EMPTY = new ValueSet(false, List.of(), false);
    public static final ValueSet NULL = new ValueSet(false, List.of(), true);

    /** The place just below or just above a boxed value. */
    public record Cut(Object value, boolean above) implements Comparable<Cut> {
        @Override
        public int compareTo(Cut other) {
            int order = Values.compare(value, other.value);
            return order != 0 ? order : Boolean.compare(above, other.above);
        }
    }

    public static ValueSet below(Object value, boolean orEqual) {
        return new ValueSet(true, List.of(new Cut(value, orEqual)), false);
    }

    public static ValueSet above(Object value, boolean orEqual) {
        return new ValueSet(false, List.of(new Cut(value, !orEqual)), false);
    }

    public static ValueSet of(List<Object> values) {
        List<Cut> cuts = new ArrayList<>();
        for (Object value : values.stream().sorted(Values::compare).toList()) {
            if (cuts.isEmpty() || Values.compare(cuts.getLast().value(), value) != 0) {
                cuts.add(new Cut(value, false));
                cuts.add(new Cut(value, true));
            }
        }
        return new ValueSet(false, cuts, false);
    }

    /** For a value that is not NULL. */
    public boolean holds(Object value) {
        return holdsLowest ^ cutsBelow(value) % 2 == 1;
    }

    /** Whether it holds every value from one to the other. */
    public boolean holdsAll(Object least, Object greatest) {
        int below = cutsBelow(least);
        return holdsLowest ^ below % 2 == 1 && below == cutsBelow(greatest);
    }

    /** Its values, if it is only a list of them. */
    public Optional<List<Object>> listed() {
        if (holdsLowest || holdsNull || cuts.size() % 2 == 1) {
            return Optional.empty();
        }
        List<Object> values = new ArrayList<>();
        for (int index = 0; index < cuts.size(); index += 2) {
            if (Values.compare(cuts.get(index).value(), cuts.get(index + 1).value()) != 0) {
                return Optional.empty();
            }
            values.add(cuts.get(index).value());
        }
        return Optional.of(values);
    }

    private int cutsBelow(Object value) {
        int found = Collections.binarySearch(cuts, new Cut(value, true));
        return found < 0 ? ~found : found;
    }

    /** Everything else, NULL included. */
    public ValueSet complement() {
        return new ValueSet(!holdsLowest, cuts, !holdsNull);
    }

    public ValueSet union(ValueSet other) {
        return complement().intersection(other.complement()).complement();
    }

    public ValueSet intersection(ValueSet other) {
        List<Cut> merged = new ArrayList<>();
        boolean inThis = holdsLowest;
        boolean inOther = other.holdsLowest;
        int here = 0;
        int there = 0;
        while (here < cuts.size() || there < other.cuts.size()) {
            int order = here == cuts.size()
                    ? 1
                    : there == other.cuts.size() ? -1 : cuts.get(here).compareTo(other.cuts.get(there));
            Cut cut = order <= 0 ? cuts.get(here) : other.cuts.get(there);
            boolean before = inThis && inOther;
            if (order <= 0) {
                inThis = !inThis;
                here++;
            }
            if (order >= 0) {
                inOther = !inOther;
                there++;
            }
            if (before != (inThis && inOther)) {
                merged.add(cut);
            }
        }
        return new ValueSet(holdsLowest && other.holdsLowest, merged, holdsNull && other.holdsNull);
    }
}
