package dev.tideline.catalog.state;

import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import java.util.List;
import java.util.Objects;

/** The rules for committing a transaction, at most once under its load id. */
record CommitRules(CatalogDraft draft, DefinitionRules definitions, UploadRules uploading) {
    Outcome commit(Command.CommitTransaction commit) {
        Vouching.check(commit, draft.uploads);
        if (commit.upload() != 0) {
            uploading.end(commit.upload());
        }
        uploading.checkSegments(
                commit.upload(),
                commit.steps().stream()
                        .flatMap(step -> step.segments().stream())
                        .toList());
        LockRules.check(commit.steps(), draft);
        CatalogState before = draft.state();
        KeyRules keys = new KeyRules(commit.steps(), before);
        for (TransactionStep step : commit.steps()) {
            keys.check(step, draft.tables);
            take(step);
        }
        commit.steps().forEach(this::noteRemoval);
        LockRules.finish(commit.steps(), draft);
        commit.claim().ifPresent(claim -> new LoadIdRules(claim).take(draft));
        new EarlierLoads(draft).keep(commit, before);
        return draft.saved(0);
    }

    private void noteRemoval(TransactionStep step) {
        if (step instanceof TransactionStep.Delete delete && !delete.rows().isEmpty()) {
            StoredTable stored = draft.tables.byId().get(delete.table());
            draft.tables = stored == null ? draft.tables : draft.tables.with(stored.afterRemoval());
        }
    }

    boolean isRepeat(Command.CommitTransaction commit) {
        return commit.claim().isPresent()
                ? new LoadIdRules(commit.claim().get()).isRepeat(draft.state())
                : new EarlierLoads(draft).isRepeat(commit);
    }

    void take(TransactionStep step) {
        switch (step) {
            case Append(long table, List<Segment> segments, boolean areCopies) -> {
                requireWritable(table);
                append(table, segments, areCopies);
            }
            case TransactionStep.Expect(Premise premise) -> requireStillTrue(premise);
            case TransactionStep.Advance advance -> new SourceRules(draft).advance(advance);
            case TransactionStep.CountAudited batch -> draft.audited = draft.audited.after(batch);
            case TransactionStep.Delete delete -> {
                requireWritable(delete.table());
                new DeleteRules(draft).apply(delete);
            }
            case Define define -> {
                define.premises().forEach(this::requireStillTrue);
                Rights ofTransaction = draft.rights;
                draft.rights = define.asker().orElse(ofTransaction);
                definitions.define(define.command(), define.id());
                draft.rights = ofTransaction;
            }
        }
    }

    Outcome repeat(long upload) {
        uploading.useUp(upload);
        return new Outcome.Saved(draft.version, 0, true);
    }

    Outcome load(long upload, long table, List<Segment> segments, String loadId) {
        uploading.end(upload, table, segments);
        append(table, segments, false);
        new EarlierLoads(draft).remember(loadId);
        return draft.saved(table);
    }

    private void append(long table, List<Segment> segments, boolean areCopies) {
        draft.tables = draft.tables.append(table, segments);
        if (!segments.isEmpty()) {
            long arrivals = Objects.requireNonNull(draft.tables.byId().get(table))
                    .snapshot()
                    .arrivals();
            draft.insertions.add(new Insertion(table, arrivals, segments.size(), areCopies ? List.of() : segments));
        }
    }

    void requireStillTrue(Premise premise) {
        if (!draft.heldForMembers.contains(premise) && !premise.holdsIn(draft.state())) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "\"" + premise.name() + "\" has changed");
        }
    }

    /** Only upkeep may change a table that is kept for UNDROP. */
    private void requireWritable(long table) {
        UploadRules.requireTable(
                draft.tables.byId().containsKey(table) && !draft.directory().isDropped(table));
    }
}
