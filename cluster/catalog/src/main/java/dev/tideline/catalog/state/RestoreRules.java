package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;

/** When a catalog may take a backup's content, and what it keeps of its own. */
final class RestoreRules {
    private RestoreRules() {}

    /** The backup's catalog, with this one's locations. One of the same name gives the backup's its keys. */
    static CatalogState content(Command.Restore restore, CatalogState here) {
        if (!isNew(here)) {
            throw new Refusal(
                    SqlState.WRONG_STATE,
                    "A backup can be restored only into a new cluster, which has no users, schemas or connections, and has never had a table.");
        }
        Upload upload = here.uploads().get(restore.upload());
        if (upload == null
                || !Vouching.withdrawnSince(upload, restore.vouchedAt()).isEmpty()) {
            throw new Refusal(
                    SqlState.UNREACHABLE, "A node restarted or failed during the restore. Nothing was saved.");
        }
        CatalogState content = PortableCatalog.decode(restore.image());
        for (FileLocation own : here.directory().locations()) {
            ObjectChange change = content.directory().locations().stream()
                    .filter(old -> old.name().equals(own.name())
                            && old.address().url().equals(own.address().url())
                            && !own.isForBackups())
                    .findAny()
                    .<ObjectChange>map(old -> new ObjectChange.SetLocationKeys(new FileLocation(
                            old.id(), own.name(), own.address(), false, own.catalog(), old.isPlain() || own.isPlain())))
                    .orElseGet(() -> new ObjectChange.CreateLocation(own));
            content = PortableCatalog.after(content, new Command.ChangeObjects(change));
        }
        return content;
    }

    /** Nodes remember things by a table's id, so even one that was dropped could be taken for one of the backup's. */
    private static boolean isNew(CatalogState state) {
        return state.directory().relations().findAny().isEmpty()
                && state.views.lastLoss() == 0
                && state.registry.schemas().isEmpty()
                && state.registry.enums().isEmpty()
                && state.aggregates().isEmpty()
                && state.sources().equals(Sources.NONE)
                && state.users().byName().isEmpty();
    }
}
