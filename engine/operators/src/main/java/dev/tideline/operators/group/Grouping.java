package dev.tideline.operators.group;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Merges rows and partial states by key, and lets each group leave once: as soon as it is certain,
 * when the caller says that it is settled, or at the end.
 */
public final class Grouping {
    private static final byte OPEN = 0;
    /** Open, and already listed among the groups that the latest batch touched. */
    private static final byte TOUCHED = 1;
    /** Its key has left, but its final value may yet fail the query, as it would on one node. */
    private static final byte SENT_EARLY = 2;

    private static final byte CLOSED = 3;

    private final Sink out;
    private final Reservation memory;
    private final Evaluator condition;
    private final boolean streamsNewKeys;
    private final boolean streamsPassingKeys;
    private Groups groups;
    private byte[] states = Room.NO_BYTES;
    private int[] touched = Room.NO_INTS;

    /** Null unless groups are {@linkplain #releaseOnSight released on sight}. */
    private Evaluator settledOnSight;

    /** Every group before this one is closed. */
    private int firstUnclosed;

    /** @param atOnce whether the plan is certified as a DISTINCT or a Having whose condition stays true */
    public Grouping(Plan.Grouped plan, boolean atOnce, MemoryBudget budget, Sink out) {
        this.out = out;
        memory = new Reservation(budget);
        groups = Groups.factory(plan).get();
        condition = plan instanceof Plan.Having having ? Evaluator.of(having.condition()) : null;
        streamsNewKeys = atOnce && condition == null && plan.calls().isEmpty();
        streamsPassingKeys = atOnce && condition != null;
    }

    public void addRows(Batch rows) {
        added(groups.addRows(rows), rows.size());
    }

    /** Merges what a {@link PartialGrouping} of the same plan drained. */
    public void addPartials(Batch partials) {
        added(groups.addPartials(partials), partials.size());
    }

    /** Finalizes the groups that meet a condition, over their keys and values so far, which says that they are certain. */
    public void release(Expression settled) {
        Evaluator test = Evaluator.of(settled);
        // A value that is not looked at must not be finalized, since it may overflow for now.
        boolean onlyKeys = Expressions.readsOnly(settled, 0, groups.table().columns());
        closeGroups((chosen, count) ->
                keep(test, onlyKeys ? groups.keys(chosen, count) : groups.results(chosen, count), chosen));
    }

    /** From now on a group leaves as soon as its values meet this condition, after which no row may change them. */
    public void releaseOnSight(Expression settled) {
        settledOnSight = Evaluator.of(settled);
    }

    public void finish() {
        groups.ensureGroupWithoutKeys();
        states = Room.ensure(states, groups.size());
        closeGroups((_, count) -> count);
        end();
    }

    /**
     * Ends a Having whose condition stays true, on part of its input. An error only leaves its group undecided. The
     * keys given depend on the rows, and not on their order.
     */
    public void finishSoFar() {
        for (int from = 0; from < groups.size(); from += Batch.USUAL_ROWS) {
            int count = Math.min(Batch.USUAL_ROWS, groups.size() - from);
            sendPassing(IntStream.range(from, from + count).toArray(), count);
        }
        end();
    }

    /** Ends without giving the groups that are still open. */
    public void end() {
        groups = null;
        states = null;
        memory.resize(0);
        out.finish();
    }

    private void added(int[] groupOfRow, int count) {
        states = Room.ensure(states, groups.size());
        memory.resizeTable(groups.retainedBytes() + states.length);
        if (streamsNewKeys) {
            closeGroups((_, fresh) -> fresh);
        } else if (streamsPassingKeys) {
            int open = listOpen(groupOfRow, count);
            sendPassing(touched, open);
        } else if (settledOnSight != null) {
            int open = listOpen(groupOfRow, count);
            if (open > 0) {
                close(touched, keep(settledOnSight, groups.results(touched, open), touched));
            }
        }
    }

    /** Narrows {@code chosen}, which has a group for each of these rows, to those whose rows pass. */
    private static int keep(Evaluator test, Batch ofChosen, int[] chosen) {
        int[] rows = new int[ofChosen.size()];
        int kept = test.select(ofChosen, rows);
        for (int i = 0; i < kept; i++) {
            chosen[i] = chosen[rows[i]];
        }
        return kept;
    }

    private int listOpen(int[] groupOfRow, int count) {
        touched = Room.ensure(touched, count);
        int listed = 0;
        for (int row = 0; row < count; row++) {
            int group = groupOfRow[row];
            if (states[group] == OPEN) {
                states[group] = TOUCHED;
                touched[listed++] = group;
            }
        }
        for (int i = 0; i < listed; i++) {
            states[touched[i]] = OPEN;
        }
        return listed;
    }

    private void sendPassing(int[] chosen, int count) {
        if (count == 0) {
            return;
        }
        int passed;
        try {
            passed = keepPassing(chosen, count);
        } catch (SqlException _) {
            // Halve until the failing groups stand alone. They stay open, and are tried again when their values move.
            if (count > 1) {
                sendPassing(Arrays.copyOfRange(chosen, 0, count / 2), count / 2);
                sendPassing(Arrays.copyOfRange(chosen, count / 2, count), count - count / 2);
            }
            return;
        }
        mark(chosen, passed, SENT_EARLY);
        send(groups.keys(chosen, passed));
    }

    /** Narrows {@code chosen} to the groups that meet the condition and have not left yet. */
    private int keepPassing(int[] chosen, int count) {
        int[] rows = new int[count];
        int selected = condition.select(groups.results(chosen, count), rows);
        int kept = 0;
        for (int i = 0; i < selected; i++) {
            int group = chosen[rows[i]];
            if (states[group] != SENT_EARLY) {
                chosen[kept++] = group;
            }
        }
        return kept;
    }

    private interface Choice {
        /** Moves the groups to close to the front, and returns how many they are. */
        int narrow(int[] groups, int count);
    }

    private void closeGroups(Choice choice) {
        int size = groups.size();
        int[] chosen = new int[Math.min(Batch.USUAL_ROWS, size - firstUnclosed)];
        for (int group = firstUnclosed; group < size; ) {
            int count = 0;
            for (; group < size && count < chosen.length; group++) {
                if (states[group] != CLOSED) {
                    chosen[count++] = group;
                }
            }
            close(chosen, choice.narrow(chosen, count));
        }
        while (firstUnclosed < size && states[firstUnclosed] == CLOSED) {
            firstUnclosed++;
        }
    }

    private void close(int[] chosen, int count) {
        if (count == 0) {
            return;
        }
        if (condition == null) {
            send(groups.results(chosen, count));
        } else {
            int[] passing = Arrays.copyOf(chosen, count);
            send(groups.keys(passing, keepPassing(passing, count)));
        }
        mark(chosen, count, CLOSED);
    }

    private void mark(int[] chosen, int count, byte state) {
        for (int i = 0; i < count; i++) {
            states[chosen[i]] = state;
        }
    }

    private void send(Batch batch) {
        if (batch.size() > 0) {
            out.accept(batch);
        }
    }
}
