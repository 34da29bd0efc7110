package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.FunctionHead;
import dev.tideline.catalog.state.StoredEnum;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.bind.SqlFunction;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * What the names in a stored view mean: what they meant when it was made, whoever reads it and whatever has been renamed.
 *
 * @param open gives a table or a view that the text names, with the columns that it knows
 * @param call likewise gives a function
 */
public record ViewNames(
        StoredView view,
        Directory directory,
        BiFunction<CatalogObject, ViewSource, Found> open,
        Function<StoredView, SqlFunction> call)
        implements Namespace {
    @Override
    public Optional<Found> find(String written) {
        for (ViewSource source : view.sources()) {
            if (source.written().equals(written) && functionOf(source).isEmpty()) {
                return source.id() == ViewSource.BUILT_IN
                        ? builtIn(source)
                        : directory
                                .find(source.id())
                                .filter(_ -> !directory.isDropped(source.id()))
                                .map(relation -> open.apply(relation, source));
            }
        }
        // An earlier release made it, which had no search path, and nothing that it reads has been altered since.
        String key = RelationName.of(written).key();
        return directory
                .relation(key)
                .filter(_ -> view.relations().contains(key))
                .map(relation -> open.apply(relation, asItIs(written, relation, directory)))
                .or(() -> CatalogOfOldViews.find(key))
                .or(() -> SystemTables.find(key)
                        .map(table -> CatalogOfOldViews.columnsOf(key)
                                .map(names -> withColumnsNamed(table, names))
                                .orElseGet(() -> Scanned.of(table))));
    }

    @Override
    public Optional<EnumLabels> enumNamed(String name) {
        return directory.enumNamed(name).map(StoredEnum::type);
    }

    @Override
    public List<SqlFunction> functions(String written) {
        String prefix = FunctionHead.prefixOf(written);
        return view.sources().stream()
                .filter(source -> source.written().equals(prefix))
                .map(source -> functionOf(source)
                        .orElseThrow(() -> new SqlException(
                                SqlState.UNDEFINED_FUNCTION, "function " + source.name() + " does not exist")))
                .map(call)
                .toList();
    }

    private Optional<StoredView> functionOf(ViewSource source) {
        return source.mayBeOfFunction() ? directory.function(source.id()) : Optional.empty();
    }

    @Override
    public List<Routine> routines(String name) {
        return CatalogRoutines.named(name);
    }

    /** Before revision 7, no columns were noted for a relation of pg_catalog or information_schema. */
    private static Optional<Found> builtIn(ViewSource source) {
        return source.columns().isEmpty()
                ? CatalogOfOldViews.find(source.name())
                : BuiltInNames.named(RelationName.of(source.name()))
                        .map(found -> found instanceof Scanned all
                                ? withColumnsNamed(
                                        all.table(),
                                        source.columns().stream()
                                                .map(ViewSource.SourceColumn::name)
                                                .toList())
                                : found);
    }

    /** A built-in relation's columns keep their names over releases, but have not always kept their places. */
    private static Scanned withColumnsNamed(Table builtIn, List<String> names) {
        Scanned all = Scanned.of(builtIn);
        List<Integer> places = names.stream().map(all.columns()::indexOf).toList();
        if (places.contains(-1)) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "A view knows the column \"%s\" of %s, which this release lacks. Run CREATE OR REPLACE VIEW."
                            .formatted(names.get(places.indexOf(-1)), all.name()));
        }
        return new Scanned(
                all.name(), builtIn, places.stream().map(all.ordinals()::get).toList(), names);
    }

    public static ViewSource asItIs(String written, CatalogObject relation, Directory directory) {
        return ViewSource.of(written, relation.id(), directory.definition(relation), _ -> false);
    }

    /**
     * Without the columns that the relation lacks. A policy may be newer than the snapshot that it guards, or have come back
     * with its table. It fails if the text reads one of them, whose name could otherwise come to mean an outer query's column.
     */
    public static ViewSource withColumnsOf(Table relation, ViewSource source) {
        Set<Integer> visible = Set.copyOf(relation.visibleOrdinals());
        for (ViewSource.SourceColumn column : source.columns()) {
            if (column.readAs().isPresent() && !visible.contains(column.ordinal())) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" of \"%s\", which a policy reads, does not exist in this snapshot"
                                .formatted(column.name(), source.name()));
            }
        }
        return new ViewSource(
                source.written(),
                source.name(),
                source.id(),
                source.columns().stream()
                        .filter(column -> visible.contains(column.ordinal()))
                        .toList());
    }

    public static Scanned scanned(Table table, ViewSource source) {
        return new Scanned(
                RelationName.of(source.name()).qualified(),
                table,
                source.columns().stream().map(ViewSource.SourceColumn::ordinal).toList(),
                source.columns().stream().map(ViewSource.SourceColumn::name).toList());
    }
}
