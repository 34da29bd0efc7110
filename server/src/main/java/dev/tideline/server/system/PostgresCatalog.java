package dev.tideline.server.system;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.BOOLEAN;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code information_schema} and the part of {@code pg_catalog} that tools read: views, in {@code catalog.sql}, of two tables. */
public final class PostgresCatalog {
    /** A table, a view or a system table. The last counts as a view, so that tools keep it apart from data. */
    record Relation(String schema, String name, boolean isView, List<Column> columns) {
        long oid() {
            return PostgresCatalog.oid(schema + "." + name);
        }
    }

    private record Attribute(long relation, int number, Column column) {}

    private static final Map<String, String> VIEWS = readViews();

    private PostgresCatalog() {}

    /** As in PostgreSQL, {@code pg_catalog} may be left out. */
    public static Optional<Planner.View> view(String name) {
        return Optional.ofNullable(
                        VIEWS.get(name.startsWith("pg_") && !name.contains(".") ? "pg_catalog." + name : name))
                .map(query -> new Planner.View(query, List.of()));
    }

    static Stream<SystemTable<?>> tables() {
        return Stream.of(
                new SystemTable<Relation>("system.relations", (_, state) -> SystemTables.relations(state.get()))
                        .column("relation_id", BIGINT, Relation::oid)
                        .column("schema_name", TEXT, Relation::schema)
                        .column("relation_name", TEXT, Relation::name)
                        .column("is_view", BOOLEAN, Relation::isView),
                new SystemTable<Attribute>(
                                "system.attributes",
                                (_, state) ->
                                        SystemTables.relations(state.get()).flatMap(PostgresCatalog::attributes))
                        .column("relation_id", BIGINT, Attribute::relation)
                        .column("ordinal_position", INTEGER, Attribute::number)
                        .column("column_name", TEXT, entry -> entry.column().name())
                        .column("kind", TEXT, entry -> kind(entry.column()))
                        .column(
                                "digits",
                                INTEGER,
                                entry -> entry.column().type().precision())
                        .column(
                                "decimals",
                                INTEGER,
                                entry -> entry.column().type().scale())
                        .column(
                                "longest",
                                INTEGER,
                                entry -> Math.max(0, entry.column().longest()))
                        .column("nullable", BOOLEAN, entry -> entry.column().nullable()));
    }

    /** From the name, so it is the same on every node and in every statement. Its 53 bits survive JavaScript. */
    static long oid(String qualifiedName) {
        return UUID.nameUUIDFromBytes(qualifiedName.getBytes(UTF_8)).getLeastSignificantBits() & (1L << 53) - 1;
    }

    private static Stream<Attribute> attributes(Relation relation) {
        long oid = relation.oid();
        return IntStream.range(0, relation.columns().size())
                .mapToObj(index ->
                        new Attribute(oid, index + 1, relation.columns().get(index)));
    }

    private static String kind(Column column) {
        Type.Kind kind =
                column.type().isNumeric() ? Type.Kind.DECIMAL : column.type().kind();
        return column.longest() > 0 ? "varchar" : kind.name().toLowerCase(Locale.ROOT);
    }

    private static Map<String, String> readViews() {
        try (InputStream in = PostgresCatalog.class.getResourceAsStream("catalog.sql")) {
            return Statements.split(new String(in.readAllBytes(), UTF_8)).stream()
                    .map(statement -> statement.split("\\s+", 5))
                    .collect(Collectors.toMap(words -> words[2], words -> words[4]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
