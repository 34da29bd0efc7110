package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.SessionZone;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds what the catalog holds, and remembers what the statement itself named, as opposed to its views. */
public final class Lookups {
    /** What a place in the text names, with its query if that is a view. */
    private record Named(Namespace.Found found, Optional<QueryNode> query, Access access) {}

    private record WholeRow(int namedColumns, List<Field> fields) {}

    /** Reads the stored text of a query. */
    public interface Parser {
        QueryNode parse(String query, boolean hasOldGrammar);
    }

    /** As in PostgreSQL. */
    private static final int MOST_OUTPUTS = 1664;

    private final Namespace.Asker client;
    private final Parser parser;
    private final Function<String, Optional<Defined>> aggregates;

    /** A WITH query is bound at each use. A view inside it must be the same tree each time, to draw the same random(). */
    private final Map<TableName, Named> namedAt = new IdentityHashMap<>();

    private final Map<String, Set<Integer>> relationsNamed = new TreeMap<>();
    private final Map<TypedExpression, Runnable> onRead = new IdentityHashMap<>();

    /** By the first column of each relation that was altered after the view that reads it was made. */
    private final Map<TypedExpression, WholeRow> wholeRows = new IdentityHashMap<>(0);

    private final Map<String, Set<String>> functionsNamed = new TreeMap<>();
    private final Set<String> aggregatesNamed = new TreeSet<>();
    private final Deque<Namespace.View> openViews = new ArrayDeque<>();
    private boolean hasAskedOfSession;
    private final KeyedColumns keyedColumns = new KeyedColumns();
    private boolean reliesOnKey;
    private boolean hasQueryInText;
    private int mostOutputs = MOST_OUTPUTS;

    public Lookups(Namespace.Asker client, Parser parser, Function<String, Optional<Defined>> aggregates) {
        this.client = client;
        this.parser = parser;
        this.aggregates = aggregates;
    }

    /** Those of the statement's own text. */
    Namespace names() {
        return client.session();
    }

    /** Inside a materialized view, that is its owner. */
    public String user() {
        return asker().user();
    }

    public String sessionUser() {
        return innermostOwner()
                .map(Namespace.Asker::user)
                .or(client.session()::sessionUser)
                .orElse(client.user());
    }

    /** For a function whose value comes from the session, or from its view of the catalog. */
    Namespace session() {
        hasAskedOfSession |= innermostOwner().isEmpty();
        return asker().session();
    }

    public boolean hasAskedOfSession() {
        return hasAskedOfSession;
    }

    /** In a view of the past, it has the labels that the view's tables had. */
    Optional<EnumLabels> enumNamed(String name) {
        return Optional.ofNullable(openViews.peek())
                .flatMap(view -> view.inside().enumNamed(name))
                .or(() -> ask(client.session()::enumNamed, name));
    }

    List<Namespace.Routine> routines(String name) {
        return asker().session().routines(name);
    }

    private Namespace.Asker asker() {
        return innermostOwner().orElse(client);
    }

    private Optional<Namespace.Asker> innermostOwner() {
        return openViews.stream().flatMap(view -> view.asker().stream()).findFirst();
    }

    public Namespace.Target target(String name, Privilege needed) {
        DeepStack.requireRoom();
        Namespace.Target target = session().target(name, needed);
        allowFor(target.table());
        return target;
    }

    QueryNode parse(String query) {
        return parser.parse(query, false);
    }

    private void allowFor(Table table) {
        if (table.columns().size() > Table.MOST_COLUMNS) {
            // An earlier build made it, and it must stay readable.
            mostOutputs = Math.clamp(
                    table.columns().size() + MOST_OUTPUTS - Table.MOST_COLUMNS, mostOutputs, Short.MAX_VALUE);
        }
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

    /** The rows of the table or view that a place in the text names. A view sees no name from around that place. */
    FromBinder.Source rowsOf(TableName place, Namespace namespace, Scope scope) {
        String written = TableNames.of(place.path());
        Named named = namedAt.computeIfAbsent(place, _ -> find(written, namespace));
        Result rows = switch (named.found()) {
            case Namespace.Scanned table -> withTableOid(table, scan(table, named.access(), scope.binding()));
            case Namespace.View view -> expand(view, named.query().orElseThrow(), named.access(), scope.binding());
            case Namespace.Guarded _ -> throw new IllegalStateException("A relation is guarded twice");
        };
        scope.binding().spelling().ifPresent(text -> text.names().noteTable(place, rows.fields()));
        if (!isInView()) {
            Set<Integer> read = relationsNamed.computeIfAbsent(written, _ -> new TreeSet<>());
            Plans.positions(0, rows.fields().size())
                    .forEach(position -> whenRead(rows.fields().get(position), () -> read.add(position)));
        }
        return new FromBinder.Source(
                rows.relation(),
                Names.ofRelation(place.path().getLast(), named.found().name(), rows.fields()));
    }

    /** A table of pg_catalog has its OID for an id, with a minus before it. */
    private static Result withTableOid(Namespace.Scanned scanned, Result rows) {
        if (!scanned.name().startsWith("pg_catalog.")) {
            return rows;
        }
        List<Field> fields = new ArrayList<>(rows.fields());
        fields.add(new Field(
                Field.hidden(Names.TABLE_OID),
                TypedExpression.of(new Literal(-scanned.table().id(), Type.OID))));
        return new Result(rows.relation(), fields).computed();
    }

    /** Call for each column that the text names, by a star too. */
    void noteRead(Field field) {
        if (onRead.get(field.term()) instanceof Runnable first) {
            first.run();
            onRead.remove(field.term());
        }
    }

    /** The action runs when the text first names the column. */
    void whenRead(Field field, Runnable action) {
        onRead.merge(field.term(), action, (earlier, later) -> () -> {
            earlier.run();
            later.run();
        });
    }

    private Named find(String written, Namespace namespace) {
        Namespace.Found found = ask(namespace::find, written).orElseThrow(() -> Namespace.undefined(written));
        return found instanceof Namespace.Guarded guarded
                ? named(guarded.relation(), guarded.access())
                : named(found, Access.ALL);
    }

    private Named named(Namespace.Found found, Access access) {
        return new Named(
                found, found instanceof Namespace.View view ? Optional.of(treeOf(view)) : Optional.empty(), access);
    }

    QueryNode treeOf(Namespace.View view) {
        return UserAggregates.inView(parser.parse(view.query(), view.hasOldGrammar()), view);
    }

    private Result scan(Namespace.Scanned scanned, Access access, Binding binding) {
        asker().session().checkScan(scanned);
        Table table = scanned.table();
        allowFor(table);
        Namespace.Scanned today = isInView() ? Namespace.Scanned.of(table) : scanned;
        List<Integer> ordinals = new ArrayList<>(scanned.ordinals());
        boolean isAltered =
                !today.ordinals().equals(ordinals) || !today.columns().equals(scanned.columns());
        if (isAltered) {
            ordinals.removeAll(Set.copyOf(today.ordinals()));
            ordinals.addAll(today.ordinals());
        }
        Collections.sort(ordinals);
        if (binding.draws().areExpected()) {
            ordinals.add(table.placeOrdinal());
        }
        ordinals.removeIf(ordinal -> ordinal != table.placeOrdinal() && !access.mayRead(ordinal));
        List<Access.RowTest> tests = access.rowTests(Privilege.SELECT, Access.Rows.EXISTING);
        Relation all;
        if (tests.isEmpty()) {
            all = Relation.of(binding, new Plan.Scan(table, List.copyOf(ordinals), scanned.source()));
        } else {
            access.noteHiddenRows(table);
            List<Integer> tested = Stream.concat(ordinals.stream(), table.visibleOrdinals().stream())
                    .distinct()
                    .sorted()
                    .toList();
            all = RowPolicies.passing(
                    Relation.of(binding, new Plan.Scan(table, tested, scanned.source())),
                    tested,
                    tests,
                    ordinals::contains);
        }
        Result rows = columnsOf(scanned, all, ordinals, access);
        if (isAltered) {
            noteWholeRow(rows, columnsOf(today, all, ordinals, access));
        }
        return rows;
    }

    /** The row of a table or a view has its own names, whatever an alias calls its columns. */
    void keepNamesInWholeRow(Result stored) {
        noteWholeRow(stored, new Result(stored.relation(), wholeRow(stored.fields())));
    }

    private void noteWholeRow(Result asNamed, Result today) {
        if (!asNamed.fields().isEmpty()) {
            wholeRows.put(
                    asNamed.terms().getFirst(), new WholeRow(asNamed.fields().size(), today.fields()));
        }
    }

    /** A view's names mean what they did when it was made, but a whole row has the columns that its table has now. */
    List<Field> wholeRow(List<Field> named) {
        return !named.isEmpty()
                        && wholeRows.get(named.getFirst().term()) instanceof WholeRow row
                        && row.namedColumns() == named.size()
                ? row.fields()
                : named;
    }

    private Result columnsOf(Namespace.Scanned scanned, Relation all, List<Integer> ordinals, Access access) {
        Result rows = Result.of(
                all,
                scanned.columns(),
                scanned.ordinals().stream()
                        .map(ordinal -> access.mayRead(ordinal)
                                ? all.variables().get(Collections.binarySearch(ordinals, ordinal))
                                : new Literal(
                                        null, scanned.table().column(ordinal).type()))
                        .toList());
        requireWhenRead(rows.fields(), scanned.ordinals(), access);
        keyedColumns.noteTable(scanned, rows);
        return rows;
    }

    private void requireWhenRead(List<Field> fields, List<Integer> ordinals, Access access) {
        if (access != Access.ALL) {
            IntStream.range(0, fields.size())
                    .forEach(at -> whenRead(fields.get(at), () -> access.require(Privilege.SELECT, ordinals.get(at))));
        }
    }

    /** Binds the text of a view or a policy. */
    <T> T inside(Namespace.View view, Supplier<T> work) {
        openViews.push(view);
        try {
            return SessionZone.inView(view.writtenIn(), work);
        } finally {
            openViews.pop();
        }
    }

    boolean isInside(String view) {
        return openViews.stream().anyMatch(open -> open.name().equals(view));
    }

    private Result expand(Namespace.View view, QueryNode query, Access access, Binding binding) {
        Result result = inside(view, () -> QueryBinder.bind(Scope.top(binding, query, view.inside()), query))
                .computed()
                .renamed(view.columns());
        if (view.opaque().isPresent()) {
            result = OpaqueViews.outputs(result, view.opaque().get());
        }
        requireWhenRead(result.fields(), Plans.positions(0, result.fields().size()), access);
        if (view.columnsToday().equals(view.columns())) {
            return result;
        }
        // A column that the view has gained since could take over a name that means an outer query's.
        Result asNamed = new Result(
                result.relation(), result.fields().subList(0, view.columns().size()));
        noteWholeRow(asNamed, result.renamed(view.columnsToday()));
        return asNamed;
    }

    void noteQueryInText() {
        hasQueryInText = true;
    }

    KeyedColumns keyedColumns() {
        return keyedColumns;
    }

    void noteRelianceOnKey() {
        reliesOnKey = true;
    }

    /** Names inside a quoted query could not follow a renaming. A key can be dropped, and a dump makes it after the views. */
    public void requireStorable() {
        if (hasQueryInText) {
            throw SqlException.notSupported("crosstab in a view, a function or a policy");
        }
        if (reliesOnKey) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "In a view, a function or a policy, a primary key does not stand for its table's other columns. List them in GROUP BY too.");
        }
    }

    boolean isInView() {
        return !openViews.isEmpty();
    }

    Optional<Defined> aggregate(String name) {
        if (isInView()) {
            return Optional.ofNullable(openViews.element().aggregates().get(name));
        }
        Optional<Defined> found = ask(aggregates, name);
        found.ifPresent(_ -> aggregatesNamed.add(name));
        return found;
    }

    /** Those that a call may mean, in the text that is being bound. */
    List<SqlFunction> functions(String written) {
        return (isInView() ? openViews.element().inside() : names()).functions(written);
    }

    void noteCall(FunctionCall call, SqlFunction function) {
        if (!isInView()) {
            functionsNamed.computeIfAbsent(call.written(), _ -> new TreeSet<>()).add(function.key());
        }
    }

    /** Each name as it is written, with the keys of the functions that its calls mean. */
    public Map<String, Set<String>> functionsNamed() {
        return functionsNamed;
    }

    /** Each name as it is written, with the positions of the columns that are read. */
    public Map<String, Set<Integer>> relationsNamed() {
        return relationsNamed;
    }

    public List<String> aggregatesNamed() {
        return List.copyOf(aggregatesNamed);
    }
}
