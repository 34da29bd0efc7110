package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes over from a {@link StreamingJoin} that ran out of room, and gives no row that it gave. The rows that it kept
 * are joined afresh with all that follow. If any may have met already, each carries its history in one more column,
 * by which the repeats are dropped from the result.
 */
final class ResumedJoin {
    private static final long NEW = 0;
    private static final long KEPT = 1;

    /** Or padded already. Either way it must not be padded again. */
    private static final long KEPT_AND_MATCHED = 2;

    private static final List<Boolean> SIDES = List.of(true, false);

    private final Plan.Join join;
    private final JoinParts parts;
    private final MemoryBudget budget;
    private final Sink out;
    private final int leftWidth;
    private boolean hasHistory;
    private GraceJoin rest;

    /** Which rows without a match may leave. Null at the end, when all may. */
    private SettledRows padded;

    ResumedJoin(Plan.Join join, JoinParts parts, StreamingJoin begun, MemoryBudget budget, Sink out) {
        this.join = join;
        this.parts = parts;
        this.budget = budget;
        this.out = out;
        leftWidth = join.left().columns().size();
        boolean mayHaveMet =
                begun.sightings(true).anyRow() && begun.sightings(false).anyRow();
        hasHistory = join.kind().keepsRightColumns() && (mayHaveMet || !parts.equals(JoinParts.ALL));
        rest = empty();
        for (boolean isLeft : SIDES) {
            rest.sightings(isLeft).include(begun.sightings(isLeft));
            begun.export(isLeft, (rows, matched) -> addKept(isLeft, rows, matched));
        }
    }

    void add(boolean isLeft, Batch rows) {
        rest.add(isLeft, hasHistory ? with(rows, new long[rows.size()]) : rows);
    }

    /** Gives the rest of the rows, but does not finish their sink. */
    void finish() {
        rest.finish();
    }

    /** Gives the rows that are certain by now, and goes on. It reads all the rows again, and rewrites those that it still needs. */
    void catchUp(SettledRows settled) {
        switch (join.kind()) {
            case INNER, LEFT, FULL -> givePairs(settled);
            case SEMI -> giveMatched(settled);
            case ANTI, NOT_IN -> giveUnmatched(settled);
        }
    }

    private void givePairs(SettledRows settled) {
        if (!hasHistory) {
            hasHistory = true;
            GraceJoin plain = replaceRest();
            SIDES.forEach(isLeft -> plain.forEach(isLeft, rows -> add(isLeft, rows)));
            plain.discard();
        }
        GraceJoin soFar = replaceRest();
        for (boolean isLeft : SIDES) {
            // Even a row that has met all its partners is needed if those would otherwise pass for unmatched.
            boolean partnersArePadded = join.kind() == JoinKind.FULL || join.kind() == JoinKind.LEFT && !isLeft;
            if (partnersArePadded || !settled.haveMetAllPartners(isLeft)) {
                soFar.forEach(isLeft, rows -> rest.add(isLeft, aged(isLeft, rows, settled)));
            }
        }
        padded = settled;
        soFar.finish();
        padded = null;
    }

    private void giveMatched(SettledRows settled) {
        GraceJoin soFar = replaceRest();
        soFar.forEach(false, rows -> rest.add(false, rows));
        if (!settled.haveMetAllPartners(true)) {
            GraceJoin unmatched = new GraceJoin(
                    new Plan.Join(JoinKind.ANTI, join.left(), join.right(), join.keys(), join.residual()),
                    budget,
                    Sink.of(rows -> rest.add(true, rows), () -> {}));
            SIDES.forEach(isLeft -> soFar.forEach(isLeft, rows -> unmatched.add(isLeft, rows)));
            unmatched.finish();
        }
        soFar.finish();
    }

    private void giveUnmatched(SettledRows settled) {
        if (settled.areNone(true)) {
            return;
        }
        GraceJoin soFar = replaceRest();
        GraceJoin due = emptyAfter(soFar);
        soFar.forEach(false, rows -> {
            due.add(false, rows);
            rest.add(false, rows);
        });
        soFar.forEach(true, rows -> {
            boolean[] isDue = settled.among(true, rows);
            due.add(true, JoinOutput.where(rows, isDue, true));
            rest.add(true, JoinOutput.where(rows, isDue, false));
        });
        soFar.discard();
        due.finish();
    }

    /** Returns the old one. */
    private GraceJoin replaceRest() {
        GraceJoin old = rest;
        rest = emptyAfter(old);
        return old;
    }

    private GraceJoin emptyAfter(GraceJoin earlier) {
        GraceJoin next = empty();
        SIDES.forEach(isLeft -> next.sightings(isLeft).include(earlier.sightings(isLeft)));
        return next;
    }

    private GraceJoin empty() {
        return hasHistory
                ? new GraceJoin(withHistory(join), budget, Sink.of(this::emitUnseen, () -> {}))
                : new GraceJoin(join, budget, out);
    }

    /** The rows with the history that they will have once the join has caught up. */
    private static Batch aged(boolean isLeft, Batch rows, SettledRows settled) {
        List<Vector> columns = new ArrayList<>(rows.columns());
        long[] before = ((LongVector) columns.removeLast()).values();
        Batch plain = new Batch(rows.size(), columns);
        boolean[] isSettled = settled.among(isLeft, plain);
        long[] history = new long[rows.size()];
        for (int row = 0; row < history.length; row++) {
            history[row] = isSettled[row] || before[row] == KEPT_AND_MATCHED ? KEPT_AND_MATCHED : KEPT;
        }
        return with(plain, history);
    }

    private void addKept(boolean isLeft, Batch rows, boolean[] matched) {
        if (hasHistory) {
            long[] history = new long[rows.size()];
            for (int row = 0; row < history.length; row++) {
                history[row] = matched[row] ? KEPT_AND_MATCHED : KEPT;
            }
            rest.add(isLeft, with(rows, history));
        } else {
            // In a semi or anti join, one match settles a left row for good.
            rest.add(isLeft, JoinOutput.where(rows, matched, false));
        }
    }

    private void emitUnseen(Batch joined) {
        List<Vector> columns = new ArrayList<>(joined.columns());
        LongVector right = (LongVector) columns.removeLast();
        LongVector left = (LongVector) columns.remove(leftWidth);
        boolean[] unseen = new boolean[joined.size()];
        boolean[] leftsDue = due(true, new Batch(joined.size(), columns.subList(0, leftWidth)));
        boolean[] rightsDue = due(false, new Batch(joined.size(), columns.subList(leftWidth, columns.size())));
        for (int row = 0; row < unseen.length; row++) {
            if (right.isNull(row)) {
                unseen[row] =
                        parts.lefts() && left.values()[row] != KEPT_AND_MATCHED && (leftsDue == null || leftsDue[row]);
            } else if (left.isNull(row)) {
                unseen[row] = parts.rights()
                        && right.values()[row] != KEPT_AND_MATCHED
                        && (rightsDue == null || rightsDue[row]);
            } else {
                unseen[row] = parts.matches() && (left.values()[row] == NEW || right.values()[row] == NEW);
            }
        }
        Batch rows = JoinOutput.where(new Batch(joined.size(), columns), unseen, true);
        if (rows.size() > 0) {
            out.accept(rows);
        }
    }

    /** Null if all are. */
    private boolean[] due(boolean isLeft, Batch rows) {
        return padded == null ? null : padded.among(isLeft, rows);
    }

    private Plan.Join withHistory(Plan.Join join) {
        return new Plan.Join(
                join.kind(),
                withHistory(join.left().columns()),
                withHistory(join.right().columns()),
                join.keys(),
                join.residual() == null
                        ? null
                        : Expressions.remap(join.residual(), column -> column < leftWidth ? column : column + 1));
    }

    private static Plan withHistory(List<Column> input) {
        List<Column> columns = new ArrayList<>(input);
        columns.add(new Column("history", Type.BIGINT, false));
        return new Plan.RemoteSource(0, columns);
    }

    private static Batch with(Batch rows, long[] history) {
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.add(new LongVector(history, null, history.length));
        return new Batch(rows.size(), columns);
    }
}
