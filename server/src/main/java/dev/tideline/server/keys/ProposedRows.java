package dev.tideline.server.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.operators.Projection;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.sql.bind.ConflictAction;
import dev.tideline.storage.keys.RowAllowance;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one statement, or one part of a large one, would add to a table with keys.
 *
 * @param rows admitted already
 * @param earlierSegments those with the rows that its earlier parts wrote
 * @param areRepeats whether each row is a statement of its own, and so may update what an earlier one wrote
 */
public record ProposedRows(
        Batch rows, ConflictAction action, TableChecks checks, List<Long> earlierSegments, boolean areRepeats) {
    public static ProposedRows ofRepeats(Batch rows, ConflictAction action, TableChecks checks) {
        return new ProposedRows(rows, action, checks, List.of(), true);
    }

    /** What its client is told. */
    public record Result(long count, List<List<Object>> returned) {}

    /** The columns of the rows that are there which it reads. */
    IntStream oldColumns() {
        BitSet used = new BitSet();
        action.update().ifPresent(update -> {
            Expressions.addColumnsUsed(update.condition(), used);
            update.row().forEach(value -> Expressions.addColumnsUsed(value, used));
        });
        return used.get(0, rows.columns().size()).stream();
    }

    /** What each pair of an old row and a proposed one is updated to; null where the WHERE leaves the old one alone. */
    List<@Nullable List<Object>> updated(List<List<Object>> pairs, RowAllowance allowance) {
        ConflictAction.Update update = action.update().orElseThrow();
        int width = update.row().size();
        if (Expressions.isTrue(update.condition())
                && checks.conditions().isEmpty()
                && IntStream.range(0, width)
                        .allMatch(ordinal -> update.row().get(ordinal) instanceof Expression.Reference from
                                && from.column() % width == ordinal)) {
            // Each value has been admitted to its column already.
            List<@Nullable List<Object>> picked = new ArrayList<>(pairs.size());
            for (List<Object> pair : pairs) {
                List<Object> row = new ArrayList<>(width);
                update.row().forEach(from -> row.add(pair.get(((Expression.Reference) from).column())));
                picked.add(row);
            }
            return picked;
        }
        Batch both = Batch.ofRows(
                Collections.nCopies(2, types()).stream().flatMap(List::stream).toList(), pairs);
        int[] chosen = new int[both.size()];
        int count = Evaluator.of(update.condition()).select(both, chosen);
        List<@Nullable List<Object>> updated = new ArrayList<>(Collections.nCopies(pairs.size(), null));
        if (count > 0) {
            List<List<Object>> changed = new ArrayList<>(count);
            evaluate(update.row(), both.gather(chosen, count), some -> box(checks.admit(some), allowance, changed));
            for (int row = 0; row < count; row++) {
                updated.set(chosen[row], changed.get(row));
            }
        }
        return updated;
    }

    /** Given the rows that it has inserted, or updated others to. */
    Result resultOf(List<List<Object>> written, RowAllowance allowance) {
        if (action.returning().isEmpty() || written.isEmpty()) {
            return new Result(written.size(), List.of());
        }
        List<List<Object>> returned = new ArrayList<>(written.size());
        evaluate(action.returning(), Batch.ofRows(types(), written), some -> box(some, allowance, returned));
        return new Result(written.size(), returned);
    }

    List<List<Object>> boxed(RowAllowance allowance) {
        List<List<Object>> all = new ArrayList<>(rows.size());
        box(rows, allowance, all);
        return all;
    }

    /** Some of its rows, which come after those that it has written into these segments. */
    ProposedRows part(int from, int count, List<Long> segments) {
        return new ProposedRows(
                Batches.slice(rows, from, count),
                action,
                checks,
                Stream.concat(earlierSegments.stream(), segments.stream()).toList(),
                areRepeats);
    }

    private List<Type> types() {
        return checks.table().columns().stream().map(Column::type).toList();
    }

    /** Long values come a few rows at a time. */
    private static void evaluate(List<Expression> values, Batch rows, Consumer<Batch> out) {
        new Projection(values, Sink.of(out, () -> {})).accept(rows);
    }

    private static void box(Batch rows, RowAllowance allowance, List<List<Object>> into) {
        for (int row = 0; row < rows.size(); row++) {
            into.add(allowance.box(rows, row));
        }
    }
}
