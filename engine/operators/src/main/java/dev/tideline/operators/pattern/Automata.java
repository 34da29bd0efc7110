package dev.tideline.operators.pattern;

import java.util.ArrayList;
import java.util.List;

/** The automata of one pattern and its parts. When their tables grow too large together, all forget them. For one thread. */
final class Automata {
    private static final long MOST_BYTES = 2 << 20;

    private final Alphabet alphabet;
    private final List<Automaton> inUse = new ArrayList<>();
    private long bytes;

    Automata(Alphabet alphabet) {
        this.alphabet = alphabet;
    }

    /** It costs nothing until it is run. */
    Automaton forwards(Part part) {
        return new Automaton(part, false, this);
    }

    Automaton backwards(Part part) {
        return new Automaton(part, true, this);
    }

    Alphabet alphabet() {
        return alphabet;
    }

    /** Notes an automaton that has begun to take memory. */
    void enlist(Automaton automaton) {
        inUse.add(automaton);
    }

    void charge(long moreBytes) {
        bytes += moreBytes;
    }

    /** Returns whether it had to. */
    boolean forgetIfFull() {
        if (bytes <= MOST_BYTES) {
            return false;
        }
        inUse.forEach(Automaton::forget);
        inUse.clear();
        bytes = 0;
        return true;
    }
}
