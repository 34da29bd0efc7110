package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Table;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.SessionZone;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Finds what the catalog holds, and remembers what the statement itself named, as opposed to its views. */
public final class Lookups {
    /** @param writtenIn the zone of its quoted times, if that is not the reader's */
    public record View(QueryNode query, List<String> columns, Optional<Zone> writtenIn) {}

    /** As in PostgreSQL. */
    private static final int MOST_OUTPUTS = 1664;

    private final Function<String, Optional<Table>> tables;
    private final Function<String, Optional<View>> views;
    private final Function<String, Optional<Defined>> aggregates;

    /** A WITH query is bound at each use. A view inside it must be the same tree each time, to draw the same random(). */
    private final Map<TableName, Optional<View>> viewAt = new IdentityHashMap<>();

    private final Set<String> relationsNamed = new TreeSet<>();
    private final Set<String> aggregatesNamed = new TreeSet<>();
    private int openViews;
    private int mostOutputs = MOST_OUTPUTS;

    public Lookups(
            Function<String, Optional<Table>> tables,
            Function<String, Optional<View>> views,
            Function<String, Optional<Defined>> aggregates) {
        this.tables = tables;
        this.views = views;
        this.aggregates = aggregates;
    }

    public Table table(String name) {
        note(relationsNamed, name);
        Table table = ask(tables, name)
                .orElseThrow(
                        () -> new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
        if (table.columns().size() > Table.MOST_COLUMNS) {
            // An earlier build made it, and it must stay readable.
            mostOutputs = Math.clamp(
                    table.columns().size() + MOST_OUTPUTS - Table.MOST_COLUMNS, mostOutputs, Short.MAX_VALUE);
        }
        return table;
    }

    /** Stars multiply, so this is asked as a select list grows. */
    void checkOutputs(int count) {
        if (count > mostOutputs) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT, "A query may have at most %,d columns.".formatted(mostOutputs));
        }
    }

    /** The first question may read the catalog. */
    private static <T> Optional<T> ask(Function<String, Optional<T>> catalog, String name) {
        DeepStack.requireRoom();
        return catalog.apply(name);
    }

    /** The rows of the view that a place in the text names, if it names one. A view sees no name from around that place. */
    Optional<Result> view(TableName place, String name, Binding binding) {
        return viewAt.computeIfAbsent(place, _ -> ask(views, name)).map(view -> {
            note(relationsNamed, name);
            openViews++;
            Result result = SessionZone.inView(
                            view.writtenIn(), () -> QueryBinder.bind(Scope.top(binding, view.query()), view.query()))
                    .computed()
                    .renamed(view.columns());
            openViews--;
            return result;
        });
    }

    boolean isInView() {
        return openViews > 0;
    }

    Optional<Defined> aggregate(String name) {
        Optional<Defined> found = ask(aggregates, name);
        found.ifPresent(_ -> note(aggregatesNamed, name));
        return found;
    }

    public List<String> relationsNamed() {
        return List.copyOf(relationsNamed);
    }

    public List<String> aggregatesNamed() {
        return List.copyOf(aggregatesNamed);
    }

    private void note(Set<String> named, String name) {
        if (openViews == 0) {
            named.add(name);
        }
    }
}
