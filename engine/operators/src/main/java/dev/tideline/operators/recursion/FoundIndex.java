package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.plan.Plan;
import java.util.function.Consumer;

/**
 * The rows that a recursion has found in one shard, kept from round to round. It starts in the most compact form that
 * their types allow, and moves to a more general one when a value calls for it.
 */
public final class FoundIndex {
    private final Plan.Recursion recursion;
    private final long seed;
    private FoundSet rows;

    /** @param seed a random number, which decides only the order of the rows */
    public FoundIndex(Plan.Recursion recursion, long seed) {
        this.seed = seed;
        this.recursion = recursion;
        boolean allNumbers = recursion.types().stream().allMatch(type -> type.layout() == Type.Layout.LONG);
        this.rows = allNumbers && !recursion.keys().isEmpty()
                ? new FoundNumbers(recursion, true, seed)
                : new FoundTable(recursion);
    }

    /** Adding the same rows again in the same round changes nothing. */
    public void addDerived(Batch derived) {
        ableToHold(derived).addDerived(derived);
    }

    public void addFound(Batch found) {
        ableToHold(found).addFound(found);
    }

    /** From now on, all its rows count as found in earlier rounds. */
    public void startRound() {
        rows.startRound();
    }

    /** The derived rows that had not been found, once each. Under USING KEY, each key's best, if it beats those found. */
    public void forEachNew(Consumer<Batch> out) {
        rows.forEachNew(out);
    }

    public long retainedBytes() {
        return rows.retainedBytes();
    }

    private FoundSet ableToHold(Batch batch) {
        if (rows instanceof FoundNumbers numbers && !numbers.canHold(batch)) {
            boolean hasNulls = batch.columns().stream().anyMatch(FoundNumbers::hasNull);
            rows = hasNulls ? new FoundTable(recursion) : new FoundNumbers(recursion, false, ~seed);
            numbers.forEachOld(rows::addFound);
            numbers.forEachNew(rows::addDerived);
        }
        return rows;
    }
}
