package dev.tideline.dataflow.shuffle;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.spill.Spill;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Page;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps runs in memory while there is room, and on disk beyond that or when the memory is revoked. Closing the budget
 * frees both. Thread-safe.
 */
final class RunStore {
    private static final Logger LOG = LoggerFactory.getLogger(RunStore.class);
    private static final long MOST_PAGE_BYTES = 256 << 10;
    private static final long LEAST_PAGE_BYTES = 1 << 10;
    private static final int EVICTION_STEPS = 4;

    private final MemoryBudget budget;
    private final long mostMemoryBytes;
    private final long mostPageBytes;
    private final Spill file;

    // Guarded by this.
    private final RevocableMemory memory;
    private final Set<Run> inMemory = new LinkedHashSet<>();

    RunStore(Host host, MemoryBudget budget, long mostMemoryBytes) {
        this.budget = budget;
        this.mostMemoryBytes = mostMemoryBytes;
        this.mostPageBytes = Math.clamp(host.sizes().memory().mostDraftBytes() / 16, LEAST_PAGE_BYTES, MOST_PAGE_BYTES);
        this.file = new Spill(budget);
        this.memory = budget.evictable(() -> host.read(this::evict));
    }

    /** May wait for the disk. Throws if there is room neither there nor in memory. */
    Run add(RowIndex.Indexed rows) {
        return add(new Run(rows, mostPageBytes));
    }

    private Run add(Run run) {
        budget.reserve(run.index().retainedBytes());
        if (!tryToKeep(run) && !tryToWrite(run)) {
            budget.reserveUnspilled(run.retainedBytes());
        }
        return run;
    }

    /** Likewise for rows that the caller is charged for. If they can only go to disk, that lasts until they are there. */
    Run add(RowIndex.Indexed rows, Runnable endCharge) {
        return add(() -> new Run(rows, mostPageBytes), endCharge);
    }

    /** Likewise for pages that are kept, or written, as they are. */
    Run add(HashIndex index, List<Page.Encoded> pages, Runnable endCharge) {
        return add(() -> new Run(index, pages), endCharge);
    }

    private Run add(Supplier<Run> making, Runnable endCharge) {
        if (mostMemoryBytes > 0) {
            endCharge.run();
            return add(making.get());
        }
        Run run = add(making.get());
        endCharge.run();
        return run;
    }

    /** Nobody will read this run. Its part of the file stays until the end. */
    synchronized void drop(Run run) {
        if (inMemory.remove(run)) {
            memory.resize(memory.bytes() - run.retainedBytes());
        }
    }

    private synchronized boolean tryToKeep(Run run) {
        long bytes = memory.bytes() + run.retainedBytes();
        return bytes <= mostMemoryBytes && memory.tryResize(bytes) && inMemory.add(run);
    }

    private boolean tryToWrite(Run run) {
        try {
            budget.reserve(run.moveTo(file));
            return true;
        } catch (IOException failure) {
            LOG.debug("Rows stay in memory, if they fit, since {}", failure.getMessage());
            return false;
        }
    }

    /** Frees a part, and is asked again if that was too little. Whoever adds a run meanwhile waits, as memory is short. */
    private synchronized void evict() {
        try {
            long bytes = memory.bytes();
            long keptBytes = bytes - bytes / EVICTION_STEPS;
            for (Iterator<Run> runs = inMemory.iterator(); runs.hasNext() && bytes >= keptBytes; ) {
                Run run = runs.next();
                if (run.isOnDisk() || tryToWrite(run)) {
                    runs.remove();
                    bytes -= run.retainedBytes();
                }
            }
            if (bytes < memory.bytes()) {
                memory.resize(bytes);
            }
        } catch (SqlException noRoom) {
            LOG.debug("Rows stay in memory, since {}", noRoom.getMessage());
        }
    }
}
