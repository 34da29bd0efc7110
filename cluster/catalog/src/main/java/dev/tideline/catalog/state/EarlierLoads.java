package dev.tideline.catalog.state;

import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays what releases up to 0171020f logged under load ids, which tables then kept. A log holds refused commits too, so
 * each must come to the verdict that it had. Nothing may change here, nor in what only this uses: {@link Load},
 * {@link EarlierLoadRules}, {@link RemovalRules}, {@link LoadMarks} and {@link NameChanges}.
 */
record EarlierLoads(CatalogDraft draft) {
    boolean isRepeat(Command.CommitTransaction commit) {
        return (commit.load().isPresent()
                        && new EarlierLoadRules(commit.load().get(), commit.steps(), draft.state()).isRepeat())
                || isKnown(commit.loadId());
    }

    /** Call once the draft has taken the steps. */
    void keep(Command.CommitTransaction commit, CatalogState before) {
        commit.load().ifPresent(load -> checkRemovals(commit.steps(), new LoadMarks(load, before, draft)));
        remember(commit.loadId());
        commit.load().ifPresent(load -> keep(load, commit.steps()));
    }

    boolean isKnown(@Nullable String loadId) {
        if (loadId == null) {
            return false;
        }
        LoadScope scope = LoadScope.decode(loadId);
        int saved = scope.savedIn(draft.state()).size();
        if (saved > 0 && saved < scope.targets().size()) {
            throw new Refusal(SqlState.WRONG_STATE, LoadScope.partlySaved(scope.id()));
        }
        if (saved == 0 && scope.isOvertakenIn(draft.state())) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "another transaction took the same load id");
        }
        return saved > 0 || draft.loads.contains(loadId);
    }

    void remember(@Nullable String loadId) {
        if (loadId != null) {
            LoadScope scope = LoadScope.decode(loadId);
            draft.loads = scope.addTo(draft.loads, draft.tables, draft.clockMillis);
            if (!scope.targets().isEmpty()) {
                Budget.of(draft.members).checkShare(draft.state(), scope.user());
            }
        }
    }

    private static void checkRemovals(List<TransactionStep> steps, LoadMarks marks) {
        marks.load().removals().ifPresent(removals -> new RemovalRules(removals, steps, marks).checkAndMark());
    }

    /** A table that no statement can name keeps none. Before revision 8, one that was kept for UNDROP had the commit refused. */
    private boolean keepsIds(Table table) {
        return !RelationName.of(table.name()).holdsViewRows()
                && !(draft.directory().isDropped(table.id()) && Member.commonRevision(draft.members) >= 8);
    }

    private void keep(Load load, List<TransactionStep> steps) {
        for (TransactionStep step : steps) {
            StoredTable target =
                    step instanceof Append append && !append.segments().isEmpty()
                            ? draft.tables.byId().get(append.table())
                            : null;
            if (target != null
                    && draft.rights.heedsOwners()
                    && !load.rows().containsKey(target.table().name())
                    && !(load.isCurrent()
                            && RelationName.of(target.table().name()).isTemporary())
                    && keepsIds(target.table())) {
                throw new Refusal(
                        SqlState.CONCURRENT_CHANGE,
                        "a table was renamed to \"" + target.table().name() + "\"");
            }
        }
        new TreeMap<>(load.rows()).forEach((name, rows) -> {
            if (!draft.tables.ids().containsKey(name)) {
                throw new Refusal(SqlState.CONCURRENT_CHANGE, "\"" + name + "\" was renamed");
            }
            draft.savedLoads = draft.savedLoads.plus(
                    load.id(),
                    Objects.requireNonNull(draft.tables.ids().get(name)),
                    load.kept(rows),
                    load.user(),
                    draft.clockMillis,
                    Member.commonRevision(draft.members));
        });
        Budget.of(draft.members).checkShare(draft.state(), load.user());
    }
}
