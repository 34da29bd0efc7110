package dev.tideline.server.gateway;

import static java.util.stream.Collectors.joining;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Column;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.server.access.Account;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Session;
import dev.tideline.sql.Statement.CopyFormat;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A view is kept as text, with the types that its columns had when it was made. A later build may give them others, so
 * such a view is dropped and made again, with all that are built on it, in one transaction.
 */
public final class StaleViews {
    private static final Logger LOG = LoggerFactory.getLogger(StaleViews.class);
    private static final Map<String, String> SETTINGS =
            Map.of("default_transaction_isolation", "repeatable read", "statement_timeout", "10s");

    private final Session session;
    private final Supplier<Map<String, StoredView>> views;

    private StaleViews(Session session, Supplier<Map<String, StoredView>> views) {
        this.session = session;
        this.views = views;
    }

    /** Each voter tries when it starts. If several do at once, one commits and the others conflict. */
    public static void renew(Database database, Catalog catalog) {
        if (!catalog.local().voters().contains(catalog.self())
                || catalog.local().views().isEmpty()) {
            return;
        }
        renew(database, () -> catalog.local().views());
    }

    static void renew(Database database, Supplier<Map<String, StoredView>> views) {
        try (Session session = new Session(database, Account.BUILT_IN, new Nobody(), SETTINGS)) {
            new StaleViews(session, views).renewAll();
        } catch (IOException | RuntimeException | StackOverflowError e) {
            LOG.info("This node did not renew the types of views: {}", e.toString());
        } catch (OutOfMemoryError e) {
            Heap.survive(e);
        }
    }

    /** One by one, so that a view which this build cannot answer holds up only those that it is built on. */
    private void renewAll() throws IOException {
        for (StoredView view : inOrderOfUse(List.copyOf(views.get().values()))) {
            try {
                session.interruption().run(() -> renewIfStale(view.name()));
                session.endImplicitBlock();
            } catch (SqlException e) {
                session.statementFailed();
                if (e.state() != SqlState.CONCURRENT_CHANGE) {
                    LOG.info("This node did not renew the types of view {}: {}", view.name(), e.getMessage());
                }
            }
            session.interruption().stopClock();
        }
    }

    private void renewIfStale(String name) throws IOException {
        // The snapshot is fixed before the views are read, so the commit conflicts with any change that we miss.
        Request query = request("SELECT * FROM " + quoted(name));
        List<Type> today = types(session.describe(query).columns().orElseThrow());
        Map<String, StoredView> all = views.get();
        if (!(all.get(name) instanceof StoredView stale)
                || types(stale.columns()).equals(today)) {
            return;
        }
        List<StoredView> family = inOrderOfUse(withUsers(List.of(stale), all.values()));
        for (StoredView view : family.reversed()) {
            run("DROP VIEW " + quoted(view.name()));
        }
        for (StoredView view : family) {
            String columns =
                    view.columns().stream().map(column -> quoted(column.name())).collect(joining(", "));
            run("CREATE VIEW " + quoted(view.name()) + " (" + columns + ") AS " + view.query());
        }
    }

    private void run(String sql) throws IOException {
        session.execute(request(sql), () -> false);
        session.interruption().stopClock();
    }

    private static List<StoredView> withUsers(List<StoredView> some, Collection<StoredView> all) {
        List<StoredView> found = some;
        for (int before = 0; found.size() > before; ) {
            before = found.size();
            Set<String> names = names(found);
            found = all.stream()
                    .filter(view -> names.contains(view.name()) || uses(view, names))
                    .toList();
        }
        return found;
    }

    /** Each comes after those that it names. */
    private static List<StoredView> inOrderOfUse(List<StoredView> views) {
        List<StoredView> ordered = new ArrayList<>();
        for (List<StoredView> left = views; !left.isEmpty(); ) {
            Set<String> waiting = names(left);
            var byWaiting = left.stream().collect(Collectors.partitioningBy(view -> uses(view, waiting)));
            ordered.addAll(byWaiting.get(false));
            left = byWaiting.get(true);
        }
        return ordered;
    }

    private static boolean uses(StoredView view, Set<String> names) {
        return view.relations().stream().anyMatch(names::contains);
    }

    private static Set<String> names(List<StoredView> views) {
        return views.stream().map(StoredView::name).collect(Collectors.toSet());
    }

    private static List<Type> types(List<Column> columns) {
        return columns.stream().map(Column::type).toList();
    }

    private static Request request(String sql) {
        return new Request(sql, Statements.parseStored(sql), List.of());
    }

    private static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    private static final class Nobody implements Client {
        @Override
        public void flushRows() {}

        @Override
        public void notice(String message) {}

        @Override
        public boolean hasGone() {
            return false;
        }

        @Override
        public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
            throw new SqlException(SqlState.INTERNAL, "there is no client");
        }

        @Override
        public long copyOut(Rows rows, CopyFormat format) {
            throw new SqlException(SqlState.INTERNAL, "there is no client");
        }
    }
}
