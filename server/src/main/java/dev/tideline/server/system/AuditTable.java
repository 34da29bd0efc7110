package dev.tideline.server.system;

import dev.tideline.catalog.state.AuditEvent;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.User;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code system.audit}. Most of its rows are in a stored table that only SALVAGE can name, so nobody can change them. The
 * rest are the catalog's {@link AuditNotes}.
 */
public final class AuditTable {
    public static final String NAME = "system.audit";

    /** The key of the stored table. It has the same columns, so a new one must be added to it too. */
    public static final String STORED = new RelationName(RelationName.MATERIALIZED, "audit").key();

    /** They could tell of rows or views that are hidden from the user. */
    private static final Set<String> FOR_ADMINS = Set.of("tables", "processor_ms");

    static final SystemTable<AuditEvent> NOTES = new SystemTable<AuditEvent>(
                    NAME, (_, viewer) -> viewer.get().users().notes().waiting().stream())
            .column("at", Type.TIMESTAMPTZ, AuditEvent::atMicros)
            .column("kind", Type.TEXT, event -> event.kind().name().toLowerCase(Locale.ROOT))
            .column("user_name", Type.TEXT, event -> orNull(event.user()))
            .column("role_name", Type.TEXT, event -> orNull(event.role()))
            .column("address", Type.TEXT, event -> orNull(event.address()))
            .column("node", Type.INTEGER, AuditEvent::node)
            .column("pid", Type.INTEGER, event -> event.pid() == 0 ? null : event.pid())
            .column("text", Type.TEXT, AuditEvent::text)
            .column(
                    "tables",
                    Type.TEXT_ARRAY,
                    event -> PackedArray.of(event.tables()).toString())
            .column("sqlstate", Type.TEXT, event -> orNull(event.sqlState()))
            .column("row_count", Type.BIGINT, event -> event.cost().rows())
            .column("elapsed_ms", Type.DOUBLE, event -> event.cost().elapsedMicros() / 1000.0)
            .column("processor_ms", Type.DOUBLE, event -> event.cost().processorMicros() / 1000.0)
            .column("user_id", Type.BIGINT, AuditEvent::userId)
            .column("kept_until", Type.TIMESTAMPTZ, AuditEvent::keptUntilMicros)
            .ownedBy(AuditEvent::userId);

    private AuditTable() {}

    public static List<Column> columns() {
        return NOTES.definition().columns();
    }

    /** Each row says when it goes, so a shorter period never reaches the rows from before it. */
    public static Details.Retention retention() {
        return new Details.Retention(ordinal("kept_until"), "00:00:00");
    }

    /** When the last of a stored segment's rows would have gone. */
    public static long keptUntilMicros(Segment segment) {
        return (Long) segment.statistics().get(ordinal("kept_until")).maximum();
    }

    public static Batch batchOf(List<AuditEvent> events) {
        return Batch.ofRows(
                columns().stream().map(Column::type).toList(),
                events.stream().map(NOTES::row).toList());
    }

    /** All that the viewer may see of the scan's columns, given those of the notes. */
    static Plan with(Plan notes, Plan.Scan scan, Viewer viewer) {
        boolean isAdmin = viewer.permissions().has(User.Role.ADMIN);
        Plan all = viewer.get()
                .table(STORED)
                .<Plan>map(stored -> new Plan.Union(
                        List.of(
                                notes,
                                stored(
                                        stored.table(),
                                        scan,
                                        isAdmin
                                                ? Optional.empty()
                                                : Optional.of(viewer.account().id()))),
                        scan.columns()))
                .orElse(notes);
        List<Expression> shown = Expressions.references(scan.columns());
        shown.replaceAll(value -> !isAdmin
                        && FOR_ADMINS.contains(scan.columns()
                                .get(((Expression.Reference) value).column())
                                .name())
                ? new Expression.Literal(null, value.type())
                : value);
        return new Plan.Project(all, shown, scan.columns());
    }

    private static Plan stored(Table table, Plan.Scan scan, Optional<Long> onlyOf) {
        List<Integer> ordinals = Stream.concat(
                        Plans.positions(0, table.columns().size()).stream(),
                        scan.readsPlaces() ? Stream.of(table.placeOrdinal()) : Stream.empty())
                .toList();
        List<Expression> own = onlyOf.stream()
                .map(user -> Expressions.test(
                        Function.EQUAL,
                        new Expression.Reference(ordinal("user_id"), Type.BIGINT),
                        new Expression.Literal(user, Type.BIGINT)))
                .toList();
        return Plans.select(
                Plans.filter(new Plan.Scan(table, ordinals), own),
                scan.ordinals().stream().map(ordinals::indexOf).toList());
    }

    private static int ordinal(String column) {
        return columns().stream().map(Column::name).toList().indexOf(column);
    }

    private static @Nullable String orNull(String text) {
        return text.isEmpty() ? null : text;
    }
}
