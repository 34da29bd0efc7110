package dev.tideline.server.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.server.session.Client;
import dev.tideline.sql.bind.ConflictAction;
import dev.tideline.storage.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One INSERT or COPY into a table with keys. If it is large, it is taken a part at a time. */
public final class KeyedInsert {
    private final KeyedWrites keys;
    private final TableChecks checks;
    private final ConflictAction action;
    private final Supplier<Write> write;
    private final Consumer<Batch> returned;
    private final List<Batch> gathered = new ArrayList<>();
    private final List<Long> earlierSegments = new ArrayList<>();
    private WaitingInserts.@Nullable Entry last;
    private boolean isLarge;
    private long gatheredRows;
    private long gatheredBytes;
    private long count;

    /** The consumer takes the rows of the action's RETURNING. */
    public KeyedInsert(
            KeyedWrites keys,
            TableChecks checks,
            ConflictAction action,
            Supplier<Write> write,
            Consumer<Batch> returned) {
        this.keys = keys;
        this.checks = checks;
        this.action = action;
        this.write = write;
        this.returned = returned;
    }

    /** Throws {@link BadRowException} for a row that its table does not allow. */
    public void add(Batch rows) {
        gathered.add(Batches.trimmed(Batches.copy(checks.admit(rows))));
        gatheredRows += rows.size();
        gatheredBytes += Batches.writtenOutBytes(gathered.getLast());
        if (gatheredRows >= WaitingInserts.MOST_ROWS || gatheredBytes >= WaitingInserts.MOST_BYTES) {
            writeGathered();
        }
    }

    /** Call after the last rows, and before any commit. */
    public void finish(BooleanSupplier commitsNext, Client client) {
        if (isLarge) {
            writeGathered();
        } else if (gatheredRows > 0) {
            WaitingInserts.Entry entry = propose();
            last = entry;
            if (!action.tellsOfRows() || commitsNext.getAsBoolean()) {
                return;
            }
            if (gatheredRows == 1
                    && action.returning().isEmpty()
                    && client.takesCountLater(() -> entry.tell().count())) {
                // So the keys of a driver's whole batch are looked up together.
                last = null;
                count = 1;
            } else {
                keys.check();
            }
        }
    }

    /** How many rows it has inserted or updated. It also hands over the rest of its RETURNING. Call it once, at the end. */
    public long tell() {
        if (last != null) {
            take(last.tell());
        }
        return count;
    }

    /** A large plain insert is checked afterwards, by a query. */
    private void writeGathered() {
        if (!isLarge) {
            keys.flush();
            isLarge = true;
        }
        if (action.equals(ConflictAction.FAIL)) {
            keys.noteManyRows(checks.table());
            gathered.forEach(write.get()::add);
            count += gatheredRows;
        } else if (gatheredRows > 0) {
            WaitingInserts.Entry part = propose();
            earlierSegments.addAll(keys.flushIntoSegments(checks.table()));
            earlierSegments.addAll(part.segments());
            take(part.tell());
        }
        gathered.clear();
        gatheredRows = 0;
        gatheredBytes = 0;
    }

    private WaitingInserts.Entry propose() {
        Batch rows = gathered.size() == 1 ? gathered.getFirst() : Batches.concatenate(gathered);
        WaitingInserts.Entry entry =
                keys.propose(new ProposedRows(rows, action, checks, List.copyOf(earlierSegments), false));
        entry.returnPartsTo(this::handOver);
        return entry;
    }

    private void take(ProposedRows.Result result) {
        count += result.count();
        handOver(result.returned());
    }

    private void handOver(List<List<Object>> rows) {
        if (!rows.isEmpty()) {
            returned.accept(
                    Batch.ofRows(action.returned().stream().map(Column::type).toList(), rows));
        }
    }
}
