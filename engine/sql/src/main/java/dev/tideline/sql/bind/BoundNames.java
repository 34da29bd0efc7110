package dev.tideline.sql.bind;

import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.FromNode.Aliased;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Where the binder found each name of a stored text. The binder tells it while it binds the text in order to spell it anew. */
final class BoundNames {
    /**
     * A column's name, a star, or a table's name that stands for its row.
     *
     * @param scope where it stands
     * @param isOutput whether it is a star that stands for outputs
     */
    record Use(ExpressionNode node, Scope scope, boolean isOutput) {
        /** The table's name in it, which may be empty. */
        List<String> table() {
            if (node instanceof ColumnName name) {
                return isWholeRow()
                        ? name.path()
                        : name.path().subList(0, name.path().size() - 1);
            }
            return ((Star) node).table();
        }

        boolean isWholeRow() {
            return node instanceof ColumnName name
                    ? name.path().size() == 1
                            && WholeRows.isTable(scope, name.path().getFirst())
                    : !isOutput;
        }

        /** The columns of {@link #table}. */
        Optional<List<Field>> fieldsOfTable() {
            return table().isEmpty() ? Optional.empty() : scope.columnsOf(table());
        }

        /** Empty unless it names one column. */
        Optional<Field> field() {
            if (!(node instanceof ColumnName name) || isWholeRow()) {
                return Optional.empty();
            }
            return (table().isEmpty() ? scopes().map(each -> each.names().columns()) : fieldsOfTable().stream())
                    .flatMap(List::stream)
                    .filter(field -> field.answersTo(name.path().getLast()))
                    .findFirst();
        }

        @SuppressWarnings("ReferenceEquality") // Columns of two tables may be equal.
        private boolean meansTheSameIn(Scope other) {
            Use there = new Use(node, other, isOutput);
            return field().map(own -> own == there.field().orElse(null))
                    .or(() -> fieldsOfTable()
                            .map(own -> own == there.fieldsOfTable().orElse(null)))
                    .orElse(false);
        }

        /** From its own outwards. */
        Stream<Scope> scopes() {
            return Stream.iterate(scope, Objects::nonNull, Scope::outer);
        }
    }

    /**
     * A join with an alias.
     *
     * @param names what it offers before its alias hides that
     * @param outer the scope around its query
     * @param lateral that, with the items to its left
     */
    record NamedJoin(Names names, Scope outer, Scope lateral) {
        /** Whether a name inside it means something in an item to its left. */
        boolean readsNeighbour(Use use) {
            return use.meansTheSameIn(lateral) && !use.meansTheSameIn(outer);
        }

        /** Whether such an item would take a name inside it from an enclosing query, if it could be seen there. */
        boolean neighbourWouldTake(Use use) {
            return use.meansTheSameIn(outer) && !use.meansTheSameIn(lateral);
        }
    }

    /** Equal nodes may stand in several places, and the catalog's functions have nodes from another text. */
    private record Place(int start, SyntaxNode node) {
        static Place of(SyntaxNode node) {
            return new Place(node.span().start(), node);
        }
    }

    private final Map<Place, Use> uses = new HashMap<>();
    private final IdentityHashMap<List<Field>, TableName> tables = new IdentityHashMap<>();
    private final IdentityHashMap<TypedExpression, TableName> origins = new IdentityHashMap<>();
    private final Map<Place, NamedJoin> joins = new HashMap<>();
    private final List<SyntaxNode> failures = new ArrayList<>();

    void noteTable(TableName place, List<Field> fields) {
        tables.put(fields, place);
        fields.forEach(field -> origins.put(field.term(), place));
    }

    void noteJoin(Aliased place, NamedJoin join) {
        joins.put(Place.of(place), join);
    }

    Optional<NamedJoin> joinAt(Aliased join) {
        return Optional.ofNullable(joins.get(Place.of(join)));
    }

    boolean isInAnother(Aliased join) {
        Span own = join.item().span();
        return joins.keySet().stream()
                .map(place -> ((Aliased) place.node()).item().span())
                .anyMatch(other -> other.start() <= own.start() && other.end() > own.end());
    }

    void noteUse(Use use) {
        uses.put(Place.of(use.node()), use);
    }

    /** A rehearsal goes on after an error, but may have passed over names in the node that raised it. */
    void noteFailure(SyntaxNode node) {
        failures.add(node);
    }

    Optional<Use> useOf(SyntaxNode node) {
        return node instanceof ColumnName || node instanceof Star
                ? Optional.ofNullable(uses.get(Place.of(node)))
                : Optional.empty();
    }

    /** The table that has just these columns, unless an alias hides its name. */
    Optional<TableName> tableWith(List<Field> fields) {
        return Optional.ofNullable(tables.get(fields));
    }

    /** The table that gives a column, under whatever alias. Empty for a subquery's. */
    Optional<TableName> originOf(Field field) {
        return Optional.ofNullable(origins.get(field.term()));
    }

    /** Some never are, such as an output's name in ORDER BY. The star of {@code count(*)} is no name. */
    boolean hasUnboundName(SyntaxNode tree) {
        return Syntax.count(tree, node -> switch (node) {
                    case ColumnName _ -> useOf(node).isEmpty();
                    case Star star -> !star.table().isEmpty() && useOf(star).isEmpty();
                    case SelectItem item ->
                        item.value() instanceof Star && useOf(item.value()).isEmpty();
                    default -> false;
                })
                > 0;
    }

    /** Whether it knows of every name that needs binding. */
    boolean isWhole() {
        return failures.stream().noneMatch(this::hasUnboundName);
    }
}
