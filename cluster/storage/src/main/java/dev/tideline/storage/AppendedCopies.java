package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Revisions;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Copy;
import dev.tideline.catalog.state.TransactionStep.Delete;
import dev.tideline.catalog.state.Upload;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.ingest.StagedFiles;
import dev.tideline.storage.ingest.Staging;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps the segments that a transaction's steps append on three nodes, and has the steps name those nodes. For one thread at a time. */
final class AppendedCopies implements AutoCloseable {
    private final Catalog catalog;
    private final Staging staging;
    private final StagedFiles stagedFiles;
    private final List<TransactionStep> steps;
    /** Every table that has been given rows, by id. */
    private final Map<Long, Table> written = new HashMap<>();
    /** Null until a segment has been staged. */
    private StagedFiles.@Nullable Watch watch;

    /** @param steps the transaction's own list, in which it replaces those whose copies have moved */
    AppendedCopies(Catalog catalog, Staging staging, StagedFiles stagedFiles, List<TransactionStep> steps) {
        this.catalog = catalog;
        this.staging = staging;
        this.stagedFiles = stagedFiles;
        this.steps = steps;
    }

    void add(Table table, List<Segment> segments) {
        written.put(table.id(), table);
        if (!segments.isEmpty()) {
            watch = watch == null ? stagedFiles.watch(staging) : watch;
            watch.add(table, segments);
        }
    }

    Set<Long> tables() {
        return written.keySet();
    }

    void forget(List<TransactionStep> undone) {
        for (TransactionStep step : undone) {
            if (watch != null && step instanceof Append append) {
                watch.forget(append.segments());
            }
        }
    }

    /** Returns whether any step has changed. */
    boolean followRepairs() {
        if (watch == null || !watch.takeNews()) {
            return false;
        }
        replaceSegments(watch::latest);
        return true;
    }

    /**
     * Asks the holders for all that was not just shipped, and for that too if any node's word has been withdrawn.
     *
     * @return the version as of which all have been asked again, or zero
     */
    long vouch(Set<Long> justShipped) {
        CatalogState seen = catalog.local();
        Upload upload = seen.uploads().get(staging.upload());
        if (upload == null || upload.withdrawals().isEmpty()) {
            restoreLostCopies(justShipped, _ -> true);
        } else if (Revisions.allHave(seen, Vouching.REVISION)) {
            // A drain may have gone on without this write.
            restoreLostCopies(
                    Set.of(),
                    node -> !upload.withdrawals().containsKey(node)
                            || seen.members().get(node).isActive());
            return seen.version();
        } else {
            // Until every node is upgraded, a commit cannot say that it has asked again.
            restoreLostCopies(Set.of(), node -> !upload.withdrawals().containsKey(node));
        }
        return 0;
    }

    @Override
    public void close() {
        written.clear();
        if (watch != null) {
            watch.close();
            watch = null;
        }
    }

    /** A transaction can be open for hours, and {@link StagedFiles} may not have caught up with the latest loss. */
    private void restoreLostCopies(Set<Long> justShipped, IntPredicate counts) {
        List<Segment> older = new ArrayList<>();
        Map<Long, Table> owners = new HashMap<>();
        for (TransactionStep step : steps) {
            Table table = switch (step) {
                case Append append -> written.get(append.table());
                case Delete delete -> written.get(delete.table());
                case TransactionStep.Define _,
                        TransactionStep.Expect _,
                        TransactionStep.Advance _,
                        TransactionStep.CountAudited _ -> null;
            };
            step.segments().stream()
                    .filter(segment -> !justShipped.contains(segment.id()))
                    .forEach(segment -> {
                        older.add(segment);
                        owners.put(segment.id(), table);
                    });
        }
        Map<Long, Segment> restored = staging.restore(older, owners::get, counts);
        replaceSegments(segment -> restored.getOrDefault(segment.id(), segment));
    }

    private void replaceSegments(UnaryOperator<Segment> successor) {
        steps.replaceAll(step -> switch (step) {
            case Append append ->
                new Append(
                        append.table(),
                        append.segments().stream().map(successor).toList());
            case Delete delete ->
                new Delete(
                        delete.table(),
                        delete.rows(),
                        delete.copies().stream()
                                .map(copy -> new Copy(copy.original(), successor.apply(copy.segment())))
                                .toList());
            case TransactionStep.Define _,
                    TransactionStep.Expect _,
                    TransactionStep.Advance _,
                    TransactionStep.CountAudited _ -> step;
        });
    }
}
