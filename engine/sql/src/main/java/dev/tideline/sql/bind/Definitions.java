package dev.tideline.sql.bind;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.algebra.defined.Formula;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.sql.tree.ExpressionNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the clauses of a CREATE AGGREGATE against each other, and turns them into formulas. */
public final class Definitions {
    private Definitions() {}

    public static Definition bind(
            String name,
            List<Column> parameters,
            List<Column> state,
            List<ExpressionNode> lift,
            List<ExpressionNode> merge,
            List<ExpressionNode> finalizer,
            Type resultType) {

        if (finalizer.size() != 1) {
            throw Syntax.syntaxError("FINALIZE takes one expression");
        }
        List<Column> bothStates = Stream.of("a.", "b.")
                .flatMap(side -> state.stream().map(field -> new Column(side + field.name(), field.type(), true)))
                .toList();
        return new Definition(
                name,
                parameters,
                state,
                fields("LIFT", lift, parameters, state),
                fields("MERGE", merge, bothStates, state),
                new FormulaBinder(state).bind(finalizer.getFirst(), resultType),
                resultType);
    }

    private static List<Formula> fields(
            String clause, List<ExpressionNode> nodes, List<Column> variables, List<Column> state) {
        if (nodes.size() != state.size()) {
            throw Syntax.syntaxError(clause + " takes one expression for each field of the state");
        }
        FormulaBinder binder = new FormulaBinder(variables);
        return IntStream.range(0, state.size())
                .mapToObj(field -> {
                    Type type = state.get(field).type();
                    Formula exact = binder.bind(nodes.get(field), type);
                    return type.equals(Type.DOUBLE) ? Formula.apply(Formula.Operation.TO_DOUBLE, exact) : exact;
                })
                .toList();
    }
}
