package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expressions;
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
    private static final long KEPT_AND_MATCHED = 2;

    private final JoinParts parts;
    private final Sink out;
    private final int leftWidth;
    private final boolean hasHistory;
    private final GraceJoin rest;

    ResumedJoin(Plan.Join join, JoinParts parts, StreamingJoin begun, MemoryBudget budget, Sink out) {
        this.parts = parts;
        this.out = out;
        leftWidth = join.left().columns().size();
        boolean mayHaveMet =
                begun.sightings(true).anyRow() && begun.sightings(false).anyRow();
        hasHistory = join.kind().keepsRightColumns() && (mayHaveMet || !parts.equals(JoinParts.ALL));
        rest = hasHistory
                ? new GraceJoin(withHistory(join), budget, Sink.of(this::emitUnseen, () -> {}))
                : new GraceJoin(join, budget, out);
        for (boolean isLeft : List.of(true, false)) {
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
        for (int row = 0; row < unseen.length; row++) {
            if (right.isNull(row)) {
                unseen[row] = parts.lefts() && left.values()[row] != KEPT_AND_MATCHED;
            } else if (left.isNull(row)) {
                unseen[row] = parts.rights() && right.values()[row] != KEPT_AND_MATCHED;
            } else {
                unseen[row] = parts.matches() && (left.values()[row] == NEW || right.values()[row] == NEW);
            }
        }
        Batch rows = JoinOutput.where(new Batch(joined.size(), columns), unseen, true);
        if (rows.size() > 0) {
            out.accept(rows);
        }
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
