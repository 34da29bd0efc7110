package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.SourceDefinition;
import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.MessageTarget;
import dev.tideline.columns.table.MessageTarget.Keep;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.kafka.FieldReader;
import dev.tideline.server.kafka.MessageRows;
import dev.tideline.server.session.Request;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.ConflictAction;
import dev.tideline.sql.bind.Namespace;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** One table of a source, as one statement finds it. Making it checks the user's rights, and that the definition still fits. */
final class BoundTarget {
    final WriteTarget door;
    final ConflictAction action;

    /** Adds the columns that no message gives. */
    final UnaryOperator<Batch> completing;

    /** The primary key's ordinals. Empty if every message is kept. */
    final List<Integer> key;

    /** The ordinal of the column that KEEP GREATEST compares, or negative. */
    final int version;

    final boolean deletes;

    private final Table table;
    private final String topic;
    private final Map<Integer, FieldReader> readers = new LinkedHashMap<>();

    BoundTarget(
            SourceDefinition source,
            MessageTarget target,
            Planner planner,
            TableProbes probes,
            Request request,
            WriteStatement write) {
        StatementNames names = write.view().names();
        CatalogObject object = names.viewer()
                .directory()
                .find(target.table())
                .orElseThrow(() -> new SqlException(SqlState.CONCURRENT_CHANGE, "a table has been dropped"));
        String name = RelationName.of(object.name()).qualified();
        this.door = request.statement() instanceof MessageStatement
                ? WriteTarget.open(name, Privilege.INSERT, false, probes, request, write)
                : WriteTarget.toCheck(name, Privilege.INSERT, probes, request, write);
        this.table = door.table();
        if (table.id() != object.id()) {
            throw new SqlException(SqlState.CONCURRENT_CHANGE, "a table has been replaced");
        }
        this.topic = source.topic();
        if (names.viewer().permissions().isUnderPolicies(object)) {
            throw SqlException.notSupported("A source whose owner is under the policies of " + object);
        }
        Namespace.Target named = names.target(name, Privilege.INSERT);
        ColumnChanges columns = new ColumnChanges(planner, request, write);
        for (MessageTarget.Field field : target.fields()) {
            int ordinal = MessageTarget.ordinalNow(field.column(), table);
            if (ordinal >= 0) {
                named.access().require(Privilege.INSERT, ordinal);
                Optional<Object> otherwise = Optional.ofNullable(
                                named.defaults().get(ordinal))
                        .flatMap(saved -> columns.valueOf(saved, table.column(ordinal)));
                readers.put(
                        ordinal,
                        new FieldReader(
                                table.column(ordinal), field.origin(), otherwise, Zone.ofSetting(source.timeZone())));
            }
        }
        require(!readers.isEmpty(), "has none of the source's columns left");
        this.completing = columns.completing(named, List.copyOf(readers.keySet()));
        this.key = target.keep() == Keep.ALL ? List.of() : primaryKey(table);
        require(
                target.keep() == Keep.ALL || (!key.isEmpty() && readers.keySet().containsAll(key)),
                "needs a primary key, all of whose columns the source fills, to KEEP " + target.keep());
        this.version = target.keep() == Keep.GREATEST ? MessageTarget.ordinalNow(target.version(), table) : -1;
        require(
                target.keep() != Keep.GREATEST
                        || (readers.containsKey(version)
                                && isVersion(table.column(version).type())),
                "can KEEP GREATEST only an integer, a date or a timestamp that the source fills");
        this.action = key.isEmpty()
                ? ConflictAction.FAIL
                : planner.planUpsert(upsert(target.keep()), write.view().context(request))
                        .action();
        this.deletes = source.tombstones() == MessageTarget.Tombstones.DELETE && !key.isEmpty();
        if (deletes) {
            names.content(name, Privilege.DELETE);
        }
    }

    static List<Integer> primaryKey(Table table) {
        return table.keys().stream()
                .filter(Index::isPrimaryKey)
                .findFirst()
                .map(Index::columns)
                .orElse(List.of());
    }

    /** Of the columns that messages give. */
    MessageRows values() {
        return new MessageRows(table.name(), topic, List.copyOf(readers.values()));
    }

    /** Of the primary key's columns. */
    MessageRows keys() {
        return new MessageRows(
                table.name(), topic, key.stream().map(readers::get).toList());
    }

    String quotedName() {
        RelationName name = RelationName.of(table.name());
        return QuotingFunctions.delimited(name.schema()) + "." + QuotingFunctions.delimited(name.name());
    }

    String quoted(List<Integer> ordinals) {
        return ordinals.stream().map(this::quoted).collect(Collectors.joining(", "));
    }

    /** It is only bound, so that the rules and the privileges are those of any upsert. */
    private Statement.Insert upsert(Keep keep) {
        List<Integer> given = List.copyOf(readers.keySet());
        String assignments = given.stream()
                .filter(ordinal -> !key.contains(ordinal))
                .map(ordinal -> quoted(ordinal) + " = excluded." + quoted(ordinal))
                .collect(Collectors.joining(", "));
        String where = version < 0 ? "" : " WHERE excluded.%1$s >= t.%1$s OR t.%1$s IS NULL".formatted(quoted(version));
        return (Statement.Insert) Statements.parse("INSERT INTO %s AS t (%s) VALUES (%s) ON CONFLICT (%s) DO %s"
                .formatted(
                        quotedName(),
                        quoted(given),
                        String.join(", ", Collections.nCopies(given.size(), "NULL")),
                        quoted(key),
                        keep == Keep.FIRST || assignments.isEmpty() ? "NOTHING" : "UPDATE SET " + assignments + where));
    }

    private String quoted(int ordinal) {
        return QuotingFunctions.delimited(table.column(ordinal).name());
    }

    private static boolean isVersion(Type type) {
        return type.isInteger()
                || List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(type);
    }

    private void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new SqlException(SqlState.INVALID_COLUMN_REFERENCE, "table " + table.name() + " " + otherwise);
        }
    }
}
