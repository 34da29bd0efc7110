package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.Since;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A named query. The catalog keeps its text without reading it.
 *
 * @param relations the tables and views that the text names, by their present names, which may not be dropped from under it
 * @param aggregates likewise, the aggregates from CREATE AGGREGATE
 * @param dialect says what the text meant when it was saved. A release that changes a type or a meaning adds one.
 * @param timeZone the setting under which its quoted times were written. Empty for a view from before TIMESTAMPTZ.
 * @param id outlives a rename or a replacement
 * @param function present if it is one, and no view
 * @param sources empty for a view of an earlier release, until something that it reads is altered
 */
public record StoredView(
        String name,
        String query,
        List<Column> columns,
        List<String> relations,
        List<String> aggregates,
        @Since(5) int dialect,
        @Since(5) Optional<String> timeZone,
        @Since(6) long id,
        @Since(6) List<ViewSource> sources,
        @Since(7) Optional<Materialization> materialization,
        @Since(10) List<NameConstant> constants,
        @Since(14) Optional<FunctionHead> function) {
    /** Earlier releases gave views no id. One made of the name is the same on every node, whenever it took its last snapshot. */
    public StoredView {
        if (id == 0 && name != null) {
            id = Long.MIN_VALUE
                    | UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8))
                            .getLeastSignificantBits();
        }
    }

    public StoredView(
            String name,
            String query,
            List<Column> columns,
            List<String> relations,
            List<String> aggregates,
            int dialect,
            Optional<String> timeZone) {
        this(
                name,
                query,
                columns,
                relations,
                aggregates,
                dialect,
                timeZone,
                0,
                List.of(),
                Optional.empty(),
                List.of(),
                Optional.empty());
    }

    public StoredView withSources(List<ViewSource> noted) {
        return new StoredView(
                name,
                query,
                columns,
                relations,
                aggregates,
                dialect,
                timeZone,
                id,
                noted,
                materialization,
                constants,
                function);
    }

    /** It then depends on the lasting relations that the constants name. */
    public StoredView tiedTo(List<NameConstant> noted, Directory directory) {
        Stream<String> named = noted.stream()
                .filter(constant ->
                        constant.kind() == NameConstant.Kind.RELATION || constant.kind() == NameConstant.Kind.INDEX)
                .flatMap(constant -> directory.find(constant.id()).stream())
                .filter(relation -> !relation.isTemporary() && !relation.name().equals(name))
                .map(CatalogObject::name);
        List<String> needed =
                Stream.concat(relations.stream(), named).distinct().toList();
        return new StoredView(
                name,
                query,
                columns,
                needed,
                aggregates,
                dialect,
                timeZone,
                id,
                sources,
                materialization,
                noted,
                function);
    }

    public StoredView materialized(Materialization how) {
        return new StoredView(
                name,
                query,
                columns,
                relations,
                aggregates,
                dialect,
                timeZone,
                id,
                sources,
                Optional.of(how),
                constants,
                function);
    }

    public StoredView asFunction(FunctionHead head) {
        return new StoredView(
                name,
                query,
                columns,
                relations,
                aggregates,
                dialect,
                timeZone,
                id,
                sources,
                materialization,
                constants,
                Optional.of(head));
    }

    /** The key of the table that has its rows, if it is stored. */
    public Optional<String> table() {
        return materialization.flatMap(Materialization::table);
    }

    StoredView withDialect(int known) {
        return new StoredView(
                name,
                query,
                columns,
                relations,
                aggregates,
                known,
                timeZone,
                id,
                sources,
                materialization,
                constants,
                function);
    }

    StoredView withId(long given) {
        return new StoredView(
                name,
                query,
                columns,
                relations,
                aggregates,
                dialect,
                timeZone,
                given,
                sources,
                materialization,
                constants,
                function);
    }

    StoredView withColumns(List<Column> renamed) {
        return new StoredView(
                name,
                query,
                renamed,
                relations,
                aggregates,
                dialect,
                timeZone,
                id,
                sources,
                materialization,
                constants,
                function);
    }

    StoredView withNames(UnaryOperator<String> renamed) {
        List<String> read = relations.stream().map(renamed).toList();
        return new StoredView(
                renamed.apply(name),
                query,
                columns,
                read,
                aggregates,
                dialect,
                timeZone,
                id,
                sources,
                materialization,
                constants,
                function);
    }

    public boolean reads(long relation, int ordinal) {
        return sources.stream()
                .filter(source -> source.id() == relation)
                .flatMap(source -> source.columns().stream())
                .anyMatch(
                        column -> column.ordinal() == ordinal && column.readAs().isPresent());
    }

    /** False if only a constant names the other. Views may name each other so, but cannot read each other. */
    public boolean reads(StoredView other) {
        return relations.contains(other.name)
                && (constants.isEmpty() || sources.stream().anyMatch(source -> source.id() == other.id));
    }
}
