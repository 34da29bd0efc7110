package dev.tideline.operators.state;

import java.util.function.IntConsumer;

/** The calling thread, and any others that have nothing better to do. */
public interface Crew {
    Crew ALONE = (count, chore) -> {
        for (int number = 0; number < count; number++) {
            chore.accept(number);
        }
    };

    /** Runs a chore for each number below the count, in any order or at once. It returns, or throws, when none is running. */
    void runAll(int count, IntConsumer chore);
}
