package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.spill.SpillingTable;
import dev.tideline.plan.Plan;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Ends a round of a recursion: gives the derived rows that have not been found before, once each. Under USING KEY it
 * gives each key's best derived row, if that beats all that were found. The result does not depend on the order of
 * either input. Only the derived rows are kept, if they come first and fit.
 */
public final class NoveltyFilter {
    private final SpillingTable<FoundTable> candidates;
    private final Sink out;
    private boolean allDerived;
    private int openInputs = 2;

    public NoveltyFilter(Plan.Recursion recursion, MemoryBudget budget, Sink out) {
        Supplier<FoundTable> empty = () -> new FoundTable(recursion);
        FoundTable first = empty.get();
        this.candidates = new SpillingTable<>(first.keyColumns(), first, empty, budget);
        this.out = out;
    }

    public Sink derived() {
        return Sink.of(batch -> add(batch, FoundTable::addDerived), () -> {
            allDerived = true;
            finishInput();
        });
    }

    public Sink found() {
        return Sink.of(
                batch -> {
                    if (allDerived && !candidates.hasSpilled()) {
                        candidates.current().strikeOut(batch);
                    } else {
                        add(batch, FoundTable::addFound);
                    }
                },
                this::finishInput);
    }

    private void add(Batch batch, BiConsumer<FoundTable, Batch> how) {
        how.accept(candidates.current(), batch);
        candidates.spillIfFull();
    }

    private void finishInput() {
        if (--openInputs == 0) {
            candidates.drain(table -> table.forEachNew(out::accept));
            out.finish();
        }
    }
}
