package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.FunctionHead;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.NameConstants;
import dev.tideline.server.system.StoredFunctions;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.ObjectStatement.FunctionName;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.UserAggregates;
import java.util.List;
import java.util.Optional;

/** Runs the statements about functions. To the catalog each is a view. */
record FunctionChanges(Planner planner, Request request, WriteStatement write) {
    /** Returns the command tag. */
    String run(ObjectStatement.AboutFunction statement) {
        return switch (statement) {
            case ObjectStatement.CreateFunction create -> {
                write.step(new Command.CreateView(
                        stored(create),
                        create.replace(),
                        write.view().committed().version()));
                yield "CREATE FUNCTION";
            }
            case ObjectStatement.DropFunctions drop -> {
                List<String> keys = drop.names().stream()
                        .flatMap(name -> drop.ifExists() ? find(name).stream() : List.of(existing(name)).stream())
                        .map(StoredView::name)
                        .toList();
                write.step(new Command.DropView(keys, false, drop.cascade()));
                yield "DROP FUNCTION";
            }
            case ObjectStatement.SetFunctionOwner(FunctionName name, String owner) -> {
                write.step(new ObjectChange.SetOwner(existing(name).id(), names().grantee(owner)));
                yield "ALTER FUNCTION";
            }
            case ObjectStatement.CommentOnFunction(FunctionName name, Optional<String> text) -> {
                write.step(new ObjectChange.Comment(existing(name).id(), Details.WHOLE, text));
                yield "COMMENT";
            }
        };
    }

    /** It is bound now, so that a mistake in it shows now, and so that its names keep their meanings. */
    private StoredView stored(ObjectStatement.CreateFunction create) {
        Viewer viewer = names().viewer();
        RelationName name = names().placeFor(create.name());
        if (UserAggregates.isBuiltIn(name.name(), names())
                || viewer.aggregate(name.name()).isPresent()) {
            throw new SqlException(
                    SqlState.DUPLICATE_FUNCTION,
                    "A built-in function or an aggregate is named \"%s\". Choose another name.".formatted(name.name()));
        }
        List<FunctionHead.Parameter> parameters = create.parameters().stream()
                .map(parameter -> new FunctionHead.Parameter(parameter.name(), parameter.type(), parameter.otherwise()))
                .toList();
        if (parameters.stream()
                .flatMap(parameter -> parameter.otherwise().stream())
                .anyMatch(text -> !NameConstants.inDefault(text, viewer).isEmpty())) {
            throw SqlException.notSupported("A quoted name of a relation, a schema or a role in a parameter's default");
        }
        List<Column> results = create.rowsOf()
                .map(this::columnsOf)
                .orElseGet(() -> create.results().stream()
                        .map(new EnumChanges(write)::resolved)
                        .toList());
        FunctionHead.Result result = !create.returnsRows()
                ? FunctionHead.Result.VALUE
                : results.getFirst().name().isEmpty() ? FunctionHead.Result.SET_OF_VALUES : FunctionHead.Result.TABLE;
        Planner.Context context = write.view().context(request);
        Planner.FunctionDescription checked = names().defining(() -> planner.describe(
                name.name(),
                StoredFunctions.forBinder(
                        new FunctionHead(parameters, result, create.isStrict(), create.volatility(), false),
                        results,
                        context.timeZone()),
                (Statement.Query) Statements.parse(create.query()),
                context));
        List<ViewSource> sources = names().sources(checked.body());
        if (name.isTemporary()
                || sources.stream()
                        .anyMatch(source -> RelationName.of(source.name()).isTemporary())) {
            throw SqlException.notSupported("A function that is temporary, or reads what is,");
        }
        return new StoredView(
                        StoredFunctions.key(
                                name,
                                parameters.stream()
                                        .map(FunctionHead.Parameter::type)
                                        .toList()),
                        create.query(),
                        results,
                        sources.stream().map(ViewSource::name).distinct().toList(),
                        checked.body().aggregates(),
                        Dialects.CURRENT,
                        Optional.of(context.timeZone().saved()))
                .withSources(sources)
                .tiedTo(
                        NameConstants.inQuery(create.query(), viewer),
                        write.view().state().directory())
                .asFunction(new FunctionHead(
                        parameters, result, create.isStrict(), create.volatility(), checked.isFormula()));
    }

    /** For SETOF a table, whose later columns the function will not have. */
    private List<Column> columnsOf(String written) {
        CatalogObject relation = names().existing(written);
        if (!names().viewer().permissions().knows(relation)) {
            throw new SqlException(SqlState.NO_PRIVILEGE, "permission denied for " + relation);
        }
        return names().viewer().directory().definition(relation).visibleColumns().stream()
                .map(column -> new Column(column.name(), withoutDigits(column.type()), true))
                .toList();
    }

    private static Type withoutDigits(Type type) {
        Type element = type.element().isDecimal() ? Type.numeric(0) : type.element();
        return type.isArray() ? Type.arrayOf(element) : element;
    }

    private StoredView existing(FunctionName name) {
        return find(name)
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_FUNCTION,
                        "function %s%s does not exist"
                                .formatted(
                                        name.name(),
                                        name.types()
                                                .map(StoredFunctions::listed)
                                                .orElse(""))));
    }

    private Optional<StoredView> find(FunctionName name) {
        List<StoredView> found = names().viewer().functions(name.name()).stream()
                .filter(function -> name.types()
                        .map(types -> function.name().endsWith(StoredFunctions.listed(types)))
                        .orElse(true))
                .toList();
        if (found.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_FUNCTION,
                    "function name \"%s\" is not unique. Give the types of its parameters.".formatted(name.name()));
        }
        found.forEach(function -> names().noteNamed(function.name()));
        return found.stream().findFirst();
    }

    private StatementNames names() {
        return write.view().names();
    }
}
