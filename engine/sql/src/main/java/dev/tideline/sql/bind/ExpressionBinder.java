package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ComparisonOperator;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.ArraySubquery;
import dev.tideline.sql.tree.ExpressionNode.ArrayValue;
import dev.tideline.sql.tree.ExpressionNode.AtTimeZone;
import dev.tideline.sql.tree.ExpressionNode.Between;
import dev.tideline.sql.tree.ExpressionNode.BooleanLiteral;
import dev.tideline.sql.tree.ExpressionNode.Case;
import dev.tideline.sql.tree.ExpressionNode.Cast;
import dev.tideline.sql.tree.ExpressionNode.Collate;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.Comparison;
import dev.tideline.sql.tree.ExpressionNode.DefaultValue;
import dev.tideline.sql.tree.ExpressionNode.FieldAccess;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.InList;
import dev.tideline.sql.tree.ExpressionNode.Infix;
import dev.tideline.sql.tree.ExpressionNode.Is;
import dev.tideline.sql.tree.ExpressionNode.JsonPathCall;
import dev.tideline.sql.tree.ExpressionNode.Like;
import dev.tideline.sql.tree.ExpressionNode.Logical;
import dev.tideline.sql.tree.ExpressionNode.NamedArgument;
import dev.tideline.sql.tree.ExpressionNode.Not;
import dev.tideline.sql.tree.ExpressionNode.NullLiteral;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.ExpressionNode.Placeholder;
import dev.tideline.sql.tree.ExpressionNode.Prefix;
import dev.tideline.sql.tree.ExpressionNode.QuantifiedArray;
import dev.tideline.sql.tree.ExpressionNode.Row;
import dev.tideline.sql.tree.ExpressionNode.Slice;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.ExpressionNode.Subquery;
import dev.tideline.sql.tree.ExpressionNode.SubqueryTest;
import dev.tideline.sql.tree.ExpressionNode.Subscript;
import dev.tideline.sql.tree.ExpressionNode.VariadicArgument;
import dev.tideline.sql.tree.TypeNode;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.SessionZone;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Resolves the names in an expression and gives each part its type. */
final class ExpressionBinder {
    private static final int MAX_CASE_SIZE = 2_000_000;

    private final Scope scope;
    private final SubqueryGuard guard;

    /**
     * Whether each part of the text is matched with the keys of grouping sets before it is spelled out. Else a key
     * such as lower(x) would be found inside x ILIKE y, which should be NULL where x is.
     */
    private final boolean matchesKeys;

    ExpressionBinder(Scope scope) {
        this(scope, SubqueryGuard.NONE);
    }

    ExpressionBinder(Scope scope, SubqueryGuard guard) {
        this(scope, guard, scope.block().hasGroupingSets() && !FunctionBody.isTopOfOne(scope));
    }

    private ExpressionBinder(Scope scope, SubqueryGuard guard, boolean matchesKeys) {
        this.scope = scope;
        this.guard = guard;
        this.matchesKeys = matchesKeys;
    }

    /** The node's meaning for the scope's current rows, which may be groups. */
    TypedExpression term(ExpressionNode node) {
        try {
            return bind(node).map(scope.block()::overGroups);
        } catch (SqlException error) {
            return failed(node, error);
        }
    }

    /** For a part of a larger expression, which as a whole may be a key of the groups. */
    TypedExpression overRows(ExpressionNode node) {
        return bind(node);
    }

    Expression condition(ExpressionNode node, String clause) {
        return Coercions.condition(term(node), clause);
    }

    private TypedExpression bind(ExpressionNode node) {
        if (matchesKeys
                && new ExpressionBinder(scope, guard, false).bind(node)
                        instanceof TypedExpression.Typed(Expression whole)
                && scope.block().isKey(whole)) {
            scope.block().keySpellings.requireAlike(node, whole, scope);
            return TypedExpression.of(scope.block().overGroups(whole));
        }
        Optional<Expression> known = FunctionBody.isTopOfOne(scope)
                ? Optional.empty()
                : scope.block().alreadyBound(node);
        if (known.isPresent()) {
            scope.binding().spelling().ifPresent(text -> text.noteRepeat(node, () -> meaning(node)));
            return TypedExpression.of(known.get());
        }

        Cancellation.check();
        try {
            return meaning(node);
        } catch (SqlException error) {
            return failed(node, error);
        }
    }

    /** In a rehearsal, a parameter's wrong type must not hide the use that gives it the right one. */
    private TypedExpression failed(ExpressionNode node, SqlException error) {
        if (scope.binding().isRehearsing() && Binding.mayBeOfTypes(error)) {
            scope.binding().spelling().ifPresent(text -> text.names().noteFailure(node));
            return new TypedExpression.Untyped(null);
        }
        throw LocatedError.at(node.span(), error);
    }

    private ExpressionBinder under(SubqueryGuard narrower) {
        return new ExpressionBinder(scope, narrower, matchesKeys);
    }

    /** A named window is reached several times. A subquery in it is still one value. */
    private TypedExpression subquery(ExpressionNode node, java.util.function.Function<Subqueries, Expression> joining) {
        Expression value = scope.block().guarded(guard, () -> joining.apply(new Subqueries(scope, guard)));
        scope.block().remember(Map.of(node, value));
        return TypedExpression.of(value);
    }

    private TypedExpression meaning(ExpressionNode node) {
        Binding binding = scope.binding();
        return switch (node) {
            case ColumnName name -> WholeRows.column(scope, name);
            case NumberLiteral number -> TypedExpression.of(Literals.number(number.value(), number.isInteger()));
            case StringLiteral text -> binding.constant(text);
            case BooleanLiteral truth -> TypedExpression.of(truth.value() ? Expression.TRUE : Literals.FALSE);
            case NullLiteral _ -> new TypedExpression.Untyped(null);
            case Placeholder parameter ->
                FunctionBody.parameter(scope, parameter.number())
                        .orElseGet(() -> binding.parameter(parameter.occurrence()));
            case Cast cast -> cast(cast);
            case FunctionCall call -> call(call);
            case Prefix prefix -> OperatorBinder.prefix(prefix.operator(), bind(prefix.operand()));
            case Infix infix ->
                OperatorBinder.infix(binding, infix.operator(), bind(infix.left()), bind(infix.right()));
            case Comparison comparison -> TypedExpression.of(comparison(comparison));
            case Logical chain -> TypedExpression.of(logical(chain));
            case Not not -> TypedExpression.of(Conditions.not(Coercions.condition(bind(not.operand()), "NOT")));
            case Is test -> TypedExpression.of(OperatorBinder.is(test, bind(test.value())));
            case Between test ->
                TypedExpression.of(
                        OperatorBinder.between(test, bind(test.value()), bind(test.low()), bind(test.high())));
            case Like test -> TypedExpression.of(like(test));
            case InList test ->
                TypedExpression.of(Conditions.notIf(test.negated(), in(row(test.value()), test.candidates())));
            case Case choice -> TypedExpression.of(choice(choice));
            case Subquery value -> subquery(value, subqueries -> subqueries.scalar(value.query()));
            case SubqueryTest test -> subquery(test, subqueries -> subqueries.truth(test));
            case Over _ -> throw FrameBinder.invalid("window functions are not allowed here");
            case Star star -> WholeRows.star(scope, star);
            case Row row -> binding.library().call("row", all(row.members()));
            case FieldAccess access -> field(bind(access.row()), access.field());
            case DefaultValue _ -> throw SqlException.notSupported("DEFAULT");
            case NamedArgument argument -> throw SqlException.notSupported("The named argument " + argument.name());
            case VariadicArgument _ -> throw SqlException.notSupported("VARIADIC");
            case ArrayValue array -> TypedExpression.of(ArrayTerms.of(all(array.elements())));
            case ArraySubquery array ->
                subquery(array, subqueries -> subqueries.scalar(ArrayBinder.asAggregate(array)));
            case QuantifiedArray test ->
                TypedExpression.of(ArrayBinder.quantified(binding, test, bind(test.value()), bind(test.array())));
            case Subscript subscript ->
                ArrayBinder.subscript(subscript, bind(subscript.value()), bind(subscript.index()));
            case Slice slice -> TypedExpression.of(ArrayBinder.slice(slice, this::bind));
            case JsonPathCall call -> throw SqlException.notSupported("The function " + call.function());
            case Collate collate -> OperatorBinder.collate(bind(collate.value()), collate.collation());
            case AtTimeZone at when at.zone() == null -> throw SqlException.notSupported("AT LOCAL");
            case AtTimeZone at -> binding.library().call("timezone", all(List.of(at.zone(), at.value())));
        };
    }

    private TypedExpression field(TypedExpression row, @Nullable String name) {
        return name != null && StructFields.isStruct(row)
                ? StructFields.bind(scope.binding().library(), row, name)
                : new CatalogCalls(scope).field(row, name);
    }

    private TypedExpression cast(Cast cast) {
        Library library = scope.binding().library();
        TypeNode type = cast.type();
        if (type.isPlain() && !type.name().isBuiltIn()) {
            Type named = type.plain().enumType(scope.binding().lookups()::enumNamed);
            return TypedExpression.of(Coercions.explicit(bind(cast.value()), named));
        }
        if (type.isPlain() && type.name().name().startsWith("reg")) {
            return new CatalogCalls(scope).cast(bind(cast.value()), type.plain().type());
        }
        if (type.isPlain()) {
            return cast.value() instanceof ArrayValue array && type.dimensions() > 0
                    ? ArrayBinder.cast(library, all(array.elements()), type.plain())
                    : library.cast(bind(cast.value()), type.plain());
        }
        if (type.dimensions() > 0 || !(cast.value() instanceof StringLiteral text)) {
            throw Syntax.unsupported(type.span(), "The type " + type);
        }
        if (!text.value().strip().matches("[+-]?\\d+") || type.intervalFields().contains(" to ")) {
            throw SqlException.notSupported("An interval qualifier on anything but a whole number, or with TO,");
        }
        return library.cast(new TypedExpression.Untyped(text.value() + " " + type.intervalFields()), type.name());
    }

    /** Only the conversion may fail quietly. The value is also worked out beside it, for its own errors, since even a column may give way to its formula. */
    private TypedExpression tryCast(Cast cast) {
        Expression value = bind(cast.value()).value();
        Expression converted = SessionZone.withoutGuessing(
                () -> Coercions.explicit(TypedExpression.of(value), cast.type().plain())
                        .value());
        Literal nothing = new Literal(null, converted.type());
        Expression tried = new Call(Function.TRY, List.of(converted, nothing), converted.type());
        return scope.binding()
                .library()
                .cast(
                        TypedExpression.of(
                                Conditions.choose(Expressions.test(Function.IS_NULL, value), nothing, tried)),
                        cast.type().plain());
    }

    private TypedExpression call(FunctionCall call) {
        if (call.body() != FunctionCall.Body.NONE) {
            Expression value = new FunctionCalls(scope, call, this::bind).value(guard);
            if (call.body() == FunctionCall.Body.QUERY) {
                scope.block().remember(Map.of(call, value));
            }
            return TypedExpression.of(value);
        }
        if (call.name().equals("try_cast")
                && call.arguments().size() == 1
                && call.arguments().getFirst() instanceof Cast cast) {
            return tryCast(cast);
        }
        if (RandomDraws.isDraw(call)) {
            return TypedExpression.of(scope.binding().draws().draw(call, scope.block()));
        }
        if (AggregateCalls.isAggregate(call, scope.binding())) {
            OuterAggregates.refusing(
                    scope,
                    () -> all(call.arguments().stream()
                            .filter(argument -> !(argument instanceof Star))
                            .toList()));
            throw new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed here");
        }
        if (call.name().equals("user")) {
            throw SqlException.notSupported("USER (write current_user, or \"user\" for a column)");
        }
        if (TableFunctions.returnsRows(call)) {
            throw SqlException.notSupported(
                    "A set-returning function anywhere but in FROM, or in a select list outside CASE, COALESCE and aggregates,");
        }
        Optional<Expression> ofRow = WholeRows.jsonCall(call, scope, this::bind);
        if (ofRow.isPresent()) {
            return TypedExpression.of(ofRow.get());
        }
        if (call.distinct()
                || call.arguments().stream()
                        .anyMatch(argument ->
                                argument instanceof Star star && star.table().isEmpty())) {
            throw SqlException.notSupported("The aggregate function " + call.name());
        }
        List<TypedExpression> terms =
                call.name().equals("coalesce") ? fallbacks(call.arguments()) : all(NamedArguments.inOrder(call));
        return Library.has(call.name())
                ? scope.binding().library().call(call.name(), terms)
                : new CatalogCalls(scope).call(call.name(), terms);
    }

    private Expression comparison(Comparison comparison) {
        if (comparison.left() instanceof Row && comparison.right() instanceof Subquery) {
            throw SqlException.notSupported("Comparing a row with a subquery, other than by IN, ANY or ALL,");
        }
        return RowComparison.of(comparison.operator(), row(comparison.left()), row(comparison.right()));
    }

    private Expression logical(Logical chain) {
        List<ExpressionNode> operands = Syntax.flatten(chain, chain.connective());
        return switch (chain.connective()) {
            case AND -> Expressions.and(conditions(operands, "AND", SubqueryGuard::unlessFalse));
            case OR -> Conditions.or(conditions(operands, "OR", SubqueryGuard::unlessTrue));
        };
    }

    private Expression like(Like test) {
        ExpressionNode escape = test.escape();
        List<ExpressionNode> operands =
                escape == null ? List.of(test.value(), test.pattern()) : List.of(test.value(), test.pattern(), escape);
        return OperatorBinder.like(scope.binding().library(), test, all(operands));
    }

    private Expression in(List<TypedExpression> row, List<ExpressionNode> candidates) {
        if (row.size() == 1) {
            List<TypedExpression> members = new ArrayList<>();
            Set<TypedExpression> fromElsewhere = new HashSet<>();
            for (ExpressionNode candidate : candidates) {
                int reads = scope.block().reads();
                boolean isNew = scope.block().alreadyBound(candidate).isEmpty();
                members.add(bind(candidate));
                if (isNew && scope.block().reads() == reads) {
                    fromElsewhere.add(members.getLast());
                }
            }
            return Conditions.in(row.getFirst(), members, fromElsewhere, scope.binding()::fold);
        }
        return Conditions.or(candidates.stream()
                .map(member -> RowComparison.of(ComparisonOperator.EQUAL, row, row(member)))
                .toList());
    }

    private Expression choice(Case choice) {
        if (choice.operand() != null && Syntax.sizeWrittenOut(choice) > MAX_CASE_SIZE) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "The statement is too complex");
        }
        List<TypedExpression> operand = choice.operand() == null ? List.of() : row(choice.operand());
        List<Expression> conditions = new ArrayList<>();
        List<TypedExpression> branches = new ArrayList<>();
        SubqueryGuard rest = guard;
        for (Case.When branch : choice.branches()) {
            conditions.add(under(rest).when(operand, branch.tests()));
            branches.add(under(rest.ifTrue(conditions.getLast())).bind(branch.result()));
            rest = rest.unlessTrue(conditions.getLast());
        }
        // As in PostgreSQL, the ELSE has the first say in the type.
        branches.addFirst(
                choice.otherwise() == null
                        ? new TypedExpression.Untyped(null)
                        : under(rest).bind(choice.otherwise()));
        List<Expression> results = Coercions.unify(branches, "CASE");
        List<Expression> arguments = new ArrayList<>();
        for (Expression condition : conditions) {
            arguments.addAll(List.of(condition, results.get(1 + arguments.size() / 2)));
        }
        arguments.add(results.getFirst());
        return new Call(Function.CASE, arguments, results.getFirst().type());
    }

    /** @param operand empty if the CASE has none */
    private Expression when(List<TypedExpression> operand, List<ExpressionNode> tests) {
        if (operand.isEmpty()) {
            return Coercions.condition(bind(tests.getFirst()), "CASE/WHEN");
        }
        if (tests.size() > 1) {
            return in(operand, tests);
        }
        List<TypedExpression> tested = row(tests.getFirst());
        // PostgreSQL makes a TEXT of an operand that has no type, so its last spaces count.
        boolean meetsChar = operand.size() == 1 && tested.getFirst().is(Type.Kind.BPCHAR);
        return RowComparison.of(
                ComparisonOperator.EQUAL,
                meetsChar ? List.of(TypedExpression.of(operand.getFirst().value())) : operand,
                tested);
    }

    private List<TypedExpression> row(ExpressionNode node) {
        return all(Syntax.members(node));
    }

    private List<TypedExpression> all(List<ExpressionNode> nodes) {
        List<TypedExpression> terms = new ArrayList<>(nodes.size());
        for (ExpressionNode node : nodes) {
            terms.add(bind(node));
        }
        return terms;
    }

    /** @param goesOn which rows reach what follows a condition */
    private List<Expression> conditions(
            List<ExpressionNode> nodes, String clause, BiFunction<SubqueryGuard, Expression, SubqueryGuard> goesOn) {
        List<Expression> conditions = new ArrayList<>();
        SubqueryGuard rest = guard;
        for (ExpressionNode node : nodes) {
            conditions.add(Coercions.condition(under(rest).bind(node), clause));
            rest = goesOn.apply(rest, conditions.getLast());
        }
        return conditions;
    }

    /** The arguments of COALESCE, each of which is reached only if those before it are NULL. */
    private List<TypedExpression> fallbacks(List<ExpressionNode> nodes) {
        List<TypedExpression> terms = new ArrayList<>();
        SubqueryGuard rest = guard;
        for (ExpressionNode node : nodes) {
            terms.add(under(rest).bind(node));
            if (terms.getLast() instanceof TypedExpression.Typed(Expression value)) {
                rest = rest.ifTrue(Expressions.test(Function.IS_NULL, value));
            }
        }
        return terms;
    }
}
