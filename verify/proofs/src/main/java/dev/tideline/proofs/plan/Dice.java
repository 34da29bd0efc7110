package dev.tideline.proofs.plan;

import java.util.List;
import java.util.Random;

/** Random choices. */
final class Dice {
    private Dice() {}

    @SafeVarargs
    static <T> T oneOf(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Up to so many of the items, perhaps with repeats. */
    static <T> List<T> someOf(Random random, List<T> items, int most) {
        return items.isEmpty()
                ? items
                : random.ints(random.nextInt(most + 1), 0, items.size())
                        .mapToObj(items::get)
                        .toList();
    }
}
