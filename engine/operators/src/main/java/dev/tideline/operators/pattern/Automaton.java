package dev.tideline.operators.pattern;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.TextView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a text in one direction, with one lookup in a table for each character. A state is a set of {@link Steps}, and is
 * made when it is first reached, so the time is at worst the text's length times the pattern's size. For one thread.
 *
 * <p>A state is known by the place of its row in the table, with its properties in the low bits.
 */
final class Automaton {
    static final int NONE = -1;

    private static final int ROW = 256;
    private static final int UNKNOWN = 0;
    private static final int DEAD = 1;
    private static final int MATCHES = 2;
    private static final int TAKES_THE_REST = 4;
    private static final int MATCHES_AT_FAR_END = 8;

    /** Set in every state, so that none is {@link #UNKNOWN}. */
    private static final int KNOWN = 16;

    /** It matches only if the next character to be read is in a word, or only if it is not. */
    private static final int MATCHES_FACING_WORD = 32;

    private static final int MATCHES_FACING_OTHER = 64;
    private static final int MAY_MATCH = MATCHES_FACING_WORD | MATCHES_FACING_OTHER;

    private static final int BYTES_BETWEEN_CHECKS = 1 << 16;

    private record State(BitSet steps, boolean atNearEnd, boolean wordBehind) {}

    private final Part pattern;
    private final boolean backwards;
    private final Automata all;
    private final List<State> states = new ArrayList<>();
    private final Map<State, Integer> known = new HashMap<>();
    private @Nullable Steps steps;
    private int[] table = {};
    private int startAtNearEnd;
    private int startWithin;
    private int startAfterWord;

    Automaton(Part pattern, boolean backwards, Automata all) {
        this.pattern = pattern;
        this.backwards = backwards;
        this.all = all;
    }

    /** Forwards: whether any match begins at the text's start. */
    boolean matchesStartOf(TextView text) {
        int state = start(true, false);
        int at = text.from();
        for (int to = text.to(); at < to && (state & (DEAD | MATCHES | TAKES_THE_REST)) == 0; ) {
            if (matchesFacing(state, text, at)) {
                return true;
            }
            byte[] bytes = text.bytes();
            int[] table = this.table;
            int limit = Math.min(to - at, BYTES_BETWEEN_CHECKS) + at;
            // Only states of no interest are passed in this loop.
            for (; at < limit && bytes[at] >= 0; at++) {
                int next = table[(state & -ROW) + bytes[at]];
                if (!isPlain(next)) {
                    break;
                }
                state = next;
            }
            if (at < to) {
                checkAt(at, limit);
                state = next(state, text, at);
                at = text.next(at);
            }
        }
        return (state & (at == text.to() ? MATCHES_AT_FAR_END : MATCHES | TAKES_THE_REST)) != 0;
    }

    /**
     * Forwards: where the longest match from one place ends, going no further than another, or {@link #NONE}.
     *
     * @param ends if given, it may end only at these places, which count from the text's start
     */
    int longest(TextView text, int from, int limit, @Nullable BitSet ends) {
        byte[] bytes = text.bytes();
        int state = start(
                from == text.from(),
                from > text.from() && all.alphabet().tellsWords() && isInWord(text, text.previous(from)));
        int stops = DEAD | (ends == null && limit == text.to() ? TAKES_THE_REST : 0);
        int found = NONE;
        int at = from;
        for (int read = 1; at < limit && (state & stops) == 0; read++) {
            if (matchesFacing(state, text, at) && (ends == null || ends.get(at - text.from()))) {
                found = at;
            }
            int next = bytes[at] >= 0 ? table[(state & -ROW) + bytes[at]] : UNKNOWN;
            if (next == state && ends == null && (state & MAY_MATCH) == 0) {
                // The place where it stops is in the same state, and is looked at in its turn.
                at = leave(state, bytes, at + 1, limit);
            } else if (next != UNKNOWN) {
                state = next;
                at++;
            } else {
                state = next(state, text, at);
                at = text.next(at);
            }
            checkAt(read % BYTES_BETWEEN_CHECKS, 0);
        }
        if (at < limit) {
            return (state & DEAD) == 0 ? limit : found;
        }
        boolean matches = limit == text.to() ? (state & MATCHES_AT_FAR_END) != 0 : matchesFacing(state, text, limit);
        return matches && (ends == null || ends.get(limit - text.from())) ? limit : found;
    }

    /** Forwards: whether it matches just the stretch between two places. */
    boolean fits(TextView text, int from, int to) {
        return longest(text, from, to, null) == to;
    }

    /** Backwards: sets the places, counting from the text's start, from which it matches up to the given end. */
    void markStarts(TextView text, int limit, int end, BitSet starts) {
        byte[] bytes = text.bytes();
        int state = start(end == text.to(), end < text.to() && all.alphabet().tellsWords() && isInWord(text, end));
        int at = end;
        for (int read = 1; at > limit && (state & DEAD) == 0; read++) {
            if (matchesFacing(state, text, at)) {
                starts.set(at - text.from());
            }
            int next = bytes[at - 1] >= 0 ? table[(state & -ROW) + bytes[at - 1]] : UNKNOWN;
            if (next != UNKNOWN) {
                state = next;
                at--;
            } else {
                at = text.previous(at);
                state = next(state, text, at);
            }
            checkAt(read % BYTES_BETWEEN_CHECKS, 0);
        }
        if (at == text.from() ? (state & MATCHES_AT_FAR_END) != 0 : matchesFacing(state, text, at)) {
            starts.set(at - text.from());
        }
    }

    void forget() {
        states.clear();
        known.clear();
        steps = null;
        table = new int[0];
        startAtNearEnd = UNKNOWN;
        startWithin = UNKNOWN;
        startAfterWord = UNKNOWN;
    }

    /** The first place whose character may lead out of a state. No step of this loop waits for the last one's load. */
    private int leave(int state, byte[] bytes, int from, int limit) {
        int[] table = this.table;
        int row = state & -ROW;
        int at = from;
        while (at < limit && bytes[at] >= 0 && table[row + bytes[at]] == state) {
            at++;
        }
        return at;
    }

    /** Whether it matches at a place that is not the far end. */
    private boolean matchesFacing(int state, TextView text, int at) {
        if ((state & MAY_MATCH) == 0) {
            return (state & MATCHES) != 0;
        }
        return (state
                        & (isInWord(text, backwards ? text.previous(at) : at)
                                ? MATCHES_FACING_WORD
                                : MATCHES_FACING_OTHER))
                != 0;
    }

    private boolean isInWord(TextView text, int at) {
        return all.alphabet().isInWords(symbolAt(text, at));
    }

    private int symbolAt(TextView text, int at) {
        byte first = text.bytes()[at];
        return first >= 0 ? first : all.alphabet().symbol(text.codePointAt(at));
    }

    private static boolean isPlain(int state) {
        return (state & (KNOWN | DEAD | MATCHES | MAY_MATCH | TAKES_THE_REST)) == KNOWN;
    }

    private static void checkAt(int count, int due) {
        if (count == due) {
            Cancellation.check();
        }
    }

    private int start(boolean atNearEnd, boolean wordBehind) {
        int state = atNearEnd ? startAtNearEnd : wordBehind ? startAfterWord : startWithin;
        if (state != UNKNOWN) {
            return state;
        }
        all.forgetIfFull();
        state = stateOf(new State(steps().start(atNearEnd), atNearEnd, wordBehind));
        if (atNearEnd) {
            startAtNearEnd = state;
        } else if (wordBehind) {
            startAfterWord = state;
        } else {
            startWithin = state;
        }
        return state;
    }

    /** The state after the character at this place. Other states may be forgotten meanwhile. */
    private int next(int state, TextView text, int at) {
        int symbol = symbolAt(text, at);
        int row = state & -ROW;
        if (symbol < ROW && table[row + symbol] != UNKNOWN) {
            return table[row + symbol];
        }
        Cancellation.check();
        boolean inWord = all.alphabet().isInWords(symbol);
        BitSet reached = steps().after(
                        facing(states.get(row / ROW), inWord), all.alphabet().classesOf(symbol));
        boolean forgot = all.forgetIfFull();
        int next = stateOf(new State(reached, false, inWord));
        if (symbol < ROW && !forgot) {
            table[row + symbol] = next;
        }
        return next;
    }

    private int stateOf(State state) {
        Steps its = steps();
        return known.computeIfAbsent(state, _ -> {
            int row = states.size() * ROW;
            states.add(state);
            table = row < table.length ? table : Arrays.copyOf(table, Math.max(4 * ROW, 2 * row));
            all.charge(2L * ROW * Integer.BYTES + state.steps().size() / Byte.SIZE);
            return row
                    | KNOWN
                    | (state.steps().isEmpty() ? DEAD : 0)
                    | matching(state)
                    | (its.takesTheRest(state.steps()) ? TAKES_THE_REST : 0)
                    | (its.facing(state.steps(), state.atNearEnd(), true, state.wordBehind(), false)
                                    .get(Steps.MATCHED)
                            ? MATCHES_AT_FAR_END
                            : 0);
        });
    }

    private int matching(State state) {
        int cases = (facing(state, true).get(Steps.MATCHED) ? MATCHES_FACING_WORD : 0)
                | (facing(state, false).get(Steps.MATCHED) ? MATCHES_FACING_OTHER : 0);
        return cases == MAY_MATCH ? MATCHES : cases;
    }

    private BitSet facing(State state, boolean word) {
        return all.alphabet().tellsWords()
                ? steps().facing(state.steps(), state.atNearEnd(), false, state.wordBehind(), word)
                : state.steps();
    }

    private Steps steps() {
        if (steps == null) {
            steps = new Steps(pattern, backwards);
            all.enlist(this);
            all.charge(steps.retainedBytes());
        }
        return steps;
    }
}
