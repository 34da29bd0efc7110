package dev.tideline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Signature;
import dev.tideline.server.session.Transaction;
import dev.tideline.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Against a database to which every view's column is now a BIGINT. */
class StaleViewsTest {
    private static final List<Column> TODAY = List.of(new Column("n", Type.BIGINT, true));

    private final Map<String, StoredView> views = new TreeMap<>();
    private final List<List<String>> committed = new ArrayList<>();

    @Test
    void aViewThatCannotBeMadeAgainHoldsUpOnlyThoseThatItIsBuiltOn() {
        old("base", "SELECT 1");
        old("broken", "SELECT (1 FROM base", "base");
        old("outer", "SELECT n FROM sound", "sound");
        old("sound", "SELECT 2");
        StaleViews.renew(_ -> new Renewal(), () -> views);
        assertThat(committed).containsExactly(List.of("sound", "outer"));
    }

    @Test
    void aViewIsRenewedThoughItsTextWouldBeRefusedFromAClient() {
        old("base", "SELECT 1");
        old("chained", "SELECT 1 = 1 = true FROM base", "base");
        StaleViews.renew(_ -> new Renewal(), () -> views);
        assertThat(committed).containsExactly(List.of("base", "chained"));
    }

    private void old(String name, String query, String... relations) {
        List<Column> columns = List.of(new Column("n", Type.DOUBLE, true));
        views.put(name, new StoredView(name, query, columns, List.of(relations), List.of()));
    }

    private final class Renewal implements Transaction {
        private final List<String> created = new ArrayList<>();

        @Override
        public Signature describe(Request request, Caller caller) {
            return new Signature(List.of(), Optional.of(TODAY));
        }

        @Override
        public String write(Request request, BooleanSupplier alone, Caller caller) {
            if (request.statement() instanceof Statement.CreateView create) {
                created.add(create.name());
            }
            return "";
        }

        @Override
        public void commit(Caller caller) {
            if (!created.isEmpty()) {
                committed.add(created);
            }
            for (String name : created) {
                StoredView view = views.get(name);
                views.put(name, new StoredView(name, view.query(), TODAY, view.relations(), List.of()));
            }
        }

        @Override
        public Rows read(Request request, Caller caller) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Runnable savepoint() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean hasUnsavedChanges() {
            return !created.isEmpty();
        }

        @Override
        public void close() {}
    }
}
