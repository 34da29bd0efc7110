package dev.tideline.sql.bind;

import static java.util.stream.Collectors.joining;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plans;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.FromNode.TableFunction;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** tablefunc's {@code crosstab}: a row for each run of the source's rows that share a name. As there, values pass through text. */
final class Crosstab {
    static final String NAME = "crosstab";

    private Crosstab() {}

    static boolean isCalledBy(TableFunction function) {
        return function.members().size() == 1
                && !function.withOrdinality()
                && function.members().getFirst().call() instanceof FunctionCall call
                && Syntax.calls(call, NAME);
    }

    static FromBinder.Source bind(Scope outer, TableFunction function, @Nullable String alias) {
        TableFunction.Member member = function.members().getFirst();
        Block block = new Block(Relation.unit(outer.binding()));
        List<Result> inputs = outer
                .binding()
                .within(
                        block,
                        () -> TableFunctions.arguments((FunctionCall) member.call(), outer.inside(block, Names.NONE)))
                .stream()
                .map(text -> rowsOf(outer.binding(), text))
                .toList();
        if (inputs.isEmpty() || inputs.size() > 2 || member.columns().size() < 2) {
            throw Syntax.syntaxError(
                    "crosstab takes one or two queries and needs a list of columns, as in AS t (name text, a integer)");
        }
        QueryNode tree =
                outer.binding().lookups().parse(query(inputs, member.columns().size()));
        Scope scope = Scope.top(outer.binding(), tree)
                .withTable("source", inputs::getFirst)
                .withTable("categories", inputs::getLast);
        Result rows = QueryBinder.bind(scope, tree);
        Expression misfit = new Expression.Call(
                Function.RAISE,
                List.of(
                        Literals.text(SqlState.SYNTAX_ERROR.code()),
                        Literals.text(
                                "crosstab needs one category for each column of values, none NULL, no two the same, and in an order: use VALUES or ORDER BY")),
                Type.TEXT);
        List<Field> fields = new ArrayList<>();
        for (TableFunction.ColumnDefinition column : member.columns()) {
            Expression text =
                    Conditions.choose(rows.values().getLast(), rows.values().get(fields.size()), misfit);
            fields.add(new Field(column.name(), converted(outer.binding(), text, column)));
        }
        Result all = new Result(rows.relation(), fields).computed();
        return new FromBinder.Source(
                all.relation(), new Names(all.fields(), Map.of(alias == null ? NAME : alias, all.fields())));
    }

    private static String query(List<Result> inputs, int columns) {
        int width = inputs.getFirst().fields().size();
        boolean isByName = inputs.size() == 2;
        int leading = width - 2;
        if (leading < 1
                || leading >= columns
                || (isByName ? inputs.getLast().fields().size() : leading) != 1) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "crosstab's source must give a name, a category and a value, and the query for its categories one column");
        }
        String outputs = IntStream.range(0, columns)
                .mapToObj(at -> at < leading
                        ? "(array_agg(c%d ORDER BY n))[1]".formatted(at)
                        : isByName
                                ? "(array_agg(c%d ORDER BY n DESC) FILTER (WHERE c%d = names[%d]))[1]"
                                        .formatted(leading + 1, leading, at - leading + 1)
                                : "(array_agg(c2 ORDER BY n))[%d]".formatted(at))
                .collect(joining(", "));
        // A run's rows keep their distance from their numbers among the rows of their name.
        return """
            SELECT %s, bool_and(fit) FROM (
              SELECT *, n - row_number() OVER (PARTITION BY c0 ORDER BY n) AS run
              FROM (SELECT %s, row_number() OVER (%s) AS n FROM source) numbered) runs, (%s) wanted (names, fit)
            GROUP BY c0, run ORDER BY min(n)""".formatted(
                        outputs,
                        asTexts(inputs.getFirst()),
                        order(inputs.getFirst()),
                        isByName ? categories(inputs.getLast(), columns - leading) : "SELECT 0, true");
    }

    private static String categories(Result rows, int wanted) {
        return """
            SELECT array_agg(c0 ORDER BY n), count(*) = %d AND count(DISTINCT c0) = count(*) AND (%b OR count(*) = 1)
            FROM (SELECT %s, row_number() OVER (%s) AS n FROM categories) numbered""".formatted(wanted, order(rows).isEmpty(), asTexts(rows), order(rows));
    }

    /** As a client would be shown them. The rows are numbered before this, so that 10 does not come before 2. */
    private static String asTexts(Result rows) {
        return rows.names().stream()
                .map(name -> "CASE WHEN %1$s IS NOT NULL THEN concat(%1$s) END AS %1$s".formatted(name))
                .collect(joining(", "));
    }

    /** Rows that have no order get one, so that the answer is the same in every run. */
    private static String order(Result rows) {
        return rows.relation().order().isEmpty() ? "ORDER BY " + String.join(", ", rows.names()) : "";
    }

    /** Its columns are named c0, c1 and so on. One that cannot be sorted as it is held is a text. */
    private static Result rowsOf(Binding binding, TypedExpression argument) {
        binding.lookups().noteQueryInText();
        if (!(Coercions.implicit(argument, Type.TEXT).map(binding::fold).orElse(null)
                instanceof Literal(String text, Type _))) {
            throw SqlException.notSupported("crosstab of anything but constant texts");
        }
        try {
            QueryNode tree = binding.lookups().parse(text);
            if (RandomDraws.occursIn(tree)) {
                throw SqlException.notSupported("A random value in a query of crosstab");
            }
            Result rows = QueryBinder.bind(Scope.top(binding, tree), tree);
            return Result.of(
                            rows.relation(),
                            Plans.positions(0, rows.fields().size()).stream()
                                    .map(at -> "c" + at)
                                    .toList(),
                            rows.terms().stream()
                                    .map(TypedExpression::value)
                                    .map(value -> value.type().isItsOwnKey() ? value : Coercions.cast(value, Type.TEXT))
                                    .toList())
                    .computed();
        } catch (LocatedError insideText) {
            throw insideText.error();
        }
    }

    private static TypedExpression converted(Binding binding, Expression text, TableFunction.ColumnDefinition column) {
        if (!column.type().isPlain()) {
            throw Syntax.unsupported(column.type().span(), "The type " + column.type());
        }
        TypeName type = column.type().plain();
        return type.type().equals(Type.TEXT)
                ? TypedExpression.of(Coercions.fitted(text, new Column(column.name(), Type.TEXT, true, type.longest())))
                : binding.library().cast(TypedExpression.of(text), type);
    }
}
