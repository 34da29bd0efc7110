package dev.tideline.dataflow.worker;

import dev.tideline.columns.KeyRange;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.piles.KeyPiles;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.operators.scan.RuntimeFilter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** How far one {@link PartitionPass} has got with its {@link PassFilter}. Thread-safe. */
final class PassFiltering {
    /** A side with more than this part of the other's rows is likely to have most of its keys. */
    private static final int LEAST_ROWS_PER_KEY = 16;

    /** The keys themselves, and their filter at its sparsest. */
    private static final int BYTES_PER_KEY = 24;

    private final PassFilter sides;
    private final KeyRange range;
    private final long mostKeys;
    private final AtomicInteger unpiledSteps;
    private volatile RuntimeFilter filter;

    /** @param steps all of the pass's. Those of the side that makes the filter are moved to the front. */
    PassFiltering(PassFilter sides, Fragment fragment, KeyRange range, ArrayDeque<Task> steps) {
        this.sides = sides;
        this.range = range;
        List<Task> first = stepsOf(sides.first(), fragment, steps);
        List<Task> filtered = stepsOf(sides.filtered(), fragment, steps);
        long stored =
                filtered.stream().mapToLong(step -> morsels(step).storedRows()).sum();
        this.mostKeys = range.shareOf(stored) / LEAST_ROWS_PER_KEY;
        this.unpiledSteps = new AtomicInteger(first.size());
        steps.removeIf(step -> inputId(step, fragment) == sides.first());
        first.reversed().forEach(steps::addFirst);
    }

    Optional<RuntimeFilter> filterOf(PassInput input) {
        return input.node().id() == sides.filtered() ? Optional.ofNullable(filter) : Optional.empty();
    }

    /** Hears that a step has dealt all its rows into these piles. The last of the first side makes the filter. */
    void piled(PassInput input, KeyPiles piles, MemoryBudget scratch) {
        if (input.node().id() != sides.first() || unpiledSteps.decrementAndGet() > 0) {
            return;
        }
        long rows = piles.rowsIn(range);
        if (rows <= mostKeys && rows * BYTES_PER_KEY <= scratch.workingBytes() && !scratch.isTight()) {
            scratch.reserve(rows * BYTES_PER_KEY);
            try {
                filter = sides.from(piles.rows(range), Math.toIntExact(rows));
            } catch (SpillLostException _) {
                // The filter is only a saving. The split that needs those rows will have the pass made again.
            }
        }
    }

    private static List<Task> stepsOf(int input, Fragment fragment, ArrayDeque<Task> steps) {
        return steps.stream().filter(step -> inputId(step, fragment) == input).toList();
    }

    private static int inputId(Task step, Fragment fragment) {
        return fragment.passInputOf(morsels(step)).node().id();
    }

    private static SplitData.Scan morsels(Task step) {
        return (SplitData.Scan) step.work();
    }
}
