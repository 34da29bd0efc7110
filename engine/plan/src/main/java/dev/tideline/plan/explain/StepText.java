package dev.tideline.plan.explain;

import dev.tideline.columns.Column;
import dev.tideline.plan.ExpressionText;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One line that says what a step does. */
public final class StepText {
    private StepText() {}

    public static String of(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan -> "Scan " + scan.table().name() + " (" + names(scan.columns()) + ")";
            case Plan.Rows rows ->
                "Values, " + rows.rows().size() + (rows.rows().size() == 1 ? " row" : " rows");
            case Plan.WorkTable found -> "Found so far (" + names(found.columns()) + ")";
            case Plan.RemoteSource received -> "Receive (" + names(received.columns()) + ")";
            case Plan.Filter filter -> "Filter " + Expressions.print(filter.condition(), filter.columns());
            case Plan.Project project -> "Project " + projection(project);
            case Plan.Aggregate grouping when grouping.calls().isEmpty() -> "Distinct " + names(grouping.keyColumns());
            case Plan.Aggregate grouping ->
                "Aggregate " + String.join(", ", calls(grouping))
                        + (grouping.keys().isEmpty() ? "" : " by " + names(grouping.keyColumns()));
            case Plan.Having having -> having(having);
            case Plan.Sort sort ->
                (sort.limit() == Plan.Sort.ALL ? "Sort" : "Top " + sort.limit()) + " by "
                        + order(sort.keys(), sort.columns());
            case Plan.Unnest unnest ->
                "Unnest "
                        + names(unnest.arrays().stream()
                                .map(unnest.input().columns()::get)
                                .toList());
            case Plan.Window window -> window(window);
            case Plan.Limit limit ->
                "Limit " + (limit.count() == Long.MAX_VALUE ? "all" : limit.count())
                        + (limit.offset() == 0 ? "" : " after " + limit.offset());
            case Plan.Join join -> join(join);
            case Plan.Union _ -> "Union all";
            case Plan.SetOperation tally ->
                tally.kind() == Plan.SetOperation.Kind.INTERSECT ? "Intersect all" : "Except all";
            case Plan.Recursion recursion ->
                "Recursive union" + (recursion.distinct() ? " (" : " all (") + names(recursion.columns()) + ")"
                        + recursion
                                .best()
                                .map(best -> ", following only a better "
                                        + recursion.columns().get(best.column()).name())
                                .orElse("");
        };
    }

    private static String projection(Plan.Project project) {
        List<Column> input = project.input().columns();
        List<String> items = new ArrayList<>();
        for (int column = 0; column < project.columns().size(); column++) {
            String value = Expressions.print(project.expressions().get(column), input);
            String name = project.columns().get(column).name();
            items.add(value.equals(name) ? name : value + " AS " + name);
        }
        return items.isEmpty() ? "no columns" : String.join(", ", items);
    }

    private static String having(Plan.Having having) {
        List<String> names =
                new ArrayList<>(having.keyColumns().stream().map(Column::name).toList());
        names.addAll(calls(having));
        return "Keys (" + names(having.keyColumns()) + ") having " + ExpressionText.of(having.condition(), names);
    }

    private static List<String> calls(Plan.Grouped grouped) {
        return grouped.calls().stream()
                .map(call -> call.print(grouped.input().columns()))
                .toList();
    }

    private static String window(Plan.Window window) {
        List<Column> input = window.input().columns();
        return "Window " + names(window.calls().stream().map(WindowCall::result).toList())
                + (window.partition().isEmpty()
                        ? ""
                        : " within "
                                + names(window.partition().stream()
                                        .map(input::get)
                                        .toList()))
                + (window.order().isEmpty() ? "" : " by " + order(window.order(), input));
    }

    static String order(List<SortKey> keys, List<Column> columns) {
        return keys.stream()
                .map(key -> columns.get(key.column()).name()
                        + (key.descending() ? " DESC" : "")
                        + (key.nullsFirst() == key.descending()
                                ? ""
                                : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
                .collect(Collectors.joining(", "));
    }

    private static String join(Plan.Join join) {
        List<Column> left = join.left().columns();
        List<Column> right = join.right().columns();
        List<String> conditions = new ArrayList<>();
        for (Plan.Join.Key key : join.keys()) {
            conditions.add(left.get(key.left()).name()
                    + (key.nullsMatch() ? " IS NOT DISTINCT FROM " : " = ")
                    + right.get(key.right()).name());
        }
        if (!Expressions.isTrue(join.residual())) {
            conditions.add("("
                    + Expressions.print(
                            join.residual(),
                            Stream.concat(left.stream(), right.stream()).toList()) + ")");
        }
        String kind = switch (join.kind()) {
            case INNER -> conditions.isEmpty() ? "Cross" : "Inner";
            case LEFT -> "Left";
            case FULL -> "Full";
            case SEMI -> "Semi";
            case ANTI -> "Anti";
            case NOT_IN -> "NOT IN";
        };
        return kind + " join" + (conditions.isEmpty() ? "" : " on " + String.join(" AND ", conditions));
    }

    static String names(List<Column> columns) {
        return columns.stream().map(Column::name).collect(Collectors.joining(", "));
    }
}
