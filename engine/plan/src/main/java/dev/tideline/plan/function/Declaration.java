package dev.tideline.plan.function;

import dev.tideline.columns.Type;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;

/**
 * All that is stated of one scalar function. Unless it says otherwise, a function is immutable, is NULL just when an
 * argument is, may fail, and keeps no order.
 *
 * @param signature empty if the binder chooses the types, as it does for operators
 */
public record Declaration(
        Optional<SqlSignature> signature,
        Implementation implementation,
        Stability stability,
        NullRule nullRule,
        FailureRule failureRule,
        OrderRule orderRule) {

    public static Declaration plain(SqlSignature signature, Implementation.OfValues body) {
        return evaluatedBy(body, signature);
    }

    public static Declaration plain(Implementation.OfValues body) {
        return evaluatedBy(body);
    }

    public static Declaration onBytes(SqlSignature signature, Implementation.OfTexts body) {
        return evaluatedBy(body, signature);
    }

    public static Declaration onBytes(Implementation.OfTexts body) {
        return evaluatedBy(body);
    }

    public static Declaration onDouble(String name, DoubleUnaryOperator body) {
        return evaluatedBy(new Implementation.OfDouble(body), SqlSignature.sql(Type.DOUBLE, name, Type.DOUBLE));
    }

    public static Declaration evaluatedBy(Implementation implementation, SqlSignature signature) {
        return withDefaults(Optional.of(signature), implementation);
    }

    public static Declaration evaluatedBy(Implementation implementation) {
        return withDefaults(Optional.empty(), implementation);
    }

    private static Declaration withDefaults(Optional<SqlSignature> signature, Implementation implementation) {
        return new Declaration(
                signature, implementation, Stability.IMMUTABLE, NullRule.STRICT, FailureRule.POSSIBLY, OrderRule.NONE);
    }

    public Declaration with(Stability other) {
        return new Declaration(signature, implementation, other, nullRule, failureRule, orderRule);
    }

    public Declaration givesNull(NullRule rule) {
        return new Declaration(signature, implementation, stability, rule, failureRule, orderRule);
    }

    public Declaration fails(FailureRule rule) {
        return new Declaration(signature, implementation, stability, nullRule, rule, orderRule);
    }

    public Declaration neverFails() {
        return fails(FailureRule.NEVER);
    }

    public Declaration ordersAs(OrderRule rule) {
        return new Declaration(signature, implementation, stability, nullRule, failureRule, rule);
    }
}
