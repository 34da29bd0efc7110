package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.FunctionHead;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.RelationName;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.bind.SqlFunction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The functions from CREATE FUNCTION, which the catalog keeps among its views. */
public final class StoredFunctions {
    private StoredFunctions() {}

    public static String key(RelationName name, List<Type> parameters) {
        return name.key() + listed(parameters);
    }

    /** The end of a key. */
    public static String listed(List<Type> parameters) {
        return parameters.stream().map(type -> type.postgres().longName()).collect(Collectors.joining(", ", "(", ")"));
    }

    static RelationName nameOf(StoredView function) {
        return RelationName.of(FunctionHead.nameIn(function.name()));
    }

    /**
     * Makes one ready to be bound.
     *
     * @param inside what its names mean, for the user of this name
     * @param present as for a view
     */
    public static SqlFunction forPlanner(
            StoredView function, Function<String, Namespace> inside, CatalogState state, CatalogState present) {
        ViewSource named = new ViewSource("", function.name(), function.id(), List.of());
        return new SqlFunction(
                function.name(),
                nameOf(function),
                forBinder(
                        function.function().orElseThrow(),
                        function.columns(),
                        Zone.ofSaved(function.timeZone().orElseThrow())),
                hasQuery(function, state),
                user -> StoredViews.forPlanner(
                        function, named, inside.apply(user), Optional.empty(), Optional.empty(), state, present));
    }

    public static SqlFunction.Head forBinder(FunctionHead head, List<Column> results, Zone writtenIn) {
        return new SqlFunction.Head(
                head.parameters().stream()
                        .map(parameter -> new SqlFunction.Parameter(
                                parameter.name(),
                                parameter.type(),
                                parameter.otherwise().map(text -> new Namespace.Default(text, writtenIn))))
                        .toList(),
                results,
                head.result() != FunctionHead.Result.VALUE,
                head.isStrict());
    }

    /** Whether it, or anything beneath it, is a function that may read a table. */
    public static boolean hasQuery(StoredView start, CatalogState state) {
        return Stream.concat(
                        Stream.of(start),
                        relationsBeneath(start, state).stream()
                                .flatMap(key -> Stream.ofNullable(state.views().get(key))))
                .anyMatch(view ->
                        view.function().filter(head -> !head.isFormula()).isPresent());
    }

    /**
     * Whether someone without an owner's rights chooses what a function beneath its view reads. In a materialized view it reads with
     * those rights, so it may run only when the owner asks.
     */
    public static boolean hasOthersQuery(StoredView start, long owner, CatalogState state) {
        Directory directory = state.directory();
        return relationsBeneath(start, state).stream()
                .flatMap(key -> Stream.ofNullable(state.views().get(key)))
                .filter(view -> !directory
                        .permissionsOf(directory
                                .details(directory.relation(view.name()).orElseThrow())
                                .owner())
                        .actsAs(owner))
                .anyMatch(view -> hasQuery(view, state));
    }

    /** The keys of the tables, views and functions that it reaches. */
    public static Set<String> relationsBeneath(StoredView start, CatalogState state) {
        Set<String> seen = new HashSet<>();
        Deque<StoredView> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty()) {
            pending.pop().relations().stream()
                    .filter(seen::add)
                    .flatMap(key -> Stream.ofNullable(state.views().get(key)))
                    .forEach(pending::push);
        }
        return seen;
    }
}
