package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.gateway.Lookup;
import dev.tideline.operators.recursion.Fixpoint;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Closes a recursion. The gateway keeps the rows found, and joins them to few edges itself, while those
 * are still arriving; to many it sends them (see {@link LookupJoin}). It is over when nothing is left to
 * expand and the ledgers say that the seed, every other input and every lookup are complete.
 */
final class Recursions {
    /** Lookups are cheaper in bulk, so this many batches may come round before any is sent. */
    private static final int MOST_TURNS_BEFORE_LOOKUP = 256;

    private final class Loop {
        final int id;
        final List<Lookup> lookups = new ArrayList<>();
        Fixpoint fixpoint;
        Sink out;
        boolean stopped;
        int openInputs;
        boolean scheduled;
        boolean finished;

        Loop(int id) {
            this.id = id;
        }

        /** The same rows, each batch of which may give the loop more to do. */
        Feed watch(Feed input) {
            openInputs++;
            return input.through(sink -> Sink.of(
                    batch -> {
                        sink.accept(batch);
                        schedule();
                    },
                    () -> {
                        sink.finish();
                        openInputs--;
                        schedule();
                    }));
        }

        void stop() {
            stopped = true;
            schedule();
        }

        private void schedule() {
            if (!scheduled) {
                scheduled = true;
                layout.query.later(this::advance);
            }
        }

        private void advance() {
            scheduled = false;
            if (finished) {
                return;
            }
            boolean advanced = !stopped && fixpoint.advance();
            for (int turn = 1; advanced && !lookups.isEmpty() && turn < MOST_TURNS_BEFORE_LOOKUP; turn++) {
                advanced = !stopped && fixpoint.advance();
            }
            lookups.forEach(stopped ? Lookup::stop : Lookup::launchIfDue);
            if (advanced) {
                schedule();
            } else if (openInputs == 0 && lookups.stream().allMatch(Lookup::isSettled)) {
                finished = true;
                if (stopped) {
                    out.finish();
                } else {
                    fixpoint.finish();
                }
            }
        }
    }

    private final Layout layout;
    private final Map<Certificate, Loop> loops = new IdentityHashMap<>();

    /** The recursion whose step is being placed, if any. */
    private Loop current;

    Recursions(Layout layout) {
        this.layout = layout;
    }

    Feed place(Certificate step, boolean early) {
        Plan.Recursion recursion = (Plan.Recursion) step.plan();
        Loop loop = new Loop(recursion.id());
        loops.put(step, loop);
        Feed seed = loop.watch(layout.gather(step.inputs().getFirst(), early));
        Feed derived = within(loop, () -> layout.gather(step.inputs().getLast(), early));
        return sink -> {
            loop.out = sink;
            loop.fixpoint = new Fixpoint(recursion, layout.query.budget(), sink);
            seed.into(loop.fixpoint.seed());
            derived.into(loop.fixpoint.derived());
        };
    }

    /** If a step that has been placed just passes on a recursion's rows: how to say that no more are needed. */
    Runnable stopper(Certificate step) {
        if (step.plan() instanceof Plan.Filter || step.plan() instanceof Plan.Project) {
            return stopper(Layout.input(step));
        }
        Loop loop = loops.get(step);
        return loop == null ? () -> {} : loop::stop;
    }

    Feed found(Plan.WorkTable found) {
        Loop loop = current;
        if (loop == null || loop.id != found.id()) {
            throw SqlException.notSupported("Mutual recursion");
        }
        return sink -> loop.fixpoint.feed(sink);
    }

    boolean readsFound(Plan plan) {
        return current != null
                && (plan instanceof Plan.WorkTable found && found.id() == current.id
                        || plan.inputs().stream().anyMatch(this::readsFound));
    }

    /** Whether this is a part of the step that does not depend on what the recursion finds. */
    boolean isFixedInput(Plan plan) {
        return current != null && !readsFound(plan);
    }

    Placed placeFixedInput(Certificate step, boolean early) {
        return Placed.onGateway(current.watch(within(null, () -> layout.gather(step, early))));
    }

    /** Empty unless this is a join in the step whose edges are too many to gather. */
    Optional<Feed> placeLookup(Certificate step, boolean early) {
        Loop loop = current;
        return loop == null
                ? Optional.empty()
                : LookupJoin.match(layout, step).map(join -> join.place(early, loop.lookups::add, loop::schedule));
    }

    private Feed within(Loop loop, Supplier<Feed> placing) {
        Loop outer = current;
        current = loop;
        Feed feed = placing.get();
        current = outer;
        return feed;
    }
}
