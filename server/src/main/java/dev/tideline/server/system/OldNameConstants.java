package dev.tideline.server.system;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ConstantTie;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.NameConstant;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.SearchPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Ties the {@link NameLiteral}s that earlier releases stored as mere names to the objects that have those names now. A node does
 * so before it takes statements, and after a restore.
 */
public final class OldNameConstants {
    private static final long NO_OBJECT = Long.MAX_VALUE;

    private final Catalog catalog;
    private final CatalogState state;
    private final Directory directory;

    private OldNameConstants(Catalog catalog) {
        this.catalog = catalog;
        this.state = catalog.local();
        this.directory = state.directory();
    }

    /** If there are any, blocks until the catalog has answered. */
    public static void tie(Catalog catalog) throws InterruptedException {
        List<ConstantTie> ties = new OldNameConstants(catalog).ties();
        while (!ties.isEmpty()) {
            Outcome outcome = catalog.submit(new Command.TieConstants(ties));
            if (outcome instanceof Outcome.Saved || outcome instanceof Outcome.Refused) {
                return;
            }
            Thread.sleep(10);
        }
    }

    private List<ConstantTie> ties() {
        Stream<CatalogObject> dropped =
                directory.droppedTables().stream().flatMap(table -> directory.find(table.id()).stream());
        return Stream.concat(directory.relations(), dropped)
                .filter(relation -> !relation.isTemporary())
                .flatMap(this::tiesOf)
                .filter(tie -> !tie.constants().isEmpty())
                .toList();
    }

    private Stream<ConstantTie> tiesOf(CatalogObject relation) {
        StoredView view = state.views().get(relation.name());
        if (view != null && view.id() == relation.id()) {
            return isUntied(view.dialect(), view.constants())
                    ? Stream.of(new ConstantTie(
                            view.id(), Details.WHOLE, view.query(), meanings(view.query(), relation, view.sources())))
                    : Stream.empty();
        }
        return directory.details(relation).defaults().entrySet().stream()
                .filter(saved ->
                        isUntied(saved.getValue().dialect(), saved.getValue().constants()))
                .map(saved -> {
                    String text = saved.getValue().text();
                    return new ConstantTie(
                            relation.id(),
                            saved.getKey(),
                            text,
                            meanings(NameConstants.BEFORE_DEFAULT + text, relation, List.of()));
                });
    }

    private static boolean isUntied(int dialect, List<NameConstant> constants) {
        return dialect <= Dialects.ROUNDED_DOUBLES && constants.isEmpty();
    }

    private List<NameConstant> meanings(String query, CatalogObject relation, List<ViewSource> sources) {
        return unlessRefused(() -> NameLiteral.in(query), List.<NameLiteral>of()).stream()
                .flatMap(literal -> unlessRefused(
                        () -> NameConstants.meaning(literal, asItsMaker(relation, sources)),
                        Optional.of(dropped(literal)))
                        .stream())
                .distinct()
                .toList();
    }

    /** Its maker's search path was not stored. The schemas that were surely on it come first, and then the likeliest. */
    private Viewer asItsMaker(CatalogObject relation, List<ViewSource> sources) {
        List<String> path = new ArrayList<>();
        sources.stream()
                .filter(source ->
                        source.id() != ViewSource.BUILT_IN && !source.written().contains("."))
                .forEach(source -> path.add(RelationName.of(source.name()).schema()));
        long id = directory.details(relation).owner();
        Account owner = Account.named(Grantees.name(id, state.users()), id, catalog);
        path.addAll(viewer(owner, List.of("$user", RelationName.PUBLIC)).searchPath(false));
        path.add(relation.schema());
        List<String> all = directory.schemas().map(CatalogObject::name).toList();
        path.addAll(viewer(owner, all).searchPath(false));
        all.stream()
                .filter(schema -> !schema.startsWith(RelationName.TEMPORARY))
                .forEach(path::add);
        // A tie lasts, so it must not depend on the rights that the owner happens to have now.
        return viewer(Account.BUILT_IN, path);
    }

    private Viewer viewer(Account account, List<String> path) {
        return new Viewer(() -> state, account, new SearchPath(path, Optional.empty()), Map::of);
    }

    /** Whatever takes its name later is another object. */
    private static NameConstant dropped(NameLiteral literal) {
        NameConstant.Kind kind = switch (literal.type()) {
            case "regclass" -> NameConstant.Kind.RELATION;
            case "regrole" -> NameConstant.Kind.ROLE;
            default -> NameConstant.Kind.SCHEMA;
        };
        return new NameConstant(
                kind, literal.text().value(), NO_OBJECT, literal.text().value());
    }

    private static <T> T unlessRefused(Supplier<T> attempt, T otherwise) {
        try {
            return attempt.get();
        } catch (SqlException error) {
            if (error.state() == SqlState.CANCELLED || error.state() == SqlState.RESOURCE_LIMIT) {
                throw error;
            }
            return otherwise;
        }
    }
}
