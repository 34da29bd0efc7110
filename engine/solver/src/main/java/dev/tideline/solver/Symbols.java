package dev.tideline.solver;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.Expr;
import com.microsoft.z3.FuncDecl;
import com.microsoft.z3.RealSort;
import dev.tideline.algebra.defined.Formula;
import dev.tideline.algebra.defined.Ratio;
import java.util.List;
import java.util.stream.IntStream;

/** Formulas as Z3's real arithmetic. The twin of the interpreter, operation for operation. */
final class Symbols {
    /** The number means nothing if it is NULL, and neither part does if working it out fails. */
    record Value(Expr<RealSort> number, BoolExpr isNull, BoolExpr fails) {}

    private final Context z3;
    /** Z3 is told nothing about rounding, so what it proves holds however that is done. */
    private final FuncDecl<RealSort> toDouble;

    Symbols(Context z3) {
        this.z3 = z3;
        this.toDouble = z3.mkFuncDecl("to_double", z3.getRealSort(), z3.getRealSort());
    }

    Value known(Expr<RealSort> number) {
        return new Value(number, z3.mkFalse(), z3.mkFalse());
    }

    Value nothing() {
        return new Value(z3.mkReal(0), z3.mkTrue(), z3.mkFalse());
    }

    List<Value> of(List<Formula> formulas, List<Value> variables) {
        return formulas.stream().map(formula -> of(formula, variables)).toList();
    }

    Value of(Formula formula, List<Value> variables) {
        return switch (formula) {
            case Formula.Constant(String text) ->
                text == null ? nothing() : known(z3.mkReal(Ratio.parse(text).toString()));
            case Formula.Variable(int index) -> variables.get(index);
            case Formula.Apply apply -> apply(apply.operation(), of(apply.operands(), variables));
        };
    }

    BoolExpr same(List<Value> left, List<Value> right) {
        return all(IntStream.range(0, left.size())
                .mapToObj(field -> same(left.get(field), right.get(field)))
                .toList());
    }

    BoolExpr succeeds(List<Value> values) {
        return all(values.stream().map(value -> z3.mkNot(value.fails)).toList());
    }

    BoolExpr all(List<BoolExpr> claims) {
        return z3.mkAnd(claims.toArray(BoolExpr[]::new));
    }

    private BoolExpr same(Value a, Value b) {
        return z3.mkAnd(z3.mkEq(a.isNull, b.isNull), z3.mkOr(a.isNull, z3.mkEq(a.number, b.number)));
    }

    private Value apply(Formula.Operation operation, List<Value> operands) {
        Value a = operands.getFirst();
        Value b = operands.getLast();
        BoolExpr anyNull = z3.mkOr(a.isNull, b.isNull);
        BoolExpr anyFails = z3.mkOr(a.fails, b.fails);
        return switch (operation) {
            case ADD -> new Value(z3.mkAdd(a.number, b.number), anyNull, anyFails);
            case SUBTRACT -> new Value(z3.mkSub(a.number, b.number), anyNull, anyFails);
            case MULTIPLY -> new Value(z3.mkMul(a.number, b.number), anyNull, anyFails);
            case DIVIDE ->
                new Value(
                        z3.mkDiv(a.number, b.number),
                        anyNull,
                        z3.mkOr(anyFails, z3.mkAnd(z3.mkNot(a.isNull), isZero(b))));
            case LESS -> new Value(truth(z3.mkLt(a.number, b.number)), anyNull, anyFails);
            case EQUAL -> new Value(truth(z3.mkEq(a.number, b.number)), anyNull, anyFails);
            case ABS ->
                new Value(
                        z3.mkITE(z3.mkLt(a.number, z3.mkReal(0)), z3.mkUnaryMinus(a.number), a.number),
                        a.isNull,
                        a.fails);
            case TO_DOUBLE -> new Value(z3.mkApp(toDouble, a.number), a.isNull, a.fails);
            case IS_NULL -> new Value(truth(a.isNull), z3.mkFalse(), a.fails);
            case AND -> {
                BoolExpr unknown = z3.mkAnd(anyNull, z3.mkNot(isZero(b)));
                yield choose(isZero(a), a, new Value(b.number, unknown, b.fails), a.fails);
            }
            case IF -> choose(z3.mkOr(a.isNull, isZero(a)), b, operands.get(1), a.fails);
            case COALESCE -> choose(a.isNull, b, a, a.fails);
            case GREATEST ->
                choose(z3.mkOr(a.isNull, z3.mkAnd(z3.mkNot(b.isNull), z3.mkLt(a.number, b.number))), b, a, anyFails);
            case NULLIF -> choose(same(a, b), nothing(), a, anyFails);
        };
    }

    private Value choose(BoolExpr condition, Value then, Value otherwise, BoolExpr choosingFails) {
        return new Value(
                z3.mkITE(condition, then.number, otherwise.number),
                (BoolExpr) z3.mkITE(condition, then.isNull, otherwise.isNull),
                z3.mkOr(choosingFails, z3.mkITE(condition, then.fails, otherwise.fails)));
    }

    private BoolExpr isZero(Value value) {
        return z3.mkAnd(z3.mkNot(value.isNull), z3.mkEq(value.number, z3.mkReal(0)));
    }

    private Expr<RealSort> truth(BoolExpr condition) {
        return z3.mkITE(condition, z3.mkReal(1), z3.mkReal(0));
    }
}
