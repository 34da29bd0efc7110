package dev.tideline.server.gateway;

import dev.tideline.catalog.state.SourceDefinition;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.MessageTarget;
import dev.tideline.columns.table.RowChecks;
import dev.tideline.columns.table.Table;
import dev.tideline.server.kafka.BadMessages;
import dev.tideline.server.kafka.BatchMustEnd;
import dev.tideline.server.kafka.KafkaMessage;
import dev.tideline.server.session.Request;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link MessageStatement}. A batch has the effect of its messages taken one at a time, wherever it is cut. */
record MessageWrites(Planner planner, TableProbes probes, RowCorrections corrections) {
    /** Returns the command tag. Throws {@link BadMessages} for those that are bad by themselves. */
    String run(MessageStatement statement, Request request, WriteStatement write) throws IOException {
        return switch (statement) {
            case MessageStatement.MoveOffsets move -> {
                write.view().changes().advance(move.step());
                yield "ALTER SOURCE";
            }
            case MessageStatement.DeleteKeys delete ->
                delete(bind(delete.source(), delete.target(), request, write), delete.messages(), request, write);
            case MessageStatement.AddRows add ->
                "INSERT 0 " + add(bind(add.source(), add.target(), request, write), add);
        };
    }

    /** No message is to blame for what fails here, so no error may look as if one were. */
    private BoundTarget bind(SourceDefinition source, MessageTarget target, Request request, WriteStatement write) {
        try {
            return new BoundTarget(source, target, planner, probes, request, write);
        } catch (SqlException failure) {
            throw MessageStatement.mayBeOfAMessage(failure)
                    ? new SqlException(SqlState.WRONG_STATE, String.valueOf(failure.getMessage()), failure)
                    : failure;
        }
    }

    private String delete(BoundTarget target, List<KafkaMessage> messages, Request request, WriteStatement write) {
        Batch keys = keysOfMessages(target, messages, message -> message.value() == null);
        List<Planner.Parameter> parameters = new ArrayList<>();
        StringJoiner listed = new StringJoiner(", ");
        for (int row = 0; row < keys.size(); row++) {
            StringJoiner values = new StringJoiner(", ", "(", ")");
            for (int index = 0; index < target.key.size(); index++) {
                parameters.add(new Planner.Parameter(
                        target.door.table().column(target.key.get(index)).type(),
                        keys.column(index).get(row)));
                values.add("$" + parameters.size());
            }
            listed.add(values.toString());
        }
        Statement.Correct delete = (Statement.Correct) Statements.parse("DELETE FROM %s WHERE (%s) IN (%s%s)"
                .formatted(
                        target.quotedName(),
                        target.quoted(target.key),
                        target.key.size() == 1 ? "" : "VALUES ",
                        listed));
        return corrections.correct(delete, new Request(request.text(), delete, parameters), write);
    }

    private static long add(BoundTarget target, MessageStatement.AddRows add) {
        List<KafkaMessage> messages = add.messages();
        int[] places = placesOf(
                messages, message -> message.value() != null || !add.errors().isEmpty());
        if (places.length == 0) {
            return 0;
        }
        Batch admitted = admit(
                target.door.checks()::admit,
                target.completing.apply(target.values().values(messages, places, add.errors()::get)),
                places);
        if (target.key.isEmpty()) {
            target.door.addRowsUncounted(target.action, admitted);
            return admitted.size();
        }
        List<@Nullable Object> keys = keysOf(target, admitted, messages);
        List<Batch> statements =
                add.isInTurn() ? runs(admitted, messages, keys) : List.of(survivors(target, admitted, messages, keys));
        statements.forEach(rows -> target.door.addRowsUncounted(target.action, rows));
        return statements.stream().mapToLong(Batch::size).sum();
    }

    /** Rounded and cut as the same values are in a row. */
    private static Batch keysOfMessages(
            BoundTarget target, List<KafkaMessage> messages, Predicate<KafkaMessage> wanted) {
        int[] places = placesOf(messages, wanted);
        Table whole = target.door.table();
        var ofKey = new Table(
                whole.id(), whole.name(), target.key.stream().map(whole::column).toList(), List.of(), 1);
        return admit(keys -> RowChecks.admit(ofKey, keys), target.keys().keys(messages, places), places);
    }

    private static Batch admit(UnaryOperator<Batch> checks, Batch rows, int[] places) {
        return Tentative.value(() -> checks.apply(rows)).orElseThrow(() -> {
            Map<Integer, SqlException> bad = new TreeMap<>();
            findBad(checks, rows, 0, rows.size(), (row, cause) -> bad.put(places[row], cause));
            return new BadMessages(bad);
        });
    }

    private static void findBad(
            UnaryOperator<Batch> checks, Batch rows, int from, int count, BiConsumer<Integer, SqlException> bad) {
        try {
            Batch _ = checks.apply(Batches.slice(rows, from, count));
        } catch (SqlException failure) {
            Tentative.requireCausedByValues(failure);
            if (count == 1) {
                bad.accept(from, failure);
            } else {
                findBad(checks, rows, from, count / 2, bad);
                findBad(checks, rows, from + count / 2, count - count / 2, bad);
            }
        }
    }

    /** The primary key of each message. Null for a tombstone that deletes nothing. */
    private static List<@Nullable Object> keysOf(BoundTarget target, Batch rows, List<KafkaMessage> messages) {
        List<Vector> ofRows = rows.columns(target.key);
        List<Vector> ofKeys = target.deletes
                ? keysOfMessages(target, messages, message -> message.key() != null)
                        .columns()
                : List.of();
        List<@Nullable Object> keys = new ArrayList<>(messages.size());
        Map<Integer, SqlException> bad = new TreeMap<>();
        for (int place = 0, row = 0, keyed = 0; place < messages.size(); place++) {
            KafkaMessage message = messages.get(place);
            Object ofKey = target.deletes && message.key() != null ? keyOf(ofKeys, keyed++) : null;
            keys.add(message.value() == null ? ofKey : keyOf(ofRows, row++));
            if (ofKey != null && !ofKey.equals(keys.getLast())) {
                bad.put(
                        place,
                        new SqlException(
                                SqlState.INTEGRITY_VIOLATION,
                                "its key is not the primary key of its row in %s, so no tombstone could delete that"
                                        .formatted(target.door.table().name())));
            }
        }
        if (!bad.isEmpty()) {
            throw new BadMessages(bad);
        }
        return keys;
    }

    /** One row for each key, of those after its last tombstone. So a busy key costs the table no more than a quiet one. */
    private static Batch survivors(
            BoundTarget target, Batch rows, List<KafkaMessage> messages, List<@Nullable Object> keys) {
        Map<@Nullable Object, Integer> kept = HashMap.newHashMap(rows.size());
        for (int place = 0, row = 0; place < messages.size(); place++) {
            if (messages.get(place).value() == null) {
                kept.remove(keys.get(place));
            } else {
                kept.merge(keys.get(place), row++, (old, next) -> replaces(target, rows, next, old) ? next : old);
            }
        }
        return kept.size() == rows.size()
                ? rows
                : rows.gather(
                        kept.values().stream().mapToInt(row -> row).sorted().toArray(), kept.size());
    }

    /** All the rows in order, cut wherever a key comes again, since an upsert may meet each row only once. */
    private static List<Batch> runs(Batch rows, List<KafkaMessage> messages, List<@Nullable Object> keys) {
        List<Batch> runs = new ArrayList<>();
        Set<@Nullable Object> deleted = new HashSet<>();
        Set<@Nullable Object> ofRun = new HashSet<>();
        int from = 0;
        for (int place = 0, row = 0; place < messages.size(); place++) {
            Object key = keys.get(place);
            if (messages.get(place).value() == null) {
                deleted.add(key);
                continue;
            }
            if (deleted.contains(key)) {
                throw new BatchMustEnd(place);
            }
            if (ofRun.contains(key)) {
                runs.add(Batches.slice(rows, from, row - from));
                from = row;
                ofRun = new HashSet<>();
            }
            ofRun.add(key);
            row++;
        }
        runs.add(Batches.slice(rows, from, rows.size() - from));
        return runs;
    }

    private static boolean replaces(BoundTarget target, Batch rows, int next, int old) {
        if (target.version < 0) {
            return target.action.update().isPresent();
        }
        Vector versions = rows.column(target.version);
        return versions.isNull(old)
                || (!versions.isNull(next) && (long) versions.get(next) >= (long) versions.get(old));
    }

    private static @Nullable Object keyOf(List<Vector> columns, int row) {
        if (columns.size() == 1) {
            Object value = columns.getFirst().get(row);
            return value instanceof Double number && number == 0 ? (Object) 0.0 : value;
        }
        List<@Nullable Object> values = new ArrayList<>(columns.size());
        columns.forEach(column -> values.add(keyOf(List.of(column), row)));
        return values;
    }

    private static int[] placesOf(List<KafkaMessage> messages, Predicate<KafkaMessage> wanted) {
        return IntStream.range(0, messages.size())
                .filter(place -> wanted.test(messages.get(place)))
                .toArray();
    }
}
