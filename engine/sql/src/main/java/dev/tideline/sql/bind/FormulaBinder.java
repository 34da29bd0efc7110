package dev.tideline.sql.bind;

import static dev.tideline.algebra.defined.Formula.apply;

import dev.tideline.algebra.defined.Formula;
import dev.tideline.algebra.defined.Formula.Operation;
import dev.tideline.algebra.defined.Ratio;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.sql.tree.ComparisonOperator;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.BooleanLiteral;
import dev.tideline.sql.tree.ExpressionNode.Case;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.Comparison;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Infix;
import dev.tideline.sql.tree.ExpressionNode.Is;
import dev.tideline.sql.tree.ExpressionNode.Logical;
import dev.tideline.sql.tree.ExpressionNode.Not;
import dev.tideline.sql.tree.ExpressionNode.NullLiteral;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.ExpressionNode.Prefix;
import java.util.List;

/** Reads an expression of a CREATE AGGREGATE. Unlike a query's, it has just one kind of number, and no casts. */
final class FormulaBinder {
    /** Keeps a saved definition shallow enough to be decoded, in any plan. */
    private static final int MOST_DEPTH = 40;

    /** The operand of a CASE is written out for each WHEN, so nested ones multiply. */
    private static final int MAX_TERMS = 200_000;

    private static final Formula ZERO = new Formula.Constant("0");
    private static final Formula ONE = new Formula.Constant("1");
    private static final Typed NULL = new Typed(new Formula.Constant(null), Kind.ANY);

    private enum Kind {
        NUMBER,
        BOOLEAN,
        /** A bare NULL, which fits anywhere. */
        ANY;

        static Kind of(Type type) {
            return type.isNumber() ? NUMBER : BOOLEAN;
        }

        Kind unify(Kind other) {
            if (this != ANY && other != ANY && this != other) {
                throw new SqlException(SqlState.TYPE_MISMATCH, "CREATE AGGREGATE cannot mix a number with a boolean");
            }
            return this == ANY ? other : this;
        }
    }

    private record Typed(Formula formula, Kind kind) {
        Formula as(Kind wanted) {
            kind.unify(wanted);
            return formula;
        }
    }

    private final List<Column> variables;
    private int terms;

    FormulaBinder(List<Column> variables) {
        this.variables = variables;
    }

    Formula bind(ExpressionNode node, Type type) {
        Formula formula = bind(node).as(Kind.of(type));
        if (depth(formula) > MOST_DEPTH) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "An expression of the aggregate is nested too deeply");
        }
        return formula;
    }

    private Typed bind(ExpressionNode node) {
        Cancellation.check();
        if (++terms > MAX_TERMS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "The statement is too complex");
        }
        return switch (node) {
            case ColumnName name -> variable(String.join(".", name.path()));
            case NumberLiteral number ->
                new Typed(new Formula.Constant(Ratio.of(number.value()).toString()), Kind.NUMBER);
            case NullLiteral _ -> NULL;
            case BooleanLiteral literal -> truth(literal.value() ? ONE : ZERO);
            case Case choice -> choice(choice);
            case FunctionCall call -> function(call.name(), call);
            case Infix infix ->
                fold(arithmetic(infix.operator()), List.of(bind(infix.left()), bind(infix.right())), Kind.NUMBER);
            case Prefix prefix
            when prefix.operator().equals("-") ->
                new Typed(negate(bind(prefix.operand()).as(Kind.NUMBER)), Kind.NUMBER);
            case Logical chain -> logical(chain);
            case Not not -> truth(not(condition(not.operand())));
            case Is test
            when test.property() == Is.Property.NULL || test.property() == Is.Property.UNKNOWN -> {
                Formula isNull = apply(Operation.IS_NULL, bind(test.value()).formula());
                yield truth(test.negated() ? not(isNull) : isNull);
            }
            case Comparison comparison ->
                truth(comparison(comparison.operator(), comparison.left(), comparison.right()));
            default ->
                throw node.span().place(SqlException.notSupported("This kind of expression in CREATE AGGREGATE"));
        };
    }

    private Typed variable(String name) {
        List<String> names = variables.stream().map(Column::name).toList();
        int index = names.indexOf(name);
        if (index < 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "\"%s\" does not exist here; use %s".formatted(name, String.join(", ", names)));
        }
        return new Typed(
                new Formula.Variable(index), Kind.of(variables.get(index).type()));
    }

    private static Operation arithmetic(String operator) {
        return switch (operator) {
            case "+" -> Operation.ADD;
            case "-" -> Operation.SUBTRACT;
            case "*" -> Operation.MULTIPLY;
            case "/" -> Operation.DIVIDE;
            default -> throw SqlException.notSupported("The operator " + operator + " in CREATE AGGREGATE");
        };
    }

    private Typed logical(Logical chain) {
        return truth(chain.operands().stream()
                .map(this::condition)
                .reduce((left, right) -> switch (chain.connective()) {
                    case AND -> apply(Operation.AND, left, right);
                    case OR -> not(apply(Operation.AND, not(left), not(right)));
                })
                .orElseThrow());
    }

    private Formula comparison(ComparisonOperator operator, ExpressionNode leftNode, ExpressionNode rightNode) {
        Typed first = bind(leftNode);
        Formula left = first.formula();
        Formula right = bind(rightNode).as(first.kind());
        return switch (operator) {
            case EQUAL -> apply(Operation.EQUAL, left, right);
            case NOT_EQUAL -> not(apply(Operation.EQUAL, left, right));
            case LESS -> apply(Operation.LESS, left, right);
            case GREATER -> apply(Operation.LESS, right, left);
            case LESS_OR_EQUAL -> not(apply(Operation.LESS, right, left));
            case GREATER_OR_EQUAL -> not(apply(Operation.LESS, left, right));
            case DISTINCT, NOT_DISTINCT -> throw SqlException.notSupported("IS DISTINCT FROM in CREATE AGGREGATE");
        };
    }

    private Typed function(String name, FunctionCall call) {
        int count = call.distinct() || call.hasAggregateClause()
                ? 0
                : call.arguments().size();
        if (count == 0 || name.equals("nullif") && count != 2 || name.equals("abs") && count != 1) {
            throw unsupported(name);
        }
        return switch (name) {
            case "coalesce" -> fold(Operation.COALESCE, call, Kind.ANY);
            case "greatest" -> fold(Operation.GREATEST, call, Kind.ANY);
            case "least" -> {
                List<Typed> negated = operands(call).stream()
                        .map(operand -> new Typed(negate(operand.formula()), operand.kind()))
                        .toList();
                Typed greatest = fold(Operation.GREATEST, negated, Kind.ANY);
                yield new Typed(negate(greatest.formula()), greatest.kind());
            }
            case "nullif" -> fold(Operation.NULLIF, call, Kind.ANY);
            case "abs" ->
                new Typed(apply(Operation.ABS, bind(call.arguments().getFirst()).as(Kind.NUMBER)), Kind.NUMBER);
            default -> throw unsupported(name);
        };
    }

    private Typed choice(Case choice) {
        Typed result = choice.otherwise() == null ? NULL : bind(choice.otherwise());
        for (Case.When branch : choice.branches().reversed()) {
            ExpressionNode test = branch.tests().getFirst();
            Formula condition = choice.operand() == null
                    ? condition(test)
                    : comparison(ComparisonOperator.EQUAL, choice.operand(), test);
            Typed then = bind(branch.result());
            result = new Typed(
                    apply(Operation.IF, condition, then.formula(), result.formula()),
                    then.kind().unify(result.kind()));
        }
        return result;
    }

    private Typed fold(Operation operation, FunctionCall call, Kind kind) {
        return fold(operation, operands(call), kind);
    }

    /** Joins operands of one kind from left to right. The result is of that kind too. */
    private static Typed fold(Operation operation, List<Typed> operands, Kind kind) {
        return new Typed(
                operands.stream()
                        .map(Typed::formula)
                        .reduce((left, right) -> apply(operation, left, right))
                        .orElseThrow(),
                operands.stream().map(Typed::kind).reduce(kind, Kind::unify));
    }

    private List<Typed> operands(FunctionCall call) {
        return call.arguments().stream().map(this::bind).toList();
    }

    private Formula condition(ExpressionNode node) {
        return bind(node).as(Kind.BOOLEAN);
    }

    private static Typed truth(Formula formula) {
        return new Typed(formula, Kind.BOOLEAN);
    }

    private static Formula not(Formula truth) {
        return apply(Operation.SUBTRACT, ONE, truth);
    }

    private static Formula negate(Formula number) {
        return apply(Operation.SUBTRACT, ZERO, number);
    }

    private static int depth(Formula formula) {
        return formula instanceof Formula.Apply apply
                ? 1
                        + apply.operands().stream()
                                .mapToInt(FormulaBinder::depth)
                                .max()
                                .orElseThrow()
                : 0;
    }

    private static SqlException unsupported(String function) {
        return SqlException.notSupported("This call of " + function + " in CREATE AGGREGATE");
    }
}
