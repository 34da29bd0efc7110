package dev.tideline.server.session;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Backends;
import dev.tideline.sql.Statement;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.TypeNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code SELECT pg_cancel_backend(pid) FROM ...}, or pg_terminate_backend. An expression may be worked out twice, or for a
 * row that is later dropped, so it cannot have an effect. The query therefore gives only the numbers, and the signals are
 * sent for the rows that it has given.
 *
 * @param pids the query, with the function's argument in the place of its call
 */
public record BackendSignal(Statement.Query pids, String column, boolean terminates) {
    private static final int MAX_SIGNALS = 10_000;
    private static final Set<String> NAMES = Set.of("pg_cancel_backend", "pg_terminate_backend");

    /** Empty unless such a call is the statement's only output. */
    public static Optional<BackendSignal> of(Statement statement) {
        if (!(statement instanceof Statement.Query query
                && query.tree() instanceof Select select
                && select.items().size() == 1
                && select.items().getFirst().value() instanceof FunctionCall call
                && NAMES.contains(call.name())
                && call.arguments().size() == 1
                && !call.distinct()
                && !call.hasAggregateClause()
                && !select.distinct())) {
            return Optional.empty();
        }
        Span span = call.span();
        ExpressionNode pid = new ExpressionNode.Cast(
                call.arguments().getFirst(), new TypeNode(new TypeName("int4", List.of()), "", 0, span), span);
        Select pids = new Select(
                false,
                select.distinctOn(),
                List.of(new SelectItem(pid, null, span)),
                select.from(),
                select.where(),
                select.groupBy(),
                select.distinctSets(),
                select.having(),
                select.windows(),
                select.span());
        return Optional.of(new BackendSignal(
                new Statement.Query(pids, query.parameters()),
                Objects.requireNonNullElse(select.items().getFirst().alias(), call.name()),
                call.name().equals("pg_terminate_backend")));
    }

    List<Column> columns() {
        return List.of(new Column(column, Type.BOOLEAN, true));
    }

    /** Reads the rows to their end, and closes them. */
    Rows send(Rows rows, Backends backends, Account by) {
        List<@Nullable Object> numbers = new ArrayList<>();
        try (rows) {
            rows.deliver(Long.MAX_VALUE, batch -> {
                if (numbers.size() + batch.size() > MAX_SIGNALS) {
                    throw new SqlException(
                            SqlState.RESOURCE_LIMIT,
                            "One statement may signal at most %,d connections.".formatted(MAX_SIGNALS));
                }
                IntStream.range(0, batch.size())
                        .forEach(row -> numbers.add(batch.column(0).get(row)));
            });
        }
        return Rows.of(
                columns(),
                numbers.stream()
                        .map(pid -> Collections.singletonList(
                                pid instanceof Long number
                                        ? Long.valueOf(backends.signal(number.intValue(), terminates, by) ? 1 : 0)
                                        : null))
                        .toList());
    }
}
