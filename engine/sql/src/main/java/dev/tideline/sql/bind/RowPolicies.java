package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Puts a table's policies into a plan. One that hides rows is a plain filter on the scan: comparisons pass it and skip
 * segments, and no rewrite moves what can fail before a filter. See journal/decisions/access/policies-are-filters.md.
 */
final class RowPolicies {
    /** What a write's rows must pass where the condition holds: new ones, or those that the user can see but may not change. */
    record Check(Access.Rows rows, Expression applies, List<Access.RowTest> tests) {}

    private RowPolicies() {}

    /**
     * The rows that pass, without whatever the policies have joined to them.
     *
     * @param ordinals those of the scan's columns, among which are all that are visible
     * @param isKept says of each whether it is wanted
     */
    static Relation passing(Relation scan, List<Integer> ordinals, List<Access.RowTest> tests, IntPredicate isKept) {
        Block block = new Block(scan);
        IntFunction<Expression> row = ordinal -> scan.variables().get(ordinals.indexOf(ordinal));
        for (Access.RowTest test : tests) {
            if (test.anyOf().size() == 1) {
                // A lone test of a subquery becomes a semi join, which streams.
                within(test.anyOf().getFirst(), block, row, (scope, where) -> {
                    new Subqueries(scope).restrict(where, "POLICY");
                    return block;
                });
            } else {
                Expression passes = truth(test, block, row);
                block.replace(block.relation().filter(passes));
            }
        }
        Relation all = Decorrelation.filled(block.relation());
        List<Reference> kept = IntStream.range(0, ordinals.size())
                .filter(at -> isKept.test(ordinals.get(at)))
                .mapToObj(scan.variables()::get)
                .toList();
        return new Relation(
                scan.binding(),
                Plans.select(all.plan(), kept.stream().map(all::position).toList()),
                kept,
                List.of(),
                false);
    }

    /**
     * Makes the statement fail with 42501 at a new row that does not pass.
     *
     * @param row by ordinal
     * @param applies whether it is written
     */
    static void checkNew(
            Block block, Table table, List<Expression> row, Expression applies, List<Access.RowTest> tests) {
        check(block, table, List.of(), row, List.of(new Check(Access.Rows.NEW, applies, tests)));
    }

    /**
     * Likewise for several, in order. The subqueries of all read the rows as they come in. If each read what those before it had
     * left, it would double the plan.
     */
    static void check(Block block, Table table, List<Expression> old, List<Expression> row, List<Check> checks) {
        List<Check> due = checks.stream()
                .filter(check -> !check.tests().isEmpty() && !check.applies().equals(Literals.FALSE))
                .toList();
        if (due.isEmpty()) {
            return;
        }
        Relation.With stored = block.relation().compute(Returning.asStored(table, row));
        block.startFrom(stored.relation());
        List<Expression> verdicts = new ArrayList<>();
        for (Check check : due) {
            List<Expression> tested = check.rows() == Access.Rows.NEW ? stored.values() : old;
            verdicts.add(Conditions.choose(
                    check.applies(), verdict(block, table, tested, check.tests(), check.rows()), Expression.TRUE));
        }
        verdicts.forEach(block::filterLate);
    }

    /** It is true of a row that passes, and fails with 42501 at any other. */
    static Expression verdict(
            Block block, Table table, List<Expression> row, List<Access.RowTest> tests, Access.Rows which) {
        List<Expression> cases = new ArrayList<>();
        for (Access.RowTest test : tests) {
            String message = (which == Access.Rows.NEW
                            ? "new row violates row-level security policy%s for table \"%s\""
                            : "target row violates row-level security policy%s (USING expression) for table \"%s\"")
                    .formatted(
                            test.policy().map(" \"%s\""::formatted).orElse(""),
                            RelationName.of(table.name()).name());
            cases.add(Conditions.not(Expressions.test(Function.IS_TRUE, truth(test, block, row::get))));
            cases.add(Expressions.test(
                    Function.IS_NULL,
                    new Call(
                            Function.RAISE,
                            List.of(Literals.text(SqlState.NO_PRIVILEGE.code()), Literals.text(message)),
                            Type.TEXT)));
        }
        cases.add(Expression.TRUE);
        return tests.isEmpty() ? Expression.TRUE : Conditions.choose(cases.toArray(Expression[]::new));
    }

    private static Expression truth(Access.RowTest test, Block block, IntFunction<Expression> row) {
        List<Expression> alternatives = new ArrayList<>();
        for (Access.Condition condition : test.anyOf()) {
            alternatives.add(within(
                    condition, block, row, (scope, where) -> new ExpressionBinder(scope).condition(where, "POLICY")));
        }
        return alternatives.isEmpty() ? Literals.FALSE : Conditions.or(alternatives);
    }

    private static <T> T within(
            Access.Condition condition,
            Block block,
            IntFunction<Expression> row,
            BiFunction<Scope, ExpressionNode, T> work) {
        Binding binding = block.relation().binding();
        Namespace.View text = condition.text();
        Namespace.Scanned table = condition.row();
        RelationName name = RelationName.of(table.name());
        if (binding.lookups().isInside(text.name())) {
            throw new SqlException(
                    SqlState.CIRCULAR_DEFINITION,
                    "infinite recursion detected in policy for relation \"%s\"".formatted(name.name()));
        }
        QueryNode query = binding.lookups().treeOf(text);
        ExpressionNode where = Objects.requireNonNull(((QueryNode.Select) query).where());
        List<Field> fields = Result.of(
                        block.relation(),
                        table.columns(),
                        table.ordinals().stream().map(row::apply).toList())
                .fields();
        Scope scope = Scope.top(binding, query, text.inside())
                .inside(block, Names.ofRelation(name.name(), name.qualified(), fields));
        try {
            return binding.lookups().inside(text, () -> binding.within(block, () -> work.apply(scope, where)));
        } catch (LocatedError insidePolicy) {
            throw insidePolicy.error();
        }
    }
}
