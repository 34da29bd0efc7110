package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Details;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Interval;
import dev.tideline.columns.IntervalText;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.access.Account;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Session;
import dev.tideline.server.session.UnattendedClient;
import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the rows that are older than their table's retention period. The catalog's leader does, with an ordinary DELETE,
 * which strikes whole segments off unread.
 */
public final class RetentionEnforcer {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionEnforcer.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(2);
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(20);

    private static final int MOST_TRIES = 40;

    /** Only a DELETE of all the old rows strikes their segments off unread. */
    private static final int TRIES_WITH_ALL_ROWS = 3;

    /** A DELETE may wait long, as for a partition that is away. */
    private static final int TABLES_AT_ONCE = 8;

    /** A DELETE that is done, and the segments whose statistics still admit what it deleted. */
    private record Done(Details.Retention retention, long cutoffMicros, Set<Long> segments) {}

    private final Catalog catalog;
    private final Database database;
    private final Map<Long, Done> done = new ConcurrentHashMap<>();
    private final ScheduledThreadPoolExecutor workers = new ScheduledThreadPoolExecutor(
            TABLES_AT_ONCE, Thread.ofPlatform().name("retention-", 0).daemon().factory());

    /** The tables that are being attended to, or rest after a failure. */
    private final Set<Long> taken = ConcurrentHashMap.newKeySet();

    public RetentionEnforcer(Catalog catalog, Database database) {
        this.catalog = catalog;
        this.database = database;
    }

    /** As many clocks as nodes may be lost can be far ahead, and must not cost the table its rows. */
    private String trustedClock() {
        return "SELECT clock FROM system.activity ORDER BY clock DESC OFFSET %d LIMIT 1"
                .formatted(catalog.copies() - 1);
    }

    public void start() {
        Thread.ofPlatform().name("retention").daemon().start(() -> {
            while (true) {
                try {
                    look();
                } catch (RuntimeException | OutOfMemoryError failure) {
                    LOG.warn(
                            "Postponed retention: {}",
                            Errors.forClient("Retention", failure).getMessage());
                    taken.clear();
                }
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
            }
        });
    }

    /** A period of a day or more ends at midnight in UTC, so that whole days go at once. A shorter one ends at a minute. */
    static long cutoffMicros(long nowMicros, Interval period) {
        Instant start = period.before(Instant.EPOCH.plus(nowMicros, ChronoUnit.MICROS));
        return start.truncatedTo(period.span() >= Interval.DAY ? ChronoUnit.DAYS : ChronoUnit.MINUTES)
                        .getEpochSecond()
                * Interval.SECOND;
    }

    private void look() {
        CatalogState state = catalog.local();
        done.keySet().removeIf(table -> state.table(table).isEmpty());
        for (TableSnapshot content : state.snapshot().tables().values()) {
            Optional<Details.Retention> retention = state.retention(content.table());
            if (retention.isPresent()
                    && catalog.leader().orElse(-1) == catalog.self()
                    && taken.add(content.table().id())) {
                workers.execute(() -> attempt(content, retention.get()));
            }
        }
    }

    private void attempt(TableSnapshot content, Details.Retention retention) {
        long table = content.table().id();
        try {
            enforce(content, retention);
            taken.remove(table);
        } catch (IOException | RuntimeException | OutOfMemoryError failure) {
            SqlException error = Errors.forClient("Retention", failure);
            LOG.warn("Postponed the retention of {}: {}", content.table().name(), error.getMessage());
            var _ = workers.schedule(() -> taken.remove(table), REST_AFTER_FAILURE.toSeconds(), TimeUnit.SECONDS);
        }
    }

    private void enforce(TableSnapshot content, Details.Retention retention) throws IOException {
        Table table = content.table();
        Interval period = IntervalText.parse(retention.period());
        long cutoff = cutoffMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), period);
        Set<Long> suspects = suspects(content, retention.column(), cutoff);
        Done last = done.get(table.id());
        if (suspects.isEmpty()
                || (last != null
                        && last.retention().equals(retention)
                        && last.cutoffMicros() == cutoff
                        && last.segments().containsAll(suspects))) {
            return;
        }
        try (Session session =
                new Session(database, Account.BUILT_IN, new UnattendedClient(() -> false), Map.of("TimeZone", "UTC"))) {
            session.interruption().run(() -> {
                long agreed = value(session, trustedClock(), List.of())
                        .map(now -> Math.min(cutoff, cutoffMicros(now, period)))
                        .orElse(Long.MIN_VALUE);
                if (agreed > Long.MIN_VALUE && deleteAll(session, table, retention, agreed) && agreed == cutoff) {
                    done.put(table.id(), new Done(retention, cutoff, suspects));
                }
            });
        }
    }

    private static Set<Long> suspects(TableSnapshot content, int column, long cutoffMicros) {
        long unit = content.table().column(column).type().equals(Type.DATE) ? Interval.DAY : 1;
        long bound = Math.ceilDiv(cutoffMicros, unit);
        return content.pages()
                .filter(page -> mayBeBelow(page.statistics(column), bound))
                .flatMap(page -> page.segments().stream())
                .filter(segment -> mayBeBelow(segment.statistics().get(column), bound))
                .map(Segment::id)
                .collect(Collectors.toSet());
    }

    private static boolean mayBeBelow(ColumnStatistics values, long bound) {
        return values.hasValues() && !(values.minimum() instanceof Long least && least >= bound);
    }

    /** A DELETE loses to a change to any one of its rows. While it does, it takes a smaller share of them, picked at random. */
    private static boolean deleteAll(Session session, Table table, Details.Retention retention, long cutoffMicros)
            throws IOException {
        double share = 1;
        for (int tries = 1; tries <= MOST_TRIES; tries++) {
            try {
                boolean applies = delete(session, table, retention, cutoffMicros, share);
                if (!applies || share == 1) {
                    return applies;
                }
                share *= 2;
            } catch (SqlException failure) {
                if (failure.state() != SqlState.CONCURRENT_CHANGE) {
                    throw failure;
                }
                execute(session, "ROLLBACK", List.of());
                share = tries < TRIES_WITH_ALL_ROWS ? 1 : share / 2;
            }
        }
        throw new SqlException(SqlState.CONCURRENT_CHANGE, "others keep changing its old rows");
    }

    /** Returns false if the table of that name no longer has this retention, in the snapshot that the DELETE would read. */
    private static boolean delete(
            Session session, Table table, Details.Retention retention, long cutoffMicros, double share)
            throws IOException {
        String column = table.column(retention.column()).name();
        execute(session, "BEGIN ISOLATION LEVEL REPEATABLE READ", List.of());
        // 360 days equal a year, but end at another date.
        String same =
                "SELECT 1 FROM system.retention WHERE table_name = $1 AND column_name = $2 AND period::text = $3::interval::text";
        if (value(session, same, List.of(text(table.name()), text(column), text(retention.period())))
                .isEmpty()) {
            return false;
        }
        RelationName name = RelationName.of(table.name());
        boolean hasZone = table.column(retention.column()).type().equals(Type.TIMESTAMPTZ);
        execute(
                session,
                "DELETE FROM %s.%s WHERE %s < $1%s"
                        .formatted(
                                QuotingFunctions.delimited(name.schema()),
                                QuotingFunctions.delimited(name.name()),
                                QuotingFunctions.delimited(column),
                                share == 1 ? "" : " AND random() < " + share),
                List.of(new Parameter(hasZone ? Type.TIMESTAMPTZ : Type.TIMESTAMP, cutoffMicros)));
        execute(session, "COMMIT", List.of());
        return true;
    }

    private static void execute(Session session, String sql, List<Parameter> parameters) throws IOException {
        session.execute(new Request(sql, Statements.parse(sql), parameters), () -> false);
    }

    private static Optional<Long> value(Session session, String sql, List<Parameter> parameters) {
        Optional<Long> value;
        try (Rows rows = session.open(new Request(sql, Statements.parse(sql), parameters))
                .orElseThrow()) {
            value = Optional.empty();
            for (Batch batch; (batch = rows.next(1)) != null; ) {
                value = Optional.ofNullable((Long) batch.column(0).get(0));
            }
        }
        session.endImplicitBlock();
        return value;
    }

    private static Parameter text(String value) {
        return new Parameter(Type.TEXT, value);
    }
}
