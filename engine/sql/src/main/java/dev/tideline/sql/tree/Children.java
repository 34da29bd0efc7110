package dev.tideline.sql.tree;

import dev.tideline.columns.Cancellation;
import dev.tideline.sql.tree.ExpressionNode.ArraySubquery;
import dev.tideline.sql.tree.ExpressionNode.ArrayValue;
import dev.tideline.sql.tree.ExpressionNode.AtTimeZone;
import dev.tideline.sql.tree.ExpressionNode.Between;
import dev.tideline.sql.tree.ExpressionNode.BooleanLiteral;
import dev.tideline.sql.tree.ExpressionNode.Case;
import dev.tideline.sql.tree.ExpressionNode.Cast;
import dev.tideline.sql.tree.ExpressionNode.Collate;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.Comparison;
import dev.tideline.sql.tree.ExpressionNode.DefaultValue;
import dev.tideline.sql.tree.ExpressionNode.Exists;
import dev.tideline.sql.tree.ExpressionNode.FieldAccess;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.InList;
import dev.tideline.sql.tree.ExpressionNode.InSubquery;
import dev.tideline.sql.tree.ExpressionNode.Infix;
import dev.tideline.sql.tree.ExpressionNode.Is;
import dev.tideline.sql.tree.ExpressionNode.JsonPathCall;
import dev.tideline.sql.tree.ExpressionNode.Like;
import dev.tideline.sql.tree.ExpressionNode.Logical;
import dev.tideline.sql.tree.ExpressionNode.NamedArgument;
import dev.tideline.sql.tree.ExpressionNode.Not;
import dev.tideline.sql.tree.ExpressionNode.NullLiteral;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.ExpressionNode.Placeholder;
import dev.tideline.sql.tree.ExpressionNode.Prefix;
import dev.tideline.sql.tree.ExpressionNode.QuantifiedArray;
import dev.tideline.sql.tree.ExpressionNode.QuantifiedSubquery;
import dev.tideline.sql.tree.ExpressionNode.Row;
import dev.tideline.sql.tree.ExpressionNode.Slice;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.ExpressionNode.Subquery;
import dev.tideline.sql.tree.ExpressionNode.Subscript;
import dev.tideline.sql.tree.ExpressionNode.VariadicArgument;
import dev.tideline.sql.tree.FromNode.Aliased;
import dev.tideline.sql.tree.FromNode.DerivedTable;
import dev.tideline.sql.tree.FromNode.Join;
import dev.tideline.sql.tree.FromNode.Match;
import dev.tideline.sql.tree.FromNode.Sampled;
import dev.tideline.sql.tree.FromNode.TableFunction;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.GroupingNode.Cube;
import dev.tideline.sql.tree.GroupingNode.GroupingSets;
import dev.tideline.sql.tree.GroupingNode.Keys;
import dev.tideline.sql.tree.GroupingNode.Rollup;
import dev.tideline.sql.tree.QueryNode.Locking;
import dev.tideline.sql.tree.QueryNode.Ordered;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.QueryNode.SetOperation;
import dev.tideline.sql.tree.QueryNode.ValuesList;
import dev.tideline.sql.tree.QueryNode.With;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is inside each kind of node. Every walk over a tree comes through here, so this is where one is cancelled. */
final class Children {
    private final List<SyntaxNode> found = new ArrayList<>();

    private Children() {}

    static List<SyntaxNode> of(SyntaxNode node) {
        Cancellation.check();
        return new Children().inside(node).found;
    }

    private Children inside(SyntaxNode node) {
        return switch (node) {
            case ExpressionNode expression -> inExpression(expression);
            case QueryNode query -> inQuery(query);
            case FromNode item -> inFrom(item);
            case SelectItem item -> and(item.value());
            case SortItem item -> and(item.value());
            case Keys keys -> and(keys.keys());
            case Rollup rollup -> and(rollup.members());
            case Cube cube -> and(cube.members());
            case GroupingSets sets -> and(sets.members());
            case WindowNode window ->
                and(window.partition()).and(window.order()).inFrame(window.frame());
            case CommonTable table ->
                and(table.key())
                        .and(table.query())
                        .and(table.cycle() == null ? List.of() : table.cycle().marks());
        };
    }

    private Children inExpression(ExpressionNode node) {
        return switch (node) {
            case ColumnName _,
                    Star _,
                    NumberLiteral _,
                    StringLiteral _,
                    BooleanLiteral _,
                    NullLiteral _,
                    Placeholder _,
                    DefaultValue _ -> this;
            case Cast cast -> and(cast.value());
            case FunctionCall call ->
                and(call.arguments()).and(call.order()).and(call.withinGroup()).and(call.filter());
            case NamedArgument argument -> and(argument.value());
            case VariadicArgument argument -> and(argument.array());
            case Over over -> and(over.call()).and(over.window());
            case Prefix prefix -> and(prefix.operand());
            case Infix infix -> and(infix.left()).and(infix.right());
            case Comparison comparison -> and(comparison.left()).and(comparison.right());
            case Logical logical -> and(logical.operands());
            case Not not -> and(not.operand());
            case Is test -> and(test.value());
            case Between between -> and(between.value()).and(between.low()).and(between.high());
            case Like like -> and(like.value()).and(like.pattern()).and(like.escape());
            case InList in -> and(in.value()).and(in.candidates());
            case Case choice ->
                and(choice.operand()).inBranches(choice.branches()).and(choice.otherwise());
            case Row row -> and(row.members());
            case Subquery subquery -> and(subquery.query());
            case Exists exists -> and(exists.query());
            case InSubquery in -> and(in.value()).and(in.query());
            case QuantifiedSubquery test -> and(test.value()).and(test.query());
            case QuantifiedArray test -> and(test.value()).and(test.array());
            case ArrayValue array -> and(array.elements());
            case ArraySubquery array -> and(array.query());
            case Subscript subscript -> and(subscript.value()).and(subscript.index());
            case Slice slice -> and(slice.value()).and(slice.low()).and(slice.high());
            case FieldAccess access -> and(access.row());
            case JsonPathCall call -> and(call.document()).and(call.path()).inClauses(call.clauses());
            case Collate collate -> and(collate.value());
            case AtTimeZone at -> and(at.value()).and(at.zone());
        };
    }

    private Children inQuery(QueryNode node) {
        return switch (node) {
            case Select select ->
                and(select.distinctOn())
                        .and(select.items())
                        .and(select.from())
                        .and(select.where())
                        .and(select.groupBy())
                        .and(select.having())
                        .and(select.qualify())
                        .and(select.windows().stream()
                                .map(Select.NamedWindow::window)
                                .toList());
            case ValuesList values ->
                and(values.rows().stream().flatMap(List::stream).toList());
            case SetOperation operation -> and(operation.left()).and(operation.right());
            case With with -> and(with.tables()).and(with.body());
            case Ordered ordered ->
                and(ordered.query()).and(ordered.keys()).and(ordered.offset()).and(ordered.limit());
            case Locking locking -> and(locking.query());
        };
    }

    private Children inFrom(FromNode node) {
        return switch (node) {
            case TableName _ -> this;
            case FromNode.PastTable past -> and(past.table()).and(past.point());
            case DerivedTable table -> and(table.query());
            case TableFunction function ->
                and(function.members().stream().map(TableFunction.Member::call).toList());
            case Aliased aliased -> and(aliased.item());
            case Sampled sampled -> and(sampled.item()).and(sampled.arguments()).and(sampled.seed());
            case Join join ->
                and(join.left())
                        .and(join.right())
                        .and(
                                (join.match() instanceof Match.AsOf asOf ? asOf.among() : join.match())
                                                instanceof Match.On on
                                        ? on.condition()
                                        : null);
        };
    }

    private Children inBranches(List<Case.When> branches) {
        for (Case.When branch : branches) {
            found.addAll(branch.tests());
            found.add(branch.result());
        }
        return this;
    }

    private Children inClauses(JsonClauses clauses) {
        return and(clauses.passing())
                .and(clauses.onEmpty() == null ? null : clauses.onEmpty().value())
                .and(clauses.onError() == null ? null : clauses.onError().value());
    }

    private Children inFrame(@Nullable FrameClause frame) {
        return frame == null
                ? this
                : and(frame.start().offset()).and(frame.end().offset());
    }

    private Children and(@Nullable SyntaxNode child) {
        if (child != null) {
            found.add(child);
        }
        return this;
    }

    private Children and(List<? extends SyntaxNode> children) {
        found.addAll(children);
        return this;
    }
}
