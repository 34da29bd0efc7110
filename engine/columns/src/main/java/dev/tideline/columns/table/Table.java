package dev.tideline.columns.table;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Since;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table's definition.
 *
 * <p>A column's id is its ordinal here, and never changes, as with PostgreSQL's {@code attnum}. Segments and their
 * statistics know columns by nothing else. So a new column goes at the end, a dropped one keeps its place, and a name
 * can change freely. Users see the {@link #visibleOrdinals}.
 *
 * @param id never reused, so a table dropped and created again is another table
 * @param name after its schema and a dot, unless that is public. A rename changes it, and never the id.
 * @param partitionKey the columns whose hash picks a row's partition; empty if rows go anywhere
 * @param alterations oldest first. {@link OlderRows} reads files by them.
 * @param sortKey the columns by which upkeep orders the rows of each stretch of time. No answer may rely on that order.
 */
public record Table(
        long id,
        String name,
        List<Column> columns,
        List<Integer> partitionKey,
        int partitions,
        @Since(6) List<Alteration> alterations,
        @Since(6) List<Index> indexes,
        @Since(14) List<Integer> sortKey) {
    public static final int MOST_PARTITIONS = 65536;

    /** This bit is set in the id of a table that stands for another as of an earlier commit. */
    public static final long STAND_IN_BIT = Long.MIN_VALUE;

    /** As in PostgreSQL. Tables that earlier builds made may have more. */
    public static final int MOST_COLUMNS = 1600;

    /**
     * A column that a scan may ask for after the real ones. It tells each stored row from every other, on whichever
     * replica it is read. It has no statistics.
     */
    public static final Column PLACE = new Column("place", Type.BIGINT, false);

    /** The id of a stored row's segment. With its {@link #POSITION} in the file, it names the row to a DELETE. */
    public static final Column SEGMENT = new Column("segment", Type.BIGINT, false);

    public static final Column POSITION = new Column("position", Type.BIGINT, false);

    /** Their ordinals follow those of the real columns. */
    public static final List<Column> HIDDEN = List.of(PLACE, SEGMENT, POSITION);

    public Table(long id, String name, List<Column> columns, List<Integer> partitionKey, int partitions) {
        this(id, name, columns, partitionKey, partitions, List.of(), List.of());
    }

    public Table(
            long id,
            String name,
            List<Column> columns,
            List<Integer> partitionKey,
            int partitions,
            List<Alteration> alterations,
            List<Index> indexes) {
        this(id, name, columns, partitionKey, partitions, alterations, indexes, List.of());
    }

    public Table withName(String changed) {
        return with(changed, columns, alterations);
    }

    public Table withColumns(List<Column> changed) {
        return with(name, changed, alterations);
    }

    public Table withColumns(List<Column> changed, Alteration why) {
        return with(
                        name,
                        changed,
                        Stream.concat(alterations.stream(), Stream.of(why)).toList())
                .withIndexes(indexesAfter(why))
                .withSortKey(sortKeyAfter(why));
    }

    /** Without the values that older rows have in added columns which have been dropped. */
    public Table withoutDroppedValues() {
        return withoutDroppedValues(0);
    }

    /** Nor the terms of the defaults that were dropped before that time. */
    public Table withoutDroppedValues(long termsBeforeMillis) {
        Set<Integer> dropped = Alteration.droppedColumns(alterations);
        return with(
                name,
                columns,
                alterations.stream()
                        .map(change -> switch (change) {
                            case Alteration.Added added ->
                                dropped.contains(added.column())
                                        ? new Alteration.Added(added.column(), null, added.id())
                                        : change;
                            case Alteration.Dropped drop ->
                                drop.atMillis() < termsBeforeMillis ? drop.withoutTerm() : change;
                            case Alteration.Widened _ -> change;
                        })
                        .toList());
    }

    public Table withIndexes(List<Index> changed) {
        return new Table(id, name, columns, partitionKey, partitions, alterations, changed, sortKey);
    }

    public Table withSortKey(List<Integer> changed) {
        return new Table(id, name, columns, partitionKey, partitions, alterations, indexes, changed);
    }

    /** Only for a table without rows. */
    public Table withPartitionKey(List<Integer> changed) {
        return new Table(id, name, columns, changed, partitions, alterations, indexes, sortKey);
    }

    /** Its primary key and its other unique indexes. */
    public List<Index> keys() {
        return indexes.isEmpty()
                ? indexes
                : indexes.stream().filter(Index::isKey).toList();
    }

    /** The column that has taken this one's place by widening it, or else itself. */
    public int successor(int column) {
        int latest = column;
        for (Alteration alteration : alterations) {
            latest = alteration instanceof Alteration.Widened(int wider, int from) && from == latest ? wider : latest;
        }
        return latest;
    }

    /** As in PostgreSQL, an index is dropped with any of its columns. It follows one that is widened. */
    private List<Index> indexesAfter(Alteration change) {
        return switch (change) {
            case Alteration.Added _ -> indexes;
            case Alteration.Dropped(int column, long _, boolean _, long _, int _) ->
                indexes.stream()
                        .filter(index -> !index.columns().contains(column))
                        .toList();
            case Alteration.Widened(int column, int from) ->
                indexes.stream()
                        .map(index -> new Index(
                                index.name(),
                                index.columns().stream()
                                        .map(own -> own == from ? column : own)
                                        .toList(),
                                index.uniqueness()))
                        .toList();
        };
    }

    /** It follows a column that gets another type, and goes on without one that is dropped. */
    private List<Integer> sortKeyAfter(Alteration change) {
        return switch (change) {
            case Alteration.Added _ -> sortKey;
            case Alteration.Dropped dropped
            when dropped.successor() == 0 ->
                sortKey.stream().filter(own -> own != dropped.column()).toList();
            case Alteration.Dropped dropped -> sortKeyWith(dropped.successor(), dropped.column());
            case Alteration.Widened(int column, int from) -> sortKeyWith(column, from);
        };
    }

    private List<Integer> sortKeyWith(int successor, int column) {
        return sortKey.stream().map(own -> own == column ? successor : own).toList();
    }

    private Table with(String newName, List<Column> newColumns, List<Alteration> newAlterations) {
        return new Table(id, newName, newColumns, partitionKey, partitions, newAlterations, indexes, sortKey);
    }

    /** The columns that users see, in the order in which they see them. */
    public List<Integer> visibleOrdinals() {
        List<Integer> visible = IntStream.range(0, columns.size()).boxed().collect(Collectors.toList());
        for (Alteration alteration : alterations) {
            if (alteration instanceof Alteration.Dropped dropped && dropped.successor() > 0) {
                visible.remove((Object) dropped.successor());
                visible.set(visible.indexOf(dropped.column()), dropped.successor());
            } else if (!(alteration instanceof Alteration.Added)) {
                visible.remove((Object) alteration.column());
            }
            if (alteration instanceof Alteration.Widened(int column, int from)) {
                visible.set(visible.indexOf(from), column);
            }
        }
        return visible;
    }

    public List<Column> visibleColumns() {
        return alterations.isEmpty()
                ? columns
                : visibleOrdinals().stream().map(columns::get).toList();
    }

    /** The columns of which a new segment has indexes. */
    public List<Integer> indexedColumns() {
        return indexes.isEmpty()
                ? partitionKey
                : Stream.concat(partitionKey.stream(), indexes.stream().flatMap(index -> index.columns().stream()))
                        .distinct()
                        .toList();
    }

    /** This, and the table as files have it that were written before each column that it gained. The widest comes first. */
    public List<Table> shapes() {
        return Stream.concat(
                        Stream.of(this),
                        alterations.reversed().stream()
                                .filter(alteration -> !(alteration instanceof Alteration.Dropped))
                                .map(gain -> with(
                                                name,
                                                columns.subList(0, gain.column()),
                                                alterations.subList(0, alterations.indexOf(gain)))
                                        .withIndexes(List.of())
                                        .withSortKey(List.of())))
                .toList();
    }

    /** What made a column; null if the table has always had it. */
    public Alteration originOf(int column) {
        return alterations.stream()
                .filter(alteration -> alteration.column() == column && !(alteration instanceof Alteration.Dropped))
                .findFirst()
                .orElse(null);
    }

    /** The partition of each of these rows, which have the table's columns first. It must have a key. */
    public int[] partitionsOf(Batch rows) {
        long[] hashes = RowHash.of(rows.columns(partitionKey), rows.size());
        int[] each = new int[rows.size()];
        for (int row = 0; row < each.length; row++) {
            each[row] = RowHash.partition(hashes[row], partitions);
        }
        return each;
    }

    public int placeOrdinal() {
        return columns.size();
    }

    public int ordinalOf(Column hidden) {
        return placeOrdinal() + HIDDEN.indexOf(hidden);
    }

    public Column column(int ordinal) {
        return ordinal >= placeOrdinal() ? HIDDEN.get(ordinal - placeOrdinal()) : columns.get(ordinal);
    }
}
