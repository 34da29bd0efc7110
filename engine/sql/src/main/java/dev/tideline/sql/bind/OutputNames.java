package dev.tideline.sql.bind;

import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.AtTimeZone;
import dev.tideline.sql.tree.ExpressionNode.Case;
import dev.tideline.sql.tree.ExpressionNode.Cast;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.Exists;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.ExpressionNode.Subquery;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Locking;
import dev.tideline.sql.tree.QueryNode.Ordered;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.QueryNode.SetOperation;
import dev.tideline.sql.tree.QueryNode.ValuesList;
import dev.tideline.sql.tree.QueryNode.With;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.typing.FixedDecimals;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Names an output that has no alias, as PostgreSQL does. A subquery with a star has its name only once it is bound. */
record OutputNames(Binding binding) {
    String of(SelectItem item) {
        return Optional.ofNullable(item.alias()).or(() -> own(item.value())).orElseGet(() -> switch (item.value()) {
            case Cast cast when cast.type().name().name().equals("char") -> "bpchar";
            case Cast cast -> cast.type().name().withoutSchema().replace("\"", "");
            case Case _ -> "case";
            default -> "?column?";
        });
    }

    /** A name that shows through casts. */
    private Optional<String> own(@Nullable ExpressionNode node) {
        return switch (node) {
            case ColumnName column -> Optional.of(column.path().getLast());
            case FunctionCall call
            when call.name().equals(FixedDecimals.NAME) ->
                call.arguments().size() == 1 ? own(call.arguments().getFirst()) : Optional.empty();
            case FunctionCall call
            when call.body() != FunctionCall.Body.NONE -> Optional.of(FunctionCalls.bareName(call));
            case FunctionCall call -> Optional.of(UserAggregates.nameIn(call).orElse(call.name()));
            case ExpressionNode.Star star ->
                Optional.ofNullable(binding.starNames().get(star));
            case Over over -> own(over.call());
            case Cast cast -> own(cast.value());
            case Case choice -> own(choice.otherwise());
            case Subquery subquery -> ofOutput(subquery.query());
            case ExpressionNode.ArrayValue _, ExpressionNode.ArraySubquery _ -> Optional.of("array");
            case ExpressionNode.Row _ -> Optional.of("row");
            case ExpressionNode.Subscript subscript -> own(subscript.value());
            case ExpressionNode.Slice slice -> own(slice.value());
            case ExpressionNode.Collate collate -> own(collate.value());
            case ExpressionNode.FieldAccess access -> Optional.ofNullable(access.field());
            case Exists _ -> Optional.of("exists");
            case AtTimeZone _ -> Optional.of("timezone");
            case null, default -> Optional.empty();
        };
    }

    private Optional<String> ofOutput(QueryNode query) {
        return switch (query) {
            case Select select -> select.items().stream().findFirst().map(this::of);
            case ValuesList _ -> Optional.empty();
            case SetOperation operation -> ofOutput(operation.left());
            case With with -> ofOutput(with.body());
            case Ordered ordered -> ofOutput(ordered.query());
            case Locking locking -> ofOutput(locking.query());
        };
    }
}
