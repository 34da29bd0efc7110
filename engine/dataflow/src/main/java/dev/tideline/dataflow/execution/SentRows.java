package dev.tideline.dataflow.execution;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The rows that a query has let go, over all its runs. None is ever taken back, and every one is in the answer, so a
 * run that starts over need only leave them out. Sorted rows are just counted; others must be remembered.
 */
public final class SentRows {
    /** Null once they have been forgotten. */
    private List<Batch> batches = new ArrayList<>();

    private long bytes;
    private long count;
    private long digest;
    private ResumePoint.Kind kind;
    private boolean inDoubt;

    /** Notes the rows, and passes them on. If either throws, nobody can say which of them have been sent. */
    void send(Batch rows, ResumePoint.Kind from, Sink out) {
        inDoubt = true;
        kind = from;
        count += rows.size();
        if (from == ResumePoint.Kind.IN_ORDER) {
            digest += digest(rows);
        } else if (batches != null) {
            batches.add(rows);
            bytes += Batches.bytes(rows);
        }
        out.accept(rows);
        inDoubt = false;
    }

    /** Whether exactly the rows that have been sent can be left out of another run that gives the same rows. */
    boolean canBeLeftOut() {
        return !inDoubt && (kind == ResumePoint.Kind.IN_ORDER || areRemembered());
    }

    /** Where they were noted. Empty if there are none. */
    Optional<ResumePoint.Kind> kind() {
        return count == 0 ? Optional.empty() : Optional.of(kind);
    }

    long count() {
        return count;
    }

    long bytes() {
        return bytes;
    }

    boolean areRemembered() {
        return batches != null;
    }

    void forget() {
        batches = null;
    }

    /** Gives the rows again, in their order. */
    void replay(Sink out) {
        List.copyOf(batches).forEach(out::accept);
    }

    /** Passes on all but one copy of each row that has been sent. Those are few, and spilling them would hold up the rest. */
    Sink subtract(MemoryBudget budget, Sink out) {
        return count == 0 ? out : new WithoutSentRows(batches, budget, out);
    }

    /** Passes on all but the first rows. A digest confirms that those are the ones that have been sent. */
    Sink skipInOrder(Sink out) {
        return count == 0
                ? out
                : new Sink() {
                    private long toSkip = count;
                    private long unmatched = digest;

                    @Override
                    public void accept(Batch sorted) {
                        int skipped = (int) Math.min(toSkip, sorted.size());
                        if (skipped > 0) {
                            unmatched -= digest(Batches.slice(sorted, 0, skipped));
                            toSkip -= skipped;
                        }
                        if (toSkip == 0 && unmatched != 0) {
                            throw cannotResume();
                        }
                        if (skipped < sorted.size()) {
                            out.accept(Batches.slice(sorted, skipped, sorted.size() - skipped));
                        }
                    }

                    @Override
                    public void finish() {
                        if (toSkip > 0) {
                            throw cannotResume();
                        }
                        out.finish();
                    }
                };
    }

    static SqlException cannotResume() {
        return new SqlException(
                SqlState.UNREACHABLE,
                "This node's disk lost rows that the query had put there, and it could not start over without repeating "
                        + "rows, as happens with many unsorted rows or beneath a LIMIT with no ORDER BY. Run the query again, on another node if you can.");
    }

    private static long digest(Batch rows) {
        long sum = 0;
        for (long hash : RowHash.of(rows.columns(), rows.size())) {
            sum += hash;
        }
        return sum;
    }
}
