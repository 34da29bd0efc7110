package dev.tideline.server.kafka;

import static java.util.Objects.requireNonNull;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.table.MessageTarget.Origin;
import dev.tideline.columns.table.MessageTarget.Part;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Turns messages into rows of some columns. Each method gives a row for every message, or else throws {@link BadMessages}. */
public final class MessageRows {
    private interface Reading {
        void add(int message, int field, VectorBuilder out);
    }

    private final String table;
    private final String topic;
    private final List<FieldReader> fields;
    private final JsonMembers members;

    /** A key may have, under the column's name, what the value has deeper down. */
    private final JsonMembers flatMembers;

    private final boolean readsJson;

    public MessageRows(String table, String topic, List<FieldReader> fields) {
        this.table = table;
        this.topic = topic;
        this.fields = fields;
        this.members = new JsonMembers(fields.stream().map(FieldReader::origin).toList());
        this.flatMembers = new JsonMembers(fields.stream()
                .map(field -> new Origin(Part.NAMED, List.of(field.column().name()), 0))
                .toList());
        this.readsJson =
                fields.stream().anyMatch(field -> !field.origin().path().isEmpty());
    }

    /**
     * If any field is a member, the values must have passed {@link JsonMembers#requireObject}.
     *
     * @param places those of the messages that are to be rows
     * @param errors why the message at a place was rejected
     */
    public Batch values(List<KafkaMessage> messages, int[] places, IntFunction<String> errors) {
        return rows(places, (place, index, out) -> {
            KafkaMessage message = messages.get(place);
            if (index == 0 && readsJson) {
                members.read(requireNonNull(message.value()));
            }
            FieldReader field = fields.get(index);
            switch (field.origin().part()) {
                case NAMED, PATH -> field.addMember(members.valueOf(index), out);
                case KEY -> field.addBytes(message.key(), out);
                case MESSAGE -> field.addBytes(message.value(), out);
                case PARTITION -> out.addLong(message.partition());
                case OFFSET -> out.addLong(message.offset());
                case TOPIC -> out.add(topic);
                case ERROR -> out.add(errors.apply(place));
                case TIMESTAMP -> {
                    if (message.timestampMillis() < 0) {
                        out.addNull();
                    } else {
                        field.addMoment(BigDecimal.valueOf(message.timestampMillis()), 1000, out);
                    }
                }
            }
        });
    }

    /** For the fields of a primary key, from the messages' keys alone. Each is a JSON object, or the text of the only field. */
    public Batch keys(List<KafkaMessage> messages, int[] places) {
        return rows(places, (place, index, out) -> {
            Utf8Span key = messages.get(place).key();
            if (key == null) {
                throw new SqlException(SqlState.NOT_NULL_VIOLATION, "the tombstone has no key");
            }
            FieldReader field = fields.get(index);
            if (field.origin().part() == Part.KEY
                    || (fields.size() == 1 && (key.length() == 0 || key.first() != '{'))) {
                field.addBytes(key, out);
                return;
            }
            JsonMembers.requireObject(key);
            members.read(key);
            Utf8Span member = members.valueOf(index);
            if (member == null) {
                flatMembers.read(key);
                member = flatMembers.valueOf(index);
            }
            if (member == null) {
                throw new SqlException(SqlState.NOT_NULL_VIOLATION, "the message's key has no such member");
            }
            field.addMember(member, out);
        });
    }

    private Batch rows(int[] places, Reading reading) {
        VectorBuilder[] columns = fields.stream()
                .map(field -> new VectorBuilder(field.column().type()))
                .toArray(VectorBuilder[]::new);
        Map<Integer, SqlException> bad = new TreeMap<>();
        for (int place : places) {
            Cancellation.check();
            int index = 0;
            try {
                for (; index < columns.length; index++) {
                    reading.add(place, index, columns[index]);
                }
            } catch (SqlException failure) {
                Tentative.requireCausedByValues(failure);
                bad.put(place, placed(failure, fields.get(index)));
            }
        }
        if (!bad.isEmpty()) {
            throw new BadMessages(bad);
        }
        return new Batch(
                places.length, Arrays.stream(columns).map(VectorBuilder::build).toList());
    }

    /** A load adds advice about its own options, which a source does not have. */
    private SqlException placed(SqlException failure, FieldReader field) {
        String cause = (failure.getCause() instanceof SqlException bare ? bare : failure).getMessage();
        return new SqlException(
                failure.state(), "column %s of %s: %s".formatted(field.column().name(), table, cause));
    }
}
