package dev.tideline.bench.tally;

import java.util.List;
import java.util.function.Consumer;

/** One query, written by hand: what it remembers of a table's rows, and how that answers it for any parameters. */
record OnePassTally<R>(String query, Consumer<R> remember, Answerer answerer) {
    interface Answerer {
        void answer(Parameters parameters, Output out);
    }

    record Parameters(List<String> texts) {
        int number() {
            return Integer.parseInt(texts.getFirst());
        }
    }

    interface Output {
        /** Each value's {@code toString} is its text in PostgreSQL. */
        void row(Object... values);
    }

    /** Threads take turns, so a tally needs no care for them. */
    synchronized void add(R rows) {
        remember.accept(rows);
    }
}
