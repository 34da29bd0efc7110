package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.tree.Correction;
import dev.tideline.sql.tree.Correction.Action;
import dev.tideline.sql.tree.Correction.Assignment;
import dev.tideline.sql.tree.Correction.Effect;
import dev.tideline.sql.tree.Correction.Sides;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Binds a DELETE, an UPDATE or a MERGE as one query, with a row for each change. So the rows that go and the rows that
 * come cannot disagree, whatever a LIMIT or a retry chooses.
 *
 * <p>If it adds rows, its columns are those of {@link RowChanges#of}. Otherwise they are a segment and a position. Any of
 * RETURNING follow.
 */
public final class CorrectionBinder {
    private final Correction correction;
    private final Namespace.Target target;
    private final Table table;
    private final Scope outer;
    private final List<Expression> old;
    private final Expression segment;
    private final Expression position;
    private final Names targetNames;
    private final Names sourceNames;
    private final Names allNames;

    /** NULL in a MERGE's rows that have no source. */
    private final Expression sourceMark;

    private final Block block;

    /** Whether the user must be able to see the rows, as for a statement that reads their columns. */
    private final boolean needsSight;

    private final List<Set<Integer>> columnsRead = new ArrayList<>();

    private CorrectionBinder(Scope outer, Correction correction, boolean needsSight) {
        this.needsSight = needsSight;
        this.outer = outer;
        this.correction = correction;
        this.target =
                correction.privileges().stream().map(this::target).toList().getFirst();
        this.table = target.table();
        int width = table.columns().size();
        Result scan = Result.of(outer.binding(), new Plan.Scan(table, Plans.positions(0, width + Table.HIDDEN.size())));
        old = scan.values().subList(0, width);
        segment = scan.values().get(table.ordinalOf(Table.SEGMENT));
        position = scan.values().get(table.ordinalOf(Table.POSITION));
        targetNames = namesOf(old);

        IdentityHashMap<FromNode, FromBinder.Source> bound = new IdentityHashMap<>();
        FromBinder.Source rows = new FromBinder.Source(reachable(scan.relation()), targetNames);
        if (correction.from().getFirst() instanceof FromNode.Join join) {
            FromBinder.Source source = new FromBinder(outer).list(List.of(join.right()));
            Relation.With marked = source.relation().compute(List.of(Expression.TRUE));
            sourceNames = source.names();
            sourceMark = marked.values().getFirst();
            bound.put(join.left(), rows);
            bound.put(join.right(), new FromBinder.Source(marked.relation(), sourceNames));
        } else {
            sourceNames = Names.NONE;
            sourceMark = Expression.TRUE;
            bound.put(correction.from().getFirst(), rows);
        }
        FromBinder.Source joined = new FromBinder(outer, bound).list(correction.from());
        allNames = joined.names();
        block = new Block(joined.relation());
    }

    /** The parts are the query that holds the statement's nodes, and any WITH. */
    public static Plan plan(Binding binding, Correction correction, QueryNode parts) {
        Scope outer = CommonTables.ofWrite(binding, parts);
        CorrectionBinder binder = new CorrectionBinder(outer, correction, correction.verb() == Correction.Verb.MERGE);
        Plan plan = binding.within(binder.block, binder::changes);
        if (binder.needsSight
                || !binder.readsTarget()
                || binder.tests(Privilege.SELECT, Access.Rows.EXISTING).isEmpty()) {
            return plan;
        }
        // Only binding tells whether it reads a column, and the policies for that go beneath all the rest.
        CorrectionBinder seeing = new CorrectionBinder(outer, correction, true);
        return binding.within(seeing.block, seeing::changes);
    }

    private boolean readsTarget() {
        return columnsRead.stream().anyMatch(read -> !read.isEmpty());
    }

    private List<Access.RowTest> tests(Privilege command, Access.Rows rows) {
        return target.access().rowTests(command, rows);
    }

    private List<Access.RowTest> sight() {
        return needsSight ? tests(Privilege.SELECT, Access.Rows.EXISTING) : List.of();
    }

    /** A MERGE meets every row that its user can see, and fails at one that it may not change. */
    private Relation reachable(Relation scan) {
        List<Access.RowTest> all = new ArrayList<>(sight());
        if (correction.verb() != Correction.Verb.MERGE) {
            all.addAll(tests(correction.privileges().getFirst(), Access.Rows.EXISTING));
        }
        if (all.isEmpty()) {
            return scan;
        }
        target.access().noteHiddenRows(table);
        return RowPolicies.passing(scan, Plans.positions(0, scan.variables().size()), all, _ -> true);
    }

    private void checkPolicies(List<Expression> taken, List<Expression> row) {
        Expression updates = anyOf(Effect.UPDATE, taken);
        Expression inserts = anyOf(Effect.INSERT, taken);
        List<RowPolicies.Check> checks = new ArrayList<>();
        if (correction.verb() == Correction.Verb.MERGE) {
            checks.add(check(Privilege.UPDATE, Access.Rows.EXISTING, updates));
            checks.add(check(Privilege.DELETE, Access.Rows.EXISTING, anyOf(Effect.DELETE, taken)));
        }
        checks.add(check(Privilege.UPDATE, Access.Rows.NEW, updates));
        checks.add(new RowPolicies.Check(Access.Rows.NEW, updates, sight()));
        checks.add(check(Privilege.INSERT, Access.Rows.NEW, inserts));
        if (!correction.returning().isEmpty()) {
            checks.add(new RowPolicies.Check(Access.Rows.NEW, inserts, sight()));
        }
        RowPolicies.check(block, table, old, row, checks);
    }

    private RowPolicies.Check check(Privilege command, Access.Rows rows, Expression applies) {
        return new RowPolicies.Check(rows, applies, tests(command, rows));
    }

    private Namespace.Target target(Privilege needed) {
        return outer.binding()
                .lookups()
                .target(TableNames.of(correction.target().path()), needed);
    }

    /** The columns of its RETURNING. They follow the row's segment and position, or else the one that has no name. */
    public static List<Column> returned(Plan plan, Correction correction) {
        List<Column> columns = plan.columns();
        int first = correction.addsRows()
                ? columns.stream().map(Column::name).toList().indexOf("") + 1
                : 2;
        return columns.subList(first, columns.size());
    }

    private Plan changes() {
        if (correction.where() != null) {
            new Subqueries(scopeOf(Sides.BOTH)).restrict(correction.where(), "WHERE");
        }
        if (correction.from().size() > 1
                && (correction.addsRows() || !correction.returning().isEmpty())) {
            // A row with several partners takes its values from any one.
            block.replace(WindowStep.firstRows(block.relation(), List.of(segment, position), List.of(), 0, 1));
        }
        List<Expression> taken = chooseActions();
        List<Expression> row = correction.addsRows() ? newRow(taken) : old;
        checkPolicies(taken, row);
        List<Expression> values = new ArrayList<>(List.of(segment, position));
        List<Column> columns = new ArrayList<>(List.of(Table.SEGMENT, Table.POSITION));
        if (correction.addsRows()) {
            values.addAll(0, row);
            values.add(Conditions.not(anyOf(Effect.DELETE, taken)));
            columns = RowChanges.of(table).columns();
        }
        List<String> names = new ArrayList<>(columns.stream().map(Column::name).toList());
        for (Field field : returned(row)) {
            values.add(field.term().value());
            names.add(field.name());
        }
        return block.relation().project(values, names, correction.verb().name());
    }

    /** Drops the rows to which nothing is done. Returns, for each action, whether a row takes it. */
    private List<Expression> chooseActions() {
        if (correction.verb() != Correction.Verb.MERGE) {
            return List.of(Expression.TRUE);
        }
        List<Expression> cases = new ArrayList<>();
        SubqueryGuard rest = SubqueryGuard.NONE;
        for (Action action : correction.actions()) {
            Expression applies = has(action.sides());
            if (action.condition() != null) {
                Expression condition = new ExpressionBinder(scopeOf(action.sides()), rest.ifTrue(applies))
                        .condition(action.condition(), "WHEN");
                applies = Conditions.choose(applies, condition, Literals.FALSE);
            }
            rest = rest.unlessTrue(applies);
            Literal number = Literals.bigint(action.effect() == Effect.NOTHING ? -1 : cases.size() / 2);
            cases.addAll(List.of(applies, number));
        }
        cases.add(Literals.bigint(-1));
        Expression chosen = block.compute(Conditions.choose(cases.toArray(Expression[]::new)));
        block.filterLate(Expressions.test(Function.GREATER, chosen, Literals.bigint(-1)));
        return IntStream.range(0, correction.actions().size())
                .<Expression>mapToObj(number -> Expressions.test(Function.EQUAL, chosen, Literals.bigint(number)))
                .toList();
    }

    private Expression has(Sides sides) {
        return switch (sides) {
            case BOTH ->
                Expressions.and(List.of(
                        Expressions.test(Function.IS_NOT_NULL, segment),
                        Expressions.test(Function.IS_NOT_NULL, sourceMark)));
            case ONLY_TARGET -> Expressions.test(Function.IS_NULL, sourceMark);
            case ONLY_SOURCE -> Expressions.test(Function.IS_NULL, segment);
        };
    }

    private Expression anyOf(Effect effect, List<Expression> taken) {
        List<Expression> some = IntStream.range(0, taken.size())
                .filter(number -> correction.actions().get(number).effect() == effect)
                .mapToObj(taken::get)
                .toList();
        return some.isEmpty() ? Literals.FALSE : Conditions.or(some);
    }

    /** A row that a MERGE deletes has its old values. A dropped column is NULL in all. */
    private List<Expression> newRow(List<Expression> taken) {
        List<Expression> row = new ArrayList<>();
        table.columns().forEach(column -> row.add(new Literal(null, column.type())));
        table.visibleOrdinals().forEach(ordinal -> row.set(ordinal, old.get(ordinal)));
        for (int number = 0; number < taken.size(); number++) {
            Expression takes = taken.get(number);
            assigned(correction.actions().get(number), takes)
                    .forEach((ordinal, value) -> row.set(
                            ordinal,
                            takes.equals(Expression.TRUE) ? value : Conditions.choose(takes, value, row.get(ordinal))));
        }
        return row;
    }

    /** By ordinal, and of the columns' own types. */
    private Map<Integer, Expression> assigned(Action action, Expression takes) {
        Map<Integer, Expression> values = new HashMap<>();
        for (Assignment assignment : action.assignments()) {
            List<Integer> ordinals = ordinalsOf(assignment);
            ordinals.forEach(ordinal ->
                    target.access().require(Privilege.valueOf(action.effect().name()), ordinal));
            List<TypedExpression> terms = termsOf(assignment, ordinals, scopeOf(action.sides()), takes);
            for (int index = 0; index < ordinals.size(); index++) {
                Column column = table.column(ordinals.get(index));
                if (values.put(ordinals.get(index), Coercions.store(terms.get(index), column)) != null) {
                    throw action.effect() == Effect.INSERT
                            ? new SqlException(
                                    SqlState.DUPLICATE_COLUMN,
                                    "column \"%s\" specified more than once".formatted(column.name()))
                            : Syntax.syntaxError("multiple assignments to same column \"%s\"".formatted(column.name()));
                }
            }
        }
        if (action.effect() == Effect.INSERT) {
            table.visibleOrdinals()
                    .forEach(ordinal -> values.computeIfAbsent(
                            ordinal, _ -> Coercions.store(defaultOf(ordinal), table.column(ordinal))));
        }
        return values;
    }

    private List<Integer> ordinalsOf(Assignment assignment) {
        List<Integer> visible = table.visibleOrdinals();
        if (assignment.columns().isEmpty()) {
            return visible.subList(
                    0, Math.min(visible.size(), assignment.values().size()));
        }
        return assignment.columns().stream()
                .map(name -> visible.stream()
                        .filter(ordinal -> table.column(ordinal).name().equals(name))
                        .findFirst()
                        .orElseThrow(() -> new SqlException(
                                SqlState.UNDEFINED_COLUMN,
                                "column \"%s\" of relation \"%s\" does not exist".formatted(name, table.name()))))
                .toList();
    }

    private List<TypedExpression> termsOf(
            Assignment assignment, List<Integer> ordinals, Scope scope, Expression takes) {
        if (assignment.query() != null) {
            // A second row would change the target's row twice, which is refused with the error that this needs.
            Result result = outer.binding()
                    .draws()
                    .unlessCorrelated(() -> QueryBinder.bind(scope, assignment.query()))
                    .computed();
            requireCount(result.fields().size(), ordinals);
            block.join(JoinKind.LEFT, result.relation(), takes);
            return result.terms();
        }
        requireCount(assignment.values().size(), ordinals);
        SubqueryGuard guard = takes.equals(Expression.TRUE) ? SubqueryGuard.NONE : SubqueryGuard.NONE.ifTrue(takes);
        List<TypedExpression> terms = new ArrayList<>();
        for (ExpressionNode value : assignment.values()) {
            terms.add(
                    value instanceof ExpressionNode.DefaultValue
                            ? defaultOf(ordinals.get(terms.size()))
                            : new ExpressionBinder(scope, guard).term(value));
        }
        return terms;
    }

    private static void requireCount(int values, List<Integer> ordinals) {
        if (values != ordinals.size()) {
            throw Syntax.syntaxError("%d values are given for %d columns".formatted(values, ordinals.size()));
        }
    }

    private TypedExpression defaultOf(int ordinal) {
        return TypedExpression.of(Defaults.of(outer.binding(), target, ordinal));
    }

    /** The target's names stand for the row as it is afterwards. */
    private List<Field> returned(List<Expression> row) {
        if (correction.returning().isEmpty()) {
            return List.of();
        }
        Names changed = namesOf(Returning.asStored(table, row));
        Map<String, List<Field>> others = new HashMap<>(allNames.tables());
        others.keySet().removeAll(targetNames.tables().keySet());
        List<Field> columns = allNames.columns();
        Names rest =
                new Names(columns.subList(targetNames.columns().size(), columns.size()), others, allNames.markers());
        Scope scope = outer.inside(
                block, correction.verb() == Correction.Verb.MERGE ? rest.plus(changed) : changed.plus(rest));
        return Returning.fields(scope, correction.returning());
    }

    private Names namesOf(List<Expression> row) {
        List<Field> fields = Returning.columnsOf(table, row);
        columnsRead.add(Returning.requireWhenRead(outer.binding(), target, fields));
        boolean hasAlias = !correction.alias().equals(correction.target().path().getLast());
        return Names.ofRelation(
                correction.alias(),
                hasAlias ? correction.alias() : RelationName.of(table.name()).qualified(),
                fields);
    }

    private Scope scopeOf(Sides sides) {
        return outer.inside(
                block,
                switch (sides) {
                    case BOTH -> allNames;
                    case ONLY_TARGET -> targetNames;
                    case ONLY_SOURCE -> sourceNames;
                });
    }
}
