package dev.tideline.dataflow.worker;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.segment.QueryReads;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.ProcessorMeter;
import dev.tideline.dataflow.measure.JobTimeline;
import dev.tideline.dataflow.measure.JobTimeline.State;
import dev.tideline.dataflow.write.WriteBehind;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives a job's drivers turns on the cores, and parks them while they wait for rows, storage or memory. Thread-safe. */
record DriverTurns(
        TaskQueue tasks,
        Host host,
        Seniority seniority,
        QueryReads reads,
        ProcessorMeter processor,
        JobTimeline timeline,
        ReadAhead readAhead,
        FreshReads fresh,
        WriteBehind writeBehind) {
    void wake(Driver driver) {
        timeline.moved(State.IDLE, State.IN_LINE);
        seniority.computeFirst(() -> step(driver));
    }

    /** Runs tasks for one turn. Turns are equal in time, so a light query is not held to the pace of heavy ones. */
    private void resume(Driver driver, State from) {
        timeline.moved(from, State.IN_LINE);
        seniority.compute(() -> step(driver));
    }

    private void step(Driver driver) {
        if (tasks.isStopped()) {
            return;
        }
        long startedAt = host.nanos();
        try {
            processor.begin();
            timeline.moved(State.IN_LINE, State.ON_CORE);
            Task next;
            do {
                if (tasks.hasFragment()
                        && parks(
                                driver,
                                State.READING,
                                fresh.awaited(tasks.fragment().job(), tasks.peek()))) {
                    return;
                }
                CompletableFuture<?> read = tasks.awaitedRead();
                if (read != null) {
                    driver.grant().giveBack();
                    parks(driver, State.READING, read);
                    return;
                }
                if (parks(driver, State.STORING, writeBehind.awaited())) {
                    return;
                }
                boolean isLarge = isLarge(tasks.peek());
                if (!driver.grant().isGranted(isLarge, this::isYoungBesideBusyDisks)) {
                    if (isLarge) {
                        // The wait may be long. Finished splits should not share it, nor hold memory meanwhile.
                        driver.deliverDue(null);
                    }
                    timeline.moved(State.ON_CORE, State.SHORT_OF_MEMORY);
                    driver.grant().whenGranted(() -> resume(driver, State.SHORT_OF_MEMORY));
                    return;
                }
                try (MemoryBudget grant = driver.grant().take()) {
                    next = Cancellation.call(
                            Cancellation.redoable(host.stopping(Cancellation.when(tasks::isStopped))),
                            () -> reads.during(() -> runOne(driver, grant)));
                }
            } while (next != null && !tasks.isStopped() && (driver.isYoungLookup() || !host.isTurnOver(startedAt)));
            if (next != null || !tasks.retire(driver)) {
                resume(driver, State.ON_CORE);
            } else {
                timeline.moved(State.ON_CORE, State.IDLE);
            }
        } catch (RuntimeException | Error failure) {
            tasks.fail(failure);
        } finally {
            processor.end();
            seniority.used(host.nanos() - startedAt);
        }
    }

    private boolean isYoungBesideBusyDisks() {
        return tasks.ageNanos() < Durations.SECOND && tasks.diskLoad().waitNanos() > 0;
    }

    private boolean parks(Driver driver, State state, @Nullable CompletableFuture<?> awaited) {
        if (awaited != null) {
            timeline.moved(State.ON_CORE, state);
            var _ = awaited.thenRun(() -> resume(driver, state));
        }
        return awaited != null;
    }

    /** Returns the task that comes next. Delivering a draft copies it, and so is done under the grant too. */
    private Task runOne(Driver driver, MemoryBudget grant) {
        Task first = tasks.peek();
        if (first != null && fresh.awaited(tasks.fragment().job(), first) != null) {
            return first;
        }
        PartitionPass pass = tasks.awaitedPass();
        Task task = pass == null ? tasks.take() : null;
        if (pass != null) {
            advance(pass, driver, grant);
        } else if (task != null) {
            try (MemoryBudget scratch = grant.child()) {
                readAhead.attempt(task, () -> {
                    driver.run(task, scratch);
                    return task;
                });
            } finally {
                tasks.taskEnded();
            }
            tasks.release(task);
        }
        Task next = tasks.peek();
        // Finished splits should not wait while the next partition is read.
        driver.deliverDue(tasks.awaitedPass() == null ? next : null);
        return next;
    }

    private void advance(PartitionPass pass, Driver driver, MemoryBudget grant) {
        Task step = pass.takeStep(tasks.fragment(), tasks::withFreshRows);
        if (step != null) {
            try (MemoryBudget scratch = grant.child()) {
                driver.pile(step, pass, scratch);
            }
            readAhead.release(step);
        }
    }

    /** A query may always run one small task, so those never wait behind other queries' large ones. */
    private boolean isLarge(Task task) {
        return task != null
                && !tasks.isRollCall()
                && !task.isWarm()
                && task.work().weight() >= host.sizes().leastPortionRows()
                && tasks.fragment().keepsState();
    }
}
