package dev.tideline.plan.rewrite;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/** Collects the expressions that a step needs as columns, each once. */
final class Projector {
    private final Plan input;
    private final List<Column> available;
    private final List<Expression> expressions = new ArrayList<>();
    private final List<Column> columns = new ArrayList<>();

    private Projector(Plan input) {
        this.input = input;
        this.available = input.columns();
    }

    /** Starts with all of the input's columns, in their places. */
    static Projector extending(Plan input) {
        Projector projector = new Projector(input);
        projector.expressions.addAll(Expressions.references(projector.available));
        projector.columns.addAll(projector.available);
        return projector;
    }

    /** Sees any plan as a projection, if need be of all its columns. */
    static Plan.Project view(Plan plan) {
        if (plan instanceof Plan.Project project) {
            return project;
        }
        List<Column> columns = plan.columns();
        return new Plan.Project(plan, Expressions.references(columns), columns);
    }

    static boolean onlyCopies(Plan.Project project) {
        return project.expressions().stream().allMatch(Reference.class::isInstance);
    }

    /** Returns the column that will hold the expression. */
    int add(Expression expression) {
        if (expression instanceof Reference reference) {
            return reference.column();
        }
        if (!expressions.contains(expression)) {
            expressions.add(expression);
            columns.add(new Column(Expressions.print(expression, available), expression.type(), true));
        }
        return expressions.indexOf(expression);
    }

    int width() {
        return columns.size();
    }

    Plan build() {
        return width() == available.size() ? input : new Plan.Project(input, expressions, columns);
    }
}
