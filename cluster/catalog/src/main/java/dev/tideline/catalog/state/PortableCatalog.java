package dev.tideline.catalog.state;

import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.objects.StoreAddress;
import java.util.List;
import java.util.function.UnaryOperator;
import org.pcollections.TreePMap;

/** A catalog as a backup holds it. It is a whole {@link Image}, so whatever catalogs come to hold is carried too. */
public final class PortableCatalog {
    /** Stands for each key and token of a location. */
    public static final String NO_SECRET = "not-in-the-backup";

    private PortableCatalog() {}

    /** Without temporary relations, the locations for backups, and the secrets of the others, of connections and of the directory. Sources are paused. */
    public static CatalogState of(CatalogState state) {
        CatalogDraft draft = new CatalogDraft(state, state.version(), state.clockMillis());
        draft.sources = state.sources().portable();
        CatalogState lasting = after(
                after(draft.state(), new Command.DropView(temporary(state, CatalogObject.Kind.VIEW), true, true)),
                new Command.DropTable(temporary(state, CatalogObject.Kind.TABLE), true, true));
        for (FileLocation location : state.directory().locations()) {
            lasting = after(
                    lasting,
                    new Command.ChangeObjects(
                            location.isForBackups()
                                    ? new ObjectChange.DropLocation(location.id())
                                    : new ObjectChange.SetLocationKeys(withoutSecrets(location))));
        }
        return state.users().directory().isEmpty()
                ? lasting
                : after(
                        lasting,
                        new Command.ChangeUsers(new Users.SetDirectory(
                                state.users().directory().map(CompanyDirectory::withoutSecret))));
    }

    /** Its image, in which each table holds what {@code content} gives for it. */
    public static List<byte[]> encode(CatalogState state, UnaryOperator<TableSnapshot> content) {
        return Image.encode(
                new History(state, Recent.empty(), TreePMap.empty(), Lineage.EMPTY, Timeline.EMPTY),
                tables(state).stream().map(content).toList());
    }

    public static CatalogState decode(List<byte[]> image) {
        return Image.decode(image).state();
    }

    /** In order of id. */
    public static List<TableSnapshot> tables(CatalogState state) {
        return state.tables.byId().values().stream().map(StoredTable::snapshot).toList();
    }

    static CatalogState after(CatalogState state, Command command) {
        CatalogState.Step step = state.apply(command, state.clockMillis());
        if (step.outcome() instanceof Outcome.Refused refused) {
            throw new Refusal(refused.state(), refused.message());
        }
        return step.state();
    }

    private static List<String> temporary(CatalogState state, CatalogObject.Kind kind) {
        return state.directory()
                .relations()
                .filter(relation -> relation.kind() == kind && relation.isTemporary())
                .map(CatalogObject::name)
                .toList();
    }

    private static FileLocation withoutSecrets(FileLocation location) {
        StoreAddress at = location.address();
        return new FileLocation(
                location.id(),
                location.name(),
                new StoreAddress(at.url(), at.endpoint(), at.region(), hidden(at.accessKey()), hidden(at.secretKey())),
                location.isForBackups(),
                location.catalog()
                        .map(rest -> new FileLocation.RestCatalog(rest.url(), rest.warehouse(), hidden(rest.token()))),
                location.isPlain());
    }

    private static String hidden(String secret) {
        return secret.isEmpty() ? secret : NO_SECRET;
    }
}
