package dev.tideline.plan.function;

import dev.tideline.columns.TextView;
import dev.tideline.columns.TextWriter;

/** One row of a function that works on the bytes of texts: its arguments, none of which is NULL, and room for its value. */
public interface TextCall {
    TextView text(int argument);

    long integer(int argument);

    /** Where a value that is a text is written. It starts empty. */
    TextWriter out();

    /** Gives a value that is held in a long. */
    void give(long value);

    void giveNull();
}
