package dev.tideline.sql.typing;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Tells which of a query's decimals have a scale that somebody declared: a table's column, or a cast to NUMERIC(p,s). A
 * table that is made from the query rounds later values to those. The others are plain NUMERICs in PostgreSQL, which never round.
 */
public final class DeclaredScales {
    /** The very literals that marked casts were folded into. */
    private final Set<Expression> constants = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Folds as the given folder does, and remembers which constants were marked. */
    public UnaryOperator<Expression> watching(UnaryOperator<Expression> folder) {
        return expression -> {
            Expression folded = folder.apply(expression);
            if (folded instanceof Literal(Object value, Type type) && isDeclared(expression, _ -> false)) {
                folded = new Literal(value, type);
                constants.add(folded);
            }
            return folded;
        };
    }

    /** Marks the result of a cast that was written with a scale. Nothing else makes a cast to a value's own type. */
    static Expression mark(Expression cast) {
        return new Call(Function.CAST, List.of(cast), cast.type());
    }

    /** The columns of a table that is made from a plan whose casts are marked. */
    public List<Column> columns(Plan plan) {
        List<Boolean> declared = declared(plan);
        List<Column> columns = new ArrayList<>();
        for (Column column : plan.columns()) {
            Column plain = new Column(column.name(), column.type(), true);
            boolean open = column.type().kind() == Type.Kind.DECIMAL && !declared.get(columns.size());
            columns.add(open ? plain.withoutRounding() : plain);
        }
        return columns;
    }

    private List<Boolean> declared(Plan plan) {
        List<List<Boolean>> inputs = plan.inputs().stream().map(this::declared).toList();
        int width = plan.columns().size();
        List<Boolean> leading = switch (plan) {
            case Plan.Scan scan ->
                scan.columns().stream().map(column -> !column.refusesRounding()).toList();
            case Plan.Project project ->
                project.expressions().stream()
                        .map(value -> isDeclared(value, inputs.getFirst()::get))
                        .toList();
            case Plan.Grouped grouped ->
                grouped.keys().stream().map(inputs.getFirst()::get).toList();
            case Plan.Union _, Plan.SetOperation _ ->
                IntStream.range(0, width)
                        .mapToObj(column -> inputs.stream().allMatch(input -> input.get(column)))
                        .toList();
            case Plan.Unary _, Plan.Join _ ->
                inputs.stream().flatMap(List::stream).toList();
            case Plan.Leaf _, Plan.Recursion _ -> List.of();
        };
        List<Boolean> all = new ArrayList<>(leading.subList(0, Math.min(width, leading.size())));
        all.addAll(Collections.nCopies(width - all.size(), false));
        return all;
    }

    private boolean isDeclared(Expression value, IntPredicate input) {
        if (!(value instanceof Call call)) {
            return value instanceof Reference reference ? input.test(reference.column()) : constants.contains(value);
        }
        return switch (call.function()) {
            case CAST -> call.arguments().getFirst().type().equals(call.type());
            case COALESCE, GREATEST, LEAST ->
                call.arguments().stream().allMatch(argument -> isDeclared(argument, input));
            default -> false;
        };
    }
}
