package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.KafkaConnection;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.SourceChange;
import dev.tideline.catalog.state.SourceDefinition;
import dev.tideline.catalog.state.Sources;
import dev.tideline.catalog.state.TopicOffsets;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.MessageTarget;
import dev.tideline.columns.table.MessageTarget.Keep;
import dev.tideline.columns.table.MessageTarget.Origin;
import dev.tideline.columns.table.MessageTarget.Part;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.server.kafka.TopicClient;
import dev.tideline.server.session.Request;
import dev.tideline.sql.Planner;
import dev.tideline.sql.SourceStatement;
import dev.tideline.sql.SourceStatement.Listed;
import dev.tideline.sql.SourceStatement.Start;
import dev.tideline.sql.bind.ColumnLists;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the statements about sources. The catalog's rules check who owns one. */
record SourceChanges(Planner planner, TableProbes probes, Request request, WriteStatement write) {
    private record RejectColumn(String name, Type type, Part part) {}

    private static final List<RejectColumn> REJECTS = List.of(
            new RejectColumn("topic", Type.TEXT, Part.TOPIC),
            new RejectColumn("partition_id", Type.INTEGER, Part.PARTITION),
            new RejectColumn("message_offset", Type.BIGINT, Part.OFFSET),
            new RejectColumn("sent_at", Type.TIMESTAMPTZ, Part.TIMESTAMP),
            new RejectColumn("message_key", Type.BYTEA, Part.KEY),
            new RejectColumn("message", Type.BYTEA, Part.MESSAGE),
            new RejectColumn("error", Type.TEXT, Part.ERROR));

    /** Returns the command tag. */
    String run(String name, SourceStatement statement) {
        Sources all = write.view().state().sources();
        String tag = "ALTER SOURCE";
        switch (statement) {
            case SourceStatement.Create create -> {
                create(name, create, all);
                tag = "CREATE SOURCE";
            }
            case SourceStatement.Pause(boolean isPaused) ->
                step(new SourceChange.SetPaused(all.named(name).id(), isPaused));
            case SourceStatement.Skip(int partition, long offset) -> skip(owned(all.named(name)), partition, offset);
            case SourceStatement.Restart(Start start) -> restart(owned(all.named(name)), start);
            case SourceStatement.Give(String owner) ->
                step(new SourceChange.GiveSource(
                        all.named(name).id(), write.view().names().grantee(owner)));
            case SourceStatement.Drop(boolean ifExists) -> {
                if (!ifExists || all.find(name).isPresent()) {
                    step(new SourceChange.DropSource(all.named(name).id()));
                }
                tag = "DROP SOURCE";
            }
        }
        write.endSteps();
        return tag;
    }

    private void create(String name, SourceStatement.Create create, Sources all) {
        Optional<KafkaSource> old = all.find(name);
        if (old.isPresent() && create.ifNotExists()) {
            return;
        }
        if (old.isPresent() && !create.replace()) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "source \"" + name + "\" already exists");
        }
        require(create.topic().matches("[\\w.-]{1,249}"), "A topic's name has only letters, digits and . _ -");
        require(
                create.readers() >= 1 && create.readers() <= SourceDefinition.MOST_READERS,
                "READERS must be from 1 to " + SourceDefinition.MOST_READERS + ".");
        SourceDefinition definition = new SourceDefinition(
                all.connection(create.connection()).id(),
                create.topic(),
                create.targets().stream().map(this::target).toList(),
                create.tombstones(),
                create.rejects().map(this::rejects),
                write.caller().settings().timeZone().name(),
                create.readers());
        require(
                definition.tables().distinct().count() == definition.tables().count(),
                "A source can name each table only once.");
        require(
                create.tombstones() != MessageTarget.Tombstones.DELETE
                        || definition.targets().stream().anyMatch(target -> target.keep() != Keep.ALL),
                "ON TOMBSTONE DELETE needs a table with a primary key.");
        Stream.concat(definition.targets().stream(), definition.rejects().stream())
                .forEach(target -> new BoundTarget(definition, target, planner, probes, request, write));
        step(old.<SourceChange>map(source -> new SourceChange.Redefine(source.id(), definition))
                .orElseGet(() -> new SourceChange.CreateSource(name, definition, offsets(definition, create.start()))));
    }

    private MessageTarget target(SourceStatement.Into into) {
        Table table =
                write.view().names().content(into.table(), Privilege.INSERT).table();
        if (CatalogObject.of(table).isTemporary()) {
            throw SqlException.notSupported("A source that writes to a temporary table");
        }
        int identity = Identities.of(table, write.view().state())
                .map(own -> own.column())
                .orElse(-1);
        List<Listed> listed = !into.columns().isEmpty()
                ? into.columns()
                : table.visibleOrdinals().stream()
                        .filter(ordinal -> ordinal != identity)
                        .map(ordinal -> table.column(ordinal).name())
                        .map(column -> new Listed(column, new Origin(Part.NAMED, List.of(column), 0)))
                        .toList();
        List<Integer> ordinals =
                ColumnLists.ordinals(listed.stream().map(Listed::column).toList(), table);
        List<Integer> key = BoundTarget.primaryKey(table);
        require(
                into.keep().isPresent() || !into.columns().isEmpty() || !key.contains(identity),
                "The primary key of %s is an identity column. List the columns that messages give."
                        .formatted(table.name()));
        return new MessageTarget(
                table.id(),
                IntStream.range(0, listed.size())
                        .mapToObj(index -> new MessageTarget.Field(
                                ordinals.get(index), listed.get(index).origin()))
                        .toList(),
                into.keep().orElse(!key.isEmpty() && ordinals.containsAll(key) ? Keep.LAST : Keep.ALL),
                into.version()
                        .map(column -> ColumnChanges.ordinal(table, column))
                        .orElse(0));
    }

    /** Makes the table if there is none. */
    private MessageTarget rejects(String written) {
        if (write.view().names().relation(written, true).isEmpty()) {
            RelationName place = write.view().names().placeFor(written);
            if (place.isTemporary()) {
                throw SqlException.notSupported("A source that writes to a temporary table");
            }
            List<Column> columns = REJECTS.stream()
                    .map(column -> new Column(column.name(), column.type(), true))
                    .toList();
            write.step(new Command.CreateTable(place.key(), columns, List.of(), 1));
            revokeFromOthers(write.view().names().existing(written));
        }
        List<Listed> listed = REJECTS.stream()
                .map(column -> new Listed(column.name(), new Origin(column.part(), List.of(), 0)))
                .toList();
        return target(new SourceStatement.Into(written, listed, Optional.of(Keep.ALL), Optional.empty()));
    }

    /** Whole messages may hold what the other tables' grants and policies hide, so the schema's default grants must not apply. */
    private void revokeFromOthers(CatalogObject table) {
        Details details = write.view().names().viewer().directory().details(table);
        List<Details.Grant> others = details.grants().stream()
                .filter(grant -> grant.grantee() != details.owner())
                .toList();
        if (!others.isEmpty()) {
            write.step(new ObjectChange.SetGrants(List.of(table.id()), others, false));
        }
    }

    private void skip(KafkaSource source, int partition, long offset) {
        TopicOffsets ends = offsets(source.definition(), new Start.Latest());
        require(ends.positions().containsKey(partition), "The topic has no partition " + partition + ".");
        require(
                offset <= ends.of(partition).offset(),
                "Partition %d ends at offset %d."
                        .formatted(partition, ends.of(partition).offset()));
        step(new SourceChange.Skip(source.id(), partition, offset));
    }

    /** Otherwise rows could come between a TRUNCATE and the restart that goes with it, and be read twice. */
    private void restart(KafkaSource source, Start start) {
        if (!source.isPaused()
                || write.view()
                        .committed()
                        .sources()
                        .find(source.name())
                        .filter(saved -> saved.id() == source.id() && !saved.isPaused())
                        .isPresent()) {
            throw new SqlException(
                    SqlState.WRONG_STATE, "First run ALTER SOURCE %s PAUSE, and commit that.".formatted(source.name()));
        }
        step(new SourceChange.Restart(source.id(), source.generation(), offsets(source.definition(), start)));
    }

    /** Kafka is asked now, so that LATEST misses nothing that is sent after the statement, and a mistake is told at once. */
    private TopicOffsets offsets(SourceDefinition definition, Start start) {
        KafkaConnection connection = write.view().state().sources().connection(definition.connection());
        connection.require(write.view().names().viewer().permissions(), definition.topic());
        CatalogState latest = write.catalog().local();
        Optional.ofNullable(latest.sources().connections().get(connection.id()))
                .filter(_ -> write.view().mayBeOld())
                .ifPresent(now -> now.require(
                        latest.directory()
                                .permissionsOf(write.caller().account().id()),
                        definition.topic()));
        return write.caller().interruption().whileWatching(() -> {
            try (TopicClient topic = new TopicClient(connection, definition.topic(), "tideline")) {
                return switch (start) {
                    case Start.Earliest _ -> topic.earliest();
                    case Start.Latest _ -> topic.latest();
                    case Start.Time(String text) -> {
                        long micros = (long) ValueText.parse(
                                Type.TIMESTAMPTZ,
                                text,
                                write.caller().settings().timeZone());
                        yield topic.at(Math.max(0, Math.ceilDiv(micros, 1000)));
                    }
                };
            }
        });
    }

    /** For what asks Kafka before the catalog's rules have their say. */
    private KafkaSource owned(KafkaSource source) {
        if (!write.view().names().viewer().permissions().actsAs(source.owner())) {
            throw new SqlException(SqlState.NO_PRIVILEGE, "must be owner of " + source);
        }
        return source;
    }

    private void step(SourceChange change) {
        write.step(new Command.ChangeSources(change));
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new SqlException(SqlState.INVALID_PARAMETER, otherwise);
        }
    }
}
