package dev.tideline.operators.state;

import java.util.HashMap;
import java.util.Map;

/**
 * How large a table became for the last slice or split. The next is usually much the same, so its arrays can start at that size
 * and need not grow. It bears only on speed. For one thread at a time.
 */
public final class SizeHint {
    /** Remembers nothing, so any threads may share it. */
    public static final SizeHint NONE = new SizeHint();

    // These bound what a wrong guess costs.
    private static final int MAX_ENTRIES = 1 << 16;
    private static final int MAX_BYTES = 2 << 20;

    private final Map<Integer, SizeHint> parts = new HashMap<>();
    private int last;

    /** The hint for one step of a fragment, or for one part of a table. */
    public SizeHint part(int number) {
        return this == NONE ? NONE : parts.computeIfAbsent(number, _ -> new SizeHint());
    }

    /** The same, but {@link #NONE} gives a new hint, for a step that can also go by its own past. */
    public SizeHint ownPart(int number) {
        return this == NONE ? new SizeHint() : part(number);
    }

    public void note(int size) {
        if (this != NONE) {
            last = size;
        }
    }

    public int entries() {
        return withSlack(MAX_ENTRIES);
    }

    public int bytes() {
        return withSlack(MAX_BYTES);
    }

    private int withSlack(int most) {
        return (int) Math.min(most, (long) last + last / 16);
    }
}
