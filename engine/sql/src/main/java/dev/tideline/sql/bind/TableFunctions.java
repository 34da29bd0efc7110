package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Plan;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.FromNode.TableFunction;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions in FROM. But for a plain {@link Series}, each gives arrays, which a {@link Plan.Unnest} turns into rows. */
final class TableFunctions {
    /** The names of each function's columns, without its json_ or jsonb_. One that has none gives its own name to its column. */
    private static final Map<String, List<String>> COLUMNS = Map.of(
            "unnest",
            List.of(),
            Series.NAME,
            List.of(),
            "generate_subscripts",
            List.of(),
            "string_to_table",
            List.of(),
            "regexp_split_to_table",
            List.of(),
            "json_object_keys",
            List.of(),
            "json_array_elements",
            List.of("value"),
            "json_array_elements_text",
            List.of("value"),
            "json_each",
            List.of("key", "value"),
            "json_each_text",
            List.of("key", "value"));

    private static final String MATCHES = "regexp_matches";
    private static final String PATH_QUERY = "jsonb_path_query";

    static final String EXPAND_ARRAY = "information_schema._pg_expandarray";

    /** The catalog defines the array for each column of these, as a function named {@code function.column}. */
    private static final Map<String, List<String>> OF_CATALOG = Map.of(
            "pg_available_extensions",
            List.of("name", "default_version", "comment"),
            "pg_get_keywords",
            List.of("word", "catcode"),
            "pg_options_to_table",
            List.of("option_name", "option_value"),
            "pg_partition_ancestors",
            List.of("relid"));

    /** Up to so many elements, a constant becomes a list of rows, whose number and bounds the planner then knows. */
    private static final int LONGEST_LIST = 1 << 16;

    private TableFunctions() {}

    static boolean returnsRows(SyntaxNode node) {
        return node instanceof FunctionCall call && Syntax.calls(call, call.name()) && has(call.name());
    }

    static boolean has(String name) {
        return COLUMNS.containsKey(name.replace("jsonb_", "json_"))
                || OF_CATALOG.containsKey(name)
                || name.equals(EXPAND_ARRAY)
                || name.equals(PATH_QUERY)
                || name.equals(MATCHES);
    }

    /**
     * @param alias null if it has none
     * @param joinsLeft whether every row of it is paired with the row to its left that it was called for, and no other
     *     is kept. If it reads that row, the left rows are then unnested themselves, and nothing is left to join.
     */
    static FromBinder.Source bind(
            Scope outer, TableFunction function, @Nullable String alias, List<String> aliases, boolean joinsLeft) {
        if (Crosstab.isCalledBy(function)) {
            return Crosstab.bind(outer, function, alias);
        }
        if (JsonRecords.isCalledBy(function)) {
            return JsonRecords.bind(outer, function, alias, joinsLeft);
        }
        List<FunctionCall> calls = function.members().stream()
                .map(member -> callOf(member, function))
                .toList();
        FunctionCall first = calls.getFirst();
        boolean isSeries = calls.size() == 1 && first.name().equals(Series.NAME) && !function.withOrdinality();
        boolean isUsers = first.body() != FunctionCall.Body.NONE;
        Result rows = !returnsRows(first)
                ? (isUsers ? usersRows(outer, first) : oneRow(outer, first))
                : isSeries
                        ? Series.bind(outer, first)
                        : unnested(outer, function, scope -> arrays(calls, scope), joinsLeft);
        String name = alias != null ? alias : isUsers ? FunctionCalls.bareName(first) : first.name();
        boolean isOneValue = rows.fields().size() == (function.withOrdinality() ? 2 : 1);
        boolean takesAlias = isOneValue
                && aliases.isEmpty()
                && (isUsers
                        ? rows.names().getFirst().isEmpty()
                        : columnsOf(first).isEmpty());
        List<Field> fields = rows.renamed(takesAlias ? List.of(name) : aliases).fields();
        Map<String, List<Field>> tables =
                fields.size() == 1 ? Map.of(name, fields, WholeRows.valueOf(name), fields) : Map.of(name, fields);
        return new FromBinder.Source(rows.relation(), new Names(fields, tables));
    }

    static List<TypedExpression> arguments(FunctionCall call, Scope scope) {
        return NamedArguments.inOrder(call).stream()
                .map(new ExpressionBinder(scope)::term)
                .toList();
    }

    /** An array for each of the function's columns. */
    static List<Field> arrays(FunctionCall call, List<TypedExpression> arguments, Scope scope) {
        Library library = scope.binding().library();
        if (OF_CATALOG.containsKey(call.name())) {
            return columnsOf(call).stream()
                    .map(column ->
                            new Field(column, new CatalogCalls(scope).call(call.name() + "." + column, arguments)))
                    .toList();
        }
        if (call.name().equals(EXPAND_ARRAY)) {
            List<TypedExpression> range =
                    List.of(TypedExpression.of(new Literal(1L, Type.INTEGER)), library.call("cardinality", arguments));
            return List.of(
                    new Field("x", TypedExpression.of(ArrayTerms.toSearch(arguments.getFirst(), arguments.getFirst()))),
                    new Field("n", library.call(Series.NAME, range)));
        }
        if (call.name().equals("unnest")) {
            if (arguments.isEmpty()
                    || !arguments.stream()
                            .map(Coercions::vectorAsArray)
                            .allMatch(argument -> argument.is(Type.Kind.ARRAY))) {
                throw new SqlException(SqlState.UNDEFINED_FUNCTION, "unnest takes arrays. An explicit cast may help.");
            }
            return arguments.stream()
                    .map(array -> new Field(call.name(), Coercions.vectorAsArray(array)))
                    .toList();
        }
        if (call.name().equals(Series.NAME) && !Series.isOfIntegers(arguments)) {
            throw SqlException.notSupported(
                    "generate_series of anything but integers, beside another set-returning function or with ORDINALITY,");
        }
        List<String> columns = columnsOf(call);
        Field values =
                new Field(columns.isEmpty() ? call.name() : columns.getLast(), library.call(call.name(), arguments));
        return columns.size() < 2
                ? List.of(values)
                : List.of(
                        new Field(
                                columns.getFirst(),
                                library.call(call.name().replaceFirst("_each.*", "_object_keys"), arguments)),
                        values);
    }

    /** The function's value, given an element of its array. No array holds arrays, so those come as texts. */
    static Expression valueOf(String function, Expression element) {
        return function.equals(MATCHES) ? Coercions.cast(element, Type.TEXT_ARRAY) : element;
    }

    /** The rows, each once for each element. The values are the elements, and then their place. */
    static Relation.With unnest(SyntaxNode text, Relation rows, List<Expression> arrays) {
        List<Expression> given = new ArrayList<>(arrays);
        List<Integer> series = new ArrayList<>();
        for (int at = 0; at < given.size(); at++) {
            if (given.get(at) instanceof Call call && call.function() == dev.tideline.plan.Function.GENERATE_SERIES) {
                given.set(at, new Call(dev.tideline.plan.Function.SERIES_BOUNDS, call.arguments(), call.type()));
                series.add(at);
            }
        }
        Relation.With computed = rows.compute(given);
        Relation input = computed.relation();
        Plan plan = new Plan.Unnest(
                input.plan(), computed.values().stream().map(input::position).toList(), List.copyOf(series));
        List<Reference> all = new ArrayList<>(input.variables());
        plan.types().stream()
                .skip(all.size())
                .toList()
                .forEach(type -> all.add(new Reference(rows.binding().freshNumber(), type)));
        Relation longer = new Relation(rows.binding(), plan, all, input.correlations(), false, input.order());
        return new Relation.With(
                rows.binding().naturalOrders().withinEachRow(text, rows, longer, all.getLast()),
                List.copyOf(all.subList(input.variables().size(), all.size())));
    }

    private static Result usersRows(Scope outer, FunctionCall call) {
        try {
            return FunctionCalls.rowsOf(outer, call);
        } catch (SqlException error) {
            throw LocatedError.at(call.span(), error);
        }
    }

    /** Any other function gives one row. */
    private static Result oneRow(Scope outer, FunctionCall call) {
        return QueryBinder.bind(outer, Select.of(List.of(call))).computed();
    }

    private static List<Field> arrays(List<FunctionCall> calls, Scope scope) {
        return calls.stream()
                .flatMap(call -> arrays(call, arguments(call, scope), scope).stream())
                .toList();
    }

    static Result unnested(
            Scope outer, TableFunction function, Function<Scope, List<Field>> bindArrays, boolean joinsLeft) {
        Binding binding = outer.binding();
        Relation unit = Relation.unit(binding);
        Block block = new Block(unit);
        Scope scope = outer.inside(block, Names.NONE);
        List<Field> fields = binding.draws().once(() -> binding.within(block, () -> bindArrays.apply(scope)));
        List<Expression> arrays =
                fields.stream().map(field -> field.term().value()).toList();
        List<String> names = new ArrayList<>(fields.stream().map(Field::name).toList());
        names.add("ordinality");
        if (block.hasDrawn() && new Result(block.relation(), fields).isCorrelated()) {
            throw RandomDraws.inCorrelatedSubquery();
        }
        Relation.With rows;
        if (joinsLeft
                && block.relation().equals(unit)
                && !Decorrelation.variables(arrays, outer.block().relation()::has)
                        .isEmpty()) {
            Relation.With longer = unnest(function, outer.block().relation(), arrays);
            outer.block().replace(longer.relation());
            rows = new Relation.With(Relation.nothingToJoin(binding), longer.values());
        } else {
            rows = listed(function, binding, arrays).orElseGet(() -> unnest(function, block.relation(), arrays));
        }
        return Result.of(
                rows.relation(),
                names,
                IntStream.range(0, names.size() - (function.withOrdinality() ? 0 : 1))
                        .mapToObj(
                                index -> valueOf(names.get(index), rows.values().get(index)))
                        .toList());
    }

    private static Optional<Relation.With> listed(SyntaxNode text, Binding binding, List<Expression> arrays) {
        if (arrays.size() > 1 || !(binding.fold(arrays.getFirst()) instanceof Literal(String packed, Type type))) {
            return Optional.empty();
        }
        Vector elements = PackedArray.elements(Utf8Span.of(packed), type.element());
        if (elements.size() > LONGEST_LIST) {
            return Optional.empty();
        }
        Relation rows = Relation.of(
                binding,
                new Plan.Rows(
                        List.of(
                                new Column("element", type.element(), elements.nulls() != null),
                                new Column("ordinality", Type.BIGINT, false)),
                        IntStream.range(0, elements.size())
                                .mapToObj(index -> Arrays.<Object>asList(elements.get(index), index + 1L))
                                .toList()));
        return Optional.of(new Relation.With(
                binding.naturalOrders()
                        .withinEachRow(
                                text,
                                Relation.unit(binding),
                                rows,
                                rows.variables().getLast()),
                List.copyOf(rows.variables())));
    }

    private static List<String> columnsOf(FunctionCall call) {
        return COLUMNS.getOrDefault(
                call.name().replace("jsonb_", "json_"), OF_CATALOG.getOrDefault(call.name(), List.of()));
    }

    private static FunctionCall callOf(TableFunction.Member member, TableFunction function) {
        boolean isAlone = function.members().size() == 1 && !function.withOrdinality();
        if (!(member.call() instanceof FunctionCall call) || !(returnsRows(call) || (isAlone && !has(call.name())))) {
            throw Syntax.unsupported(
                    function.span(),
                    (member.call() instanceof FunctionCall other
                                    ? "The function " + other.written()
                                    : "This expression")
                            + " in FROM");
        }
        if (!member.columns().isEmpty()) {
            throw LocatedError.at(
                    function.span(), Syntax.syntaxError("the column of " + call.written() + " cannot be given a type"));
        }
        return call;
    }
}
