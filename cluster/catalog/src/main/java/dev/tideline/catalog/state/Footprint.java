package dev.tideline.catalog.state;

import static java.util.function.Predicate.not;

import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.columns.Column;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.List;
import java.util.Set;

/**
 * What things count for against the {@link Budget}: roughly the bytes that a node needs to hold them, and to write or
 * read a snapshot of them. The weights decide outcomes in the log, so they are part of its format, and never change.
 */
public final class Footprint {
    /** A table, view, aggregate or user, or a step of a transaction. A user's name and password are within it. */
    private static final long OBJECT = 2048;

    private static final long COLUMN = 128;
    private static final long GRANT = 32;
    private static final long PARTITION = 8;
    private static final long PAGE = 192;
    private static final long INDEXED_SEGMENT = 12;
    /** Of one column in one page. */
    private static final long SUMMARY = 192;
    /** Sixteen bytes, and their copies on the way to a snapshot. */
    private static final long LOAD_ID = 64;
    /** Likewise, with sixteen more for its checksum. */
    private static final long SAVED_LOAD = 128;
    /** Sixteen bytes in a {@link LoadPack}, which a snapshot does not copy. */
    private static final long SMALL_SAVED_LOAD = 24;
    /** Text is copied several times on its way to and from a snapshot. */
    private static final long CHARACTER = 8;

    private Footprint() {}

    /** What a transaction holds for a step, and will put in the log. Segments are counted apart. */
    public static long of(TransactionStep step) {
        return step instanceof Define define ? of(define) : 0;
    }

    /** What the command defines or names. */
    static long of(Command command) {
        return switch (command) {
            case Command.CommitTransaction commit ->
                commit.steps().stream().mapToLong(Footprint::of).sum();
            case Command.Audited audited -> of(audited.command());
            case Command.UnderLocks locked -> of(locked.command());
            case Command.CreateTable create -> table(create.name(), create.columns(), create.partitions());
            case Command.CreateView create -> of(create.view());
            case Command.CreateAggregate(String name, byte[] definition) -> aggregate(name, definition);
            case Command.DropTable drop -> OBJECT + texts(drop.names());
            case Command.DeclareScale declare -> OBJECT + text(declare.table()) + text(declare.column());
            case Command.DropView drop -> OBJECT + texts(drop.names());
            case Command.DropAggregate drop -> OBJECT + text(drop.name());
            case Command.ChangeUsers(Users.NoteTables more) -> OBJECT + texts(more.tables());
            case Command.ChangeUsers(Users.Drop drop) -> OBJECT + texts(drop.names());
            case Command.ChangeUsers(Users.Grant grant) ->
                OBJECT + texts(grant.names()) + CHARACTER * grant.roles().size();
            case Command.ChangeUsers(Users.Create create) ->
                OBJECT + CHARACTER * create.roles().size();
            case Command.ChangeUsers(Users.Join join) -> OBJECT + texts(join.names()) + texts(join.groups());
            case Command.ChangeUsers(Users.SetDefault _),
                    Command.ChangeUsers(Users.SetDirectory _),
                    Command.ChangeUsers(Users.Link _) -> OBJECT + CHARACTER * Entry.COMMANDS.encode(command).length;
            case Command.ChangeObjects _, Command.ChangeSources _ ->
                OBJECT + CHARACTER * Entry.COMMANDS.encode(command).length;
            default -> OBJECT;
        };
    }

    static long unpackedSegments(Command command) {
        return command instanceof Command.CommitTransaction commit
                ? commit.steps().stream()
                        .flatMap(step -> step.segments().stream())
                        .mapToLong(segment -> PAGE + segment.statisticsBytes())
                        .sum()
                : 0;
    }

    static long of(Table table) {
        return table(table.name(), table.columns(), table.partitions())
                + table.indexes().stream()
                        .mapToLong(index -> OBJECT + text(index.name()))
                        .sum()
                + table.alterations().stream()
                        .mapToLong(change ->
                                change instanceof Alteration.Added added && added.value() instanceof String value
                                        ? text(value)
                                        : 0)
                        .sum();
    }

    static long definitions(CatalogState state) {
        return state.tables.definitionBytes()
                + state.views().values().stream().mapToLong(Footprint::of).sum()
                + state.aggregates().entrySet().stream()
                        .mapToLong(saved -> aggregate(saved.getKey(), saved.getValue()))
                        .sum()
                + OBJECT * state.users().byName().size()
                + GRANT
                        * state.users().byName().values().stream()
                                .mapToLong(user -> user.groups().size())
                                .sum()
                + state.users().defaults().stream()
                        .mapToLong(setting -> texts(List.of(setting.name(), setting.value())))
                        .sum()
                + state.registry.enums().stream()
                        .mapToLong(stored -> OBJECT + texts(stored.type().labels()))
                        .sum()
                + OBJECT * state.registry.schemas().size()
                + state.registry.details().values().stream()
                        .mapToLong(Footprint::of)
                        .sum();
    }

    /** The part of {@link #definitions} that a drop can add to: hidden names, and an old table's grants, which were only implied. */
    static long leftByDrops(CatalogState state) {
        long bytes = texts(state.directory().droppedTables().stream()
                .map(KeptPast.DroppedTable::hiddenName)
                .toList());
        bytes += of(Details.UNOWNED)
                * state.registry.details().values().stream()
                        .filter(Details.UNOWNED::equals)
                        .count();
        for (StoredTable stored : state.tables.byId().values()) {
            Table table = stored.snapshot().table();
            for (Alteration alteration : table.alterations()) {
                if (alteration instanceof Alteration.Dropped dropped) {
                    bytes += text(table.column(dropped.column()).name());
                }
            }
        }
        return bytes;
    }

    private static long of(Details details) {
        return GRANT
                        * (details.grants().size()
                                + details.futureGrants().size()
                                + details.withheld().size())
                + texts(List.copyOf(details.comments().values()))
                + details.constraints().stream()
                        .mapToLong(constraint -> OBJECT
                                + text(constraint.name())
                                + (constraint instanceof Constraint.Check check ? texts(check.pieces()) : 0))
                        .sum()
                + texts(details.defaults().values().stream()
                        .map(Details.ColumnDefault::text)
                        .toList())
                + details.defaults().values().stream()
                        .mapToLong(value -> of(value.constants()))
                        .sum()
                + GRANT * details.guards().columnGrants().size()
                + details.guards().policies().stream()
                        .mapToLong(policy -> OBJECT
                                + text(policy.name())
                                + GRANT * policy.grantees().size()
                                + policy.conditions().mapToLong(Footprint::of).sum())
                        .sum();
    }

    private static long of(List<NameConstant> constants) {
        return constants.stream()
                .mapToLong(constant -> texts(List.of(constant.written(), constant.name())))
                .sum();
    }

    static long segmentLists(CatalogState state) {
        long bytes = 0;
        for (StoredTable stored : state.tables.byId().values()) {
            bytes += segmentList(stored.snapshot());
        }
        return bytes;
    }

    /** The tables, pages of segments, views and aggregates of one state that a later one no longer has. */
    public static long dropped(CatalogState earlier, CatalogState later) {
        long tables = earlier.tables == later.tables
                ? 0
                : earlier.tables.byId().values().stream()
                        .mapToLong(stored -> dropped(stored.snapshot(), later))
                        .sum();
        return tables + (earlier.views.lastLoss() == later.views.lastLoss() ? 0 : droppedTexts(earlier, later));
    }

    /** Loads replace pages, as merges and moves do. Whatever has not changed is the very same object. */
    private static long dropped(TableSnapshot before, CatalogState later) {
        TableSnapshot after = later.table(before.table().id()).orElse(null);
        if (after == null) {
            return of(before.table()) + segmentList(before);
        }
        long bytes = 0;
        for (int partition = 0; before != after && partition < before.table().partitions(); partition++) {
            bytes += PARTITION + droppedPages(before.pages(partition), after.pages(partition));
        }
        return bytes + droppedPages(before.pages(Segment.FRESH), after.pages(Segment.FRESH));
    }

    private static long droppedPages(List<SegmentPage> before, List<SegmentPage> after) {
        return before == after
                ? 0
                : before.stream()
                        .filter(not(Set.copyOf(after)::contains))
                        .mapToLong(page -> PAGE + SUMMARY * page.summaryCount() + page.encoded().length)
                        .sum();
    }

    private static long droppedTexts(CatalogState earlier, CatalogState later) {
        long views = earlier.views().values().stream()
                .filter(view -> view != later.views().get(view.name()))
                .mapToLong(Footprint::of)
                .sum();
        long aggregates = earlier.aggregates().entrySet().stream()
                .filter(saved -> saved.getValue() != later.aggregates().get(saved.getKey()))
                .mapToLong(saved -> aggregate(saved.getKey(), saved.getValue()))
                .sum();
        return views + aggregates;
    }

    private static long segmentList(TableSnapshot content) {
        return PAGE * content.pageCount()
                + INDEXED_SEGMENT * content.segmentCount()
                + SUMMARY * content.summaryCount()
                + content.pageBytes();
    }

    /** Those that are not yet packed are few. */
    static long loadIds(CatalogState state) {
        return LOAD_ID * LoadIds.IDS_PER_PACK * state.loads.packs().size()
                + SAVED_LOAD * state.savedLoads.packedItems()
                + SMALL_SAVED_LOAD * state.savedLoads.smallItems();
    }

    static long loadIds(CatalogState state, long user) {
        return LOAD_ID * state.loads.packedKeysOf(user)
                + SAVED_LOAD * state.savedLoads.packedItemsOf(user)
                + SMALL_SAVED_LOAD * state.savedLoads.smallItemsOf(user);
    }

    /** A new view's premises repeat the views that it names, as often as it is made. What is dropped is repeated once. */
    private static long of(Define step) {
        return of(step.command())
                + (step.command() instanceof Command.CreateView
                        ? step.premises().stream().mapToLong(Footprint::of).sum()
                        : 0);
    }

    private static long of(Premise premise) {
        return switch (premise) {
            case Premise.SameView same -> same.view().map(Footprint::of).orElse(0L);
            case Premise.SameAggregate(String name, byte[] definition) -> aggregate(name, definition);
            case Premise.SameTable _,
                    Premise.NoNewRows _,
                    Premise.SameRows _,
                    Premise.SameNames _,
                    Premise.KeysChecked _,
                    Premise.HoldsLock _,
                    Premise.NoLockedWrite _,
                    Premise.SameMeaning _,
                    Premise.SameDefinition _,
                    Premise.Granted _,
                    Premise.GrantedColumn _,
                    Premise.SamePolicies _,
                    Premise.Allowed _,
                    Premise.SameUser _ -> 0;
        };
    }

    private static long of(StoredView view) {
        return OBJECT
                + text(view.name())
                + text(view.query())
                + columns(view.columns())
                + texts(view.relations())
                + of(view.constants())
                + texts(view.aggregates())
                + view.function().stream()
                        .flatMap(head -> head.parameters().stream())
                        .mapToLong(parameter -> text(parameter.name())
                                + text(parameter.otherwise().orElse("")))
                        .sum()
                + view.sources().stream()
                        .mapToLong(source -> texts(source.columns().stream()
                                .map(ViewSource.SourceColumn::name)
                                .toList()))
                        .sum();
    }

    private static long table(String name, List<Column> columns, int partitions) {
        return OBJECT + text(name) + columns(columns) + PARTITION * partitions;
    }

    private static long aggregate(String name, byte[] definition) {
        return OBJECT + text(name) + CHARACTER * definition.length;
    }

    private static long columns(List<Column> columns) {
        return columns.stream()
                .mapToLong(column -> COLUMN
                        + text(column.name())
                        + columns(column.type().fields())
                        + column.type()
                                .element()
                                .enumLabels()
                                .map(own -> texts(own.labels()))
                                .orElse(0L))
                .sum();
    }

    private static long texts(List<String> names) {
        return names.stream().mapToLong(name -> COLUMN + text(name)).sum();
    }

    private static long text(String text) {
        return CHARACTER * text.length();
    }
}
