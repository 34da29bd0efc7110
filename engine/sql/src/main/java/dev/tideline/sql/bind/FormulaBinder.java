package dev.tideline.sql.bind;

import static dev.tideline.algebra.defined.Formula.apply;

import dev.tideline.algebra.defined.Formula;
import dev.tideline.algebra.defined.Formula.Operation;
import dev.tideline.algebra.defined.Ratio;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.math.BigDecimal;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.type.SqlTypeName;

/** Reads an expression of a CREATE AGGREGATE. Unlike a query's, it has just one kind of number, and no casts. */
final class FormulaBinder {
    /** Keeps a saved definition shallow enough to be decoded, in any plan. */
    private static final int MOST_DEPTH = 40;

    private static final Formula ZERO = new Formula.Constant("0");
    private static final Formula ONE = new Formula.Constant("1");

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

    FormulaBinder(List<Column> variables) {
        this.variables = variables;
    }

    Formula bind(SqlNode node, Type type) {
        Formula formula = bind(node).as(Kind.of(type));
        if (depth(formula) > MOST_DEPTH) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "An expression of the aggregate is nested too deeply");
        }
        return formula;
    }

    private Typed bind(SqlNode node) {
        return switch (node) {
            case SqlIdentifier identifier -> variable(String.join(".", identifier.names));
            case SqlNumericLiteral number ->
                new Typed(
                        new Formula.Constant(
                                Ratio.of(number.getValueAs(BigDecimal.class)).toString()),
                        Kind.NUMBER);
            case SqlLiteral literal when literal.getValue() == null -> new Typed(new Formula.Constant(null), Kind.ANY);
            case SqlLiteral literal
            when literal.getTypeName() == SqlTypeName.BOOLEAN -> truth(literal.booleanValue() ? ONE : ZERO);
            case SqlCase choice -> choice(choice);
            case SqlCall call when !Syntax.functionName(call).isEmpty() -> function(Syntax.functionName(call), call);
            case SqlCall call -> operator(call);
            default -> throw Syntax.unsupported(node);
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

    private Typed operator(SqlCall call) {
        return switch (call.getKind()) {
            case BITAND -> addition(call);
            case TIMES -> fold(Operation.MULTIPLY, call, Kind.NUMBER);
            case DIVIDE -> fold(Operation.DIVIDE, call, Kind.NUMBER);
            case MINUS_PREFIX -> new Typed(negate(bind(call.operand(0)).as(Kind.NUMBER)), Kind.NUMBER);
            case AND -> fold(Operation.AND, call, Kind.BOOLEAN);
            case OR ->
                truth(not(apply(Operation.AND, not(condition(call.operand(0))), not(condition(call.operand(1))))));
            case NOT -> truth(not(condition(call.operand(0))));
            case IS_NULL -> truth(apply(Operation.IS_NULL, bind(call.operand(0)).formula()));
            case IS_NOT_NULL ->
                truth(not(apply(Operation.IS_NULL, bind(call.operand(0)).formula())));
            case EQUALS, NOT_EQUALS, LESS_THAN, GREATER_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN_OR_EQUAL ->
                comparison(call);
            default -> throw Syntax.unsupported(call);
        };
    }

    /** {@code left & '+' & right}, as the respelling writes it. */
    private Typed addition(SqlCall call) {
        SqlCall start = call.operand(0);
        Operation operation = Syntax.string(start.operand(1)).equals("+") ? Operation.ADD : Operation.SUBTRACT;
        return fold(operation, List.of(bind(start.operand(0)), bind(call.operand(1))), Kind.NUMBER);
    }

    private Typed comparison(SqlCall call) {
        Typed first = bind(call.operand(0));
        Formula left = first.formula();
        Formula right = bind(call.operand(1)).as(first.kind());
        return truth(
                switch (call.getKind()) {
                    case EQUALS -> apply(Operation.EQUAL, left, right);
                    case NOT_EQUALS -> not(apply(Operation.EQUAL, left, right));
                    case LESS_THAN -> apply(Operation.LESS, left, right);
                    case GREATER_THAN -> apply(Operation.LESS, right, left);
                    case LESS_THAN_OR_EQUAL -> not(apply(Operation.LESS, right, left));
                    default -> not(apply(Operation.LESS, left, right));
                });
    }

    private Typed function(String name, SqlCall call) {
        int count = call.getFunctionQuantifier() == null ? call.operandCount() : 0;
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
            case "abs" -> new Typed(apply(Operation.ABS, bind(call.operand(0)).as(Kind.NUMBER)), Kind.NUMBER);
            default -> throw unsupported(name);
        };
    }

    private Typed choice(SqlCase choice) {
        Typed result = bind(choice.getElseOperand());
        for (int branch = choice.getWhenOperands().size() - 1; branch >= 0; branch--) {
            Formula condition = condition(choice.getWhenOperands().get(branch));
            Typed then = bind(choice.getThenOperands().get(branch));
            result = new Typed(
                    apply(Operation.IF, condition, then.formula(), result.formula()),
                    then.kind().unify(result.kind()));
        }
        return result;
    }

    private Typed fold(Operation operation, SqlCall call, Kind kind) {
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

    private List<Typed> operands(SqlCall call) {
        return call.getOperandList().stream().map(this::bind).toList();
    }

    private Formula condition(SqlNode node) {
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
