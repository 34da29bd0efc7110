package dev.tideline.server.source;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.catalog.state.SourceDefinition;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.table.MessageTarget;
import dev.tideline.columns.table.MessageTarget.Tombstones;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.access.Account;
import dev.tideline.server.gateway.MessageStatement;
import dev.tideline.server.kafka.BadMessages;
import dev.tideline.server.kafka.BatchMustEnd;
import dev.tideline.server.kafka.JsonMembers;
import dev.tideline.server.kafka.KafkaMessage;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Session;
import dev.tideline.server.session.UnattendedClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Saves messages and their offsets in one ordinary transaction of the source's owner, and finds out which are bad. For one thread. */
final class MessageSaver {
    /** Their keys become the parameters of one DELETE. */
    private static final int MOST_TOMBSTONES = 2000;

    private static final int LONGEST_ERROR = 1000;

    private final Catalog catalog;
    private final Database database;
    private final KafkaSource source;
    private final SourceDefinition definition;
    private final BooleanSupplier isStopped;
    private final Supplier<Duration> lockTimeout;
    private final boolean readsJson;
    private final boolean readsKeyOrWhole;
    private final JsonMembers members;

    MessageSaver(
            Catalog catalog,
            Database database,
            KafkaSource source,
            BooleanSupplier isStopped,
            Supplier<Duration> lockTimeout) {
        this.catalog = catalog;
        this.database = database;
        this.source = source;
        this.definition = source.definition();
        this.isStopped = isStopped;
        this.lockTimeout = lockTimeout;
        List<MessageTarget.Origin> origins = definition.targets().stream()
                .flatMap(target -> target.fields().stream())
                .map(MessageTarget.Field::origin)
                .toList();
        this.readsJson = origins.stream().anyMatch(origin -> !origin.path().isEmpty());
        this.readsKeyOrWhole = origins.stream()
                .anyMatch(origin ->
                        origin.part() == MessageTarget.Part.KEY || origin.part() == MessageTarget.Part.MESSAGE);
        this.members = new JsonMembers(origins);
    }

    /** Saves as many of the first messages as it can in one commit. If the very first stops the source, it says why instead. */
    Optional<SqlException> saveSome(PendingMessages pending, long maxBytes) throws IOException {
        List<KafkaMessage> all = pending.messages();
        NavigableMap<Integer, SqlException> bad = new TreeMap<>();
        int count = screen(all.subList(0, RowSizes.fitting(all, maxBytes, definition, catalog.local())), bad);
        while (true) {
            if (definition.rejects().isEmpty() && !bad.isEmpty()) {
                if (bad.firstKey() == 0) {
                    return Optional.of(stopping(all.getFirst(), bad.firstEntry().getValue()));
                }
                count = Math.min(count, bad.firstKey());
            }
            int[] good = IntStream.range(0, count)
                    .filter(place -> !bad.containsKey(place))
                    .toArray();
            try {
                commit(pending, count, good, bad.headMap(count));
                pending.noteSaved(count);
                return Optional.empty();
            } catch (BatchMustEnd end) {
                count = good[end.place()];
            } catch (BadMessages found) {
                found.causes().forEach((index, cause) -> bad.put(good[index], cause));
            } catch (SqlException failure) {
                if (failure.state() == SqlState.RESOURCE_LIMIT && count > 0) {
                    if (count == 1) {
                        return Optional.of(stopping(all.getFirst(), failure));
                    }
                    count /= 2;
                    continue;
                }
                // Only the table's other rows show this one, as with a second key. So it is found by halves.
                // A message's own values fit by now, so what overflows is the table's, such as its identity.
                if (!MessageStatement.mayBeOfAMessage(failure)
                        || failure.state() == SqlState.OVERFLOW
                        || good.length == 0) {
                    throw failure;
                } else if (good.length == 1) {
                    bad.put(good[0], failure);
                } else {
                    count = good[good.length / 2];
                }
            }
        }
    }

    /** Finds those that are bad for any table. Returns how many may share a commit. */
    private int screen(List<KafkaMessage> messages, Map<Integer, SqlException> bad) {
        int tombstones = 0;
        for (int place = 0; place < messages.size(); place++) {
            Utf8Span value = messages.get(place).value();
            if (value == null && definition.tombstones() == Tombstones.DELETE && ++tombstones > MOST_TOMBSTONES) {
                return place;
            }
            try {
                if (value == null && definition.tombstones() == Tombstones.REFUSE) {
                    throw new SqlException(
                            SqlState.NULL_NOT_ALLOWED,
                            "it is a tombstone, and the source has no ON TOMBSTONE DELETE or ON TOMBSTONE SKIP");
                } else if (value != null && readsJson) {
                    JsonMembers.requireObject(value);
                    if (!readsKeyOrWhole && !members.hasAny(value)) {
                        throw new SqlException(SqlState.BAD_COPY_FORMAT, "it has a member for no column");
                    }
                }
            } catch (SqlException failure) {
                Tentative.requireCausedByValues(failure);
                bad.put(place, failure);
            }
        }
        return messages.size();
    }

    private void commit(PendingMessages pending, int count, int[] good, Map<Integer, SqlException> bad)
            throws IOException {
        List<KafkaMessage> all = pending.messages();
        List<KafkaMessage> messages = IntStream.of(good).mapToObj(all::get).toList();
        List<MessageStatement> statements = new ArrayList<>();
        statements.add(new MessageStatement.MoveOffsets(new TransactionStep.Advance(
                source.id(), source.generation(), pending.moves(count), count, bad.size())));
        boolean deletes = definition.tombstones() == Tombstones.DELETE
                && messages.stream().anyMatch(message -> message.value() == null);
        List<MessageStatement> rows = new ArrayList<>();
        List<MessageStatement> lateDeletes = new ArrayList<>();
        for (MessageTarget target : definition.targets()) {
            // A delete that came early could free a second key for a message before it. One that comes late can only
            // fail the
            // batch, which is then halved.
            boolean isInTurn = hasSecondKey(target);
            if (deletes && target.keep() != MessageTarget.Keep.ALL) {
                (isInTurn ? lateDeletes : statements)
                        .add(new MessageStatement.DeleteKeys(definition, target, messages));
            }
            if (!messages.isEmpty()) {
                rows.add(new MessageStatement.AddRows(definition, target, messages, List.of(), isInTurn));
            }
        }
        statements.addAll(rows);
        statements.addAll(lateDeletes);
        try (Session session = newSession()) {
            session.interruption().run(() -> {
                for (MessageStatement statement : statements) {
                    execute(statement, session);
                }
                if (!bad.isEmpty()) {
                    reject(all, bad, session);
                }
                session.endImplicitBlock();
            });
        }
    }

    private boolean hasSecondKey(MessageTarget target) {
        return catalog.local()
                .table(target.table())
                .filter(content -> content.table().keys().size() > 1)
                .isPresent();
    }

    private void reject(List<KafkaMessage> all, Map<Integer, SqlException> bad, Session session) throws IOException {
        try {
            execute(
                    new MessageStatement.AddRows(
                            definition,
                            definition.rejects().orElseThrow(),
                            bad.keySet().stream().map(all::get).toList(),
                            bad.values().stream().map(MessageSaver::textOf).toList(),
                            false),
                    session);
        } catch (BadMessages refused) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "The table of rejects refuses a message: "
                            + textOf(refused.causes().values().iterator().next()),
                    refused);
        }
    }

    private void execute(MessageStatement statement, Session session) throws IOException {
        session.execute(
                new Request("SOURCE " + QuotingFunctions.name(source.name()), statement, List.of()), () -> false);
    }

    private Session newSession() {
        String owner = Grantees.name(source.owner(), catalog.local().users());
        return new Session(
                database,
                Account.named(owner, source.owner(), catalog),
                new UnattendedClient(isStopped),
                Map.of(
                        "TimeZone",
                        definition.timeZone(),
                        "statement_timeout",
                        "0",
                        "lock_timeout",
                        Long.toString(lockTimeout.get().toMillis()),
                        "default_transaction_isolation",
                        "read committed",
                        "default_transaction_read_only",
                        "off"));
    }

    private SqlException stopping(KafkaMessage message, SqlException cause) {
        return new SqlException(
                cause.state(),
                ("The message at offset %d of partition %d %s: %s. "
                                + "To go on without it, use ALTER SOURCE %s SKIP PARTITION %d TO %d.")
                        .formatted(
                                message.offset(),
                                message.partition(),
                                cause.state() == SqlState.RESOURCE_LIMIT ? "finds no room" : "is bad",
                                textOf(cause).replaceFirst("\\.$", ""),
                                QuotingFunctions.name(source.name()),
                                message.partition(),
                                message.offset() + 1));
    }

    /** It may quote a message, and must be a value of a TEXT column whatever that holds. */
    private static String textOf(SqlException cause) {
        StringBuilder text = new StringBuilder();
        String.valueOf(cause.getMessage())
                .codePoints()
                .limit(LONGEST_ERROR)
                .map(point -> point == 0 || Character.getType(point) == Character.SURROGATE ? '?' : point)
                .forEach(text::appendCodePoint);
        return text.toString();
    }
}
