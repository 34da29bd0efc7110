package dev.tideline.server.session;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.sql.Statement;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.TypeNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls with an effect among a query's outputs. An expression may be worked out twice, or for a row that is later dropped,
 * so it cannot have one. The query therefore gives only the calls' arguments, and the session acts on the rows that it has given.
 *
 * @param query with each call's arguments in the place of the call
 */
public record EffectCalls(Statement.Query query, List<SelectItem> outputs) {
    enum Effect {
        PG_CANCEL_BACKEND(Type.Kind.BOOLEAN, "int4"),
        PG_TERMINATE_BACKEND(Type.Kind.BOOLEAN, "int4"),
        SET_CONFIG(Type.Kind.TEXT, "text text bool"),
        SETVAL(Type.Kind.BIGINT, "text int8,text int8 bool"),
        PG_ADVISORY_LOCK(Type.Kind.TEXT, LOCK_KEYS),
        PG_ADVISORY_LOCK_SHARED(Type.Kind.TEXT, LOCK_KEYS),
        PG_ADVISORY_XACT_LOCK(Type.Kind.TEXT, LOCK_KEYS),
        PG_ADVISORY_XACT_LOCK_SHARED(Type.Kind.TEXT, LOCK_KEYS),
        PG_TRY_ADVISORY_LOCK(Type.Kind.BOOLEAN, LOCK_KEYS),
        PG_TRY_ADVISORY_LOCK_SHARED(Type.Kind.BOOLEAN, LOCK_KEYS),
        PG_TRY_ADVISORY_XACT_LOCK(Type.Kind.BOOLEAN, LOCK_KEYS),
        PG_TRY_ADVISORY_XACT_LOCK_SHARED(Type.Kind.BOOLEAN, LOCK_KEYS),
        PG_ADVISORY_UNLOCK(Type.Kind.BOOLEAN, LOCK_KEYS),
        PG_ADVISORY_UNLOCK_SHARED(Type.Kind.BOOLEAN, LOCK_KEYS),
        PG_ADVISORY_UNLOCK_ALL(Type.Kind.TEXT, "");

        private final Type.Kind result;

        /** Each overload's types, with commas between the overloads. */
        private final String parameters;

        Effect(Type.Kind result, String parameters) {
            this.result = result;
            this.parameters = parameters;
        }

        private Optional<List<String>> parameterTypes(int count) {
            return Stream.of(parameters.split(",", -1))
                    .map(types -> types.isEmpty() ? List.<String>of() : List.of(types.split(" ")))
                    .filter(types -> types.size() == count)
                    .findFirst();
        }
    }

    /** @param place its column in {@link #query}, or that of its call's first argument */
    private record Output(int place, Optional<SelectItem> call) {}

    /** Gives the call's value. It is told whether the statement makes no other call. */
    interface Action {
        @Nullable
        Object apply(Effect effect, List<@Nullable Object> arguments, boolean isOnlyCall);
    }

    private static final String LOCK_KEYS = "int8,int4 int4";

    /** The name of the column with a call's first argument. A star has as many columns as binding finds, and no SQL text has a NUL. */
    private static final String CALL = "\0call";

    private static final int MAX_ROWS = 10_000;
    private static final Map<String, Effect> BY_NAME = Stream.of(Effect.values())
            .collect(Collectors.toMap(effect -> effect.name().toLowerCase(Locale.ROOT), effect -> effect));

    /** Empty unless such a call is the whole of an output of a plain SELECT. */
    public static Optional<EffectCalls> in(Statement statement) {
        if (statement instanceof Statement.Query query && query.tree() instanceof Select select && !select.distinct()) {
            for (SelectItem item : select.items()) {
                if (effectOf(item) != null
                        && (select.groupBy().isEmpty() || select.items().size() == 1)) {
                    Select plain = select.withItems(select.items().stream()
                            .flatMap(EffectCalls::arguments)
                            .toList());
                    return Optional.of(new EffectCalls(new Statement.Query(plain, query.parameters()), select.items()));
                }
            }
        }
        return Optional.empty();
    }

    /** Takes those of {@link #query}. */
    List<Column> columns(List<Column> given) {
        return outputsAmong(given).stream()
                .map(output -> output.call()
                        .map(item -> new Column(
                                Objects.requireNonNullElse(item.alias(), ((FunctionCall) item.value()).name()),
                                Type.of(Objects.requireNonNull(effectOf(item)).result, 0, 0),
                                true))
                        .orElseGet(() -> given.get(output.place())))
                .toList();
    }

    private List<Output> outputsAmong(List<Column> given) {
        Iterator<SelectItem> calls =
                outputs.stream().filter(item -> effectOf(item) != null).iterator();
        List<Output> found = new ArrayList<>();
        for (int at = 0;
                at < given.size();
                at += found.getLast().call().map(EffectCalls::width).orElse(1)) {
            found.add(new Output(at, given.get(at).name().equals(CALL) ? Optional.of(calls.next()) : Optional.empty()));
        }
        return found;
    }

    /** Reads the rows of {@link #query} to their end and closes them, and then makes the calls. */
    Rows make(Rows rows, Action action) {
        List<List<@Nullable Object>> given = new ArrayList<>();
        try (rows) {
            rows.deliver(Long.MAX_VALUE, batch -> {
                if (given.size() + batch.size() > MAX_ROWS) {
                    throw new SqlException(
                            SqlState.RESOURCE_LIMIT,
                            "One statement may signal at most %,d connections, or change as many settings."
                                    .formatted(MAX_ROWS));
                }
                for (int row = 0; row < batch.size(); row++) {
                    given.add(new ArrayList<>());
                    for (int column = 0; column < rows.columns().size(); column++) {
                        given.getLast().add(batch.column(column).get(row));
                    }
                }
            });
        }
        List<Output> places = outputsAmong(rows.columns());
        boolean isOnlyCall = given.size() == 1
                && places.stream().filter(place -> place.call().isPresent()).count() == 1;
        List<List<@Nullable Object>> made = new ArrayList<>();
        for (List<@Nullable Object> row : given) {
            made.add(make(row, places, isOnlyCall, action));
        }
        return Rows.of(columns(rows.columns()), made);
    }

    private static List<@Nullable Object> make(
            List<@Nullable Object> given, List<Output> places, boolean isOnlyCall, Action action) {
        List<@Nullable Object> row = new ArrayList<>();
        for (Output output : places) {
            int at = output.place();
            SelectItem call = output.call().orElse(null);
            row.add(
                    call == null
                            ? given.get(at)
                            : action.apply(
                                    Objects.requireNonNull(effectOf(call)),
                                    given.subList(at, at + width(call)),
                                    isOnlyCall));
        }
        return row;
    }

    /** A call with no arguments is given a NULL, since a query needs an output. */
    private static int width(SelectItem call) {
        return Math.max(1, ((FunctionCall) call.value()).arguments().size());
    }

    private static @Nullable Effect effectOf(SelectItem item) {
        if (!(item.value() instanceof FunctionCall call) || call.distinct() || call.hasAggregateClause()) {
            return null;
        }
        Effect effect = BY_NAME.get(call.name());
        return effect != null && effect.parameterTypes(call.arguments().size()).isPresent() ? effect : null;
    }

    private static Stream<SelectItem> arguments(SelectItem item) {
        Effect effect = effectOf(item);
        if (effect == null) {
            return Stream.of(item);
        }
        Span span = item.span();
        List<String> types = effect.parameterTypes(
                        ((FunctionCall) item.value()).arguments().size())
                .orElseThrow();
        if (types.isEmpty()) {
            return Stream.of(new SelectItem(new ExpressionNode.NullLiteral(span), CALL, span));
        }
        return IntStream.range(0, types.size())
                .mapToObj(index -> new SelectItem(
                        new ExpressionNode.Cast(
                                ((FunctionCall) item.value()).arguments().get(index),
                                new TypeNode(new TypeName(types.get(index), List.of()), "", 0, span),
                                span),
                        index == 0 ? CALL : null,
                        span));
    }
}
