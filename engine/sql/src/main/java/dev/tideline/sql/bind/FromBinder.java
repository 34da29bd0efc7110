package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.PastPoint;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.FromNode.Aliased;
import dev.tideline.sql.tree.FromNode.DerivedTable;
import dev.tideline.sql.tree.FromNode.Join;
import dev.tideline.sql.tree.FromNode.Match;
import dev.tideline.sql.tree.FromNode.Sampled;
import dev.tideline.sql.tree.FromNode.TableFunction;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Binds a FROM clause. */
final class FromBinder {
    record Source(Relation relation, Names names) {}

    private final Scope outer;

    /** The items that are the right side of a comma or of an inner join. */
    private final Set<FromNode> joinedInner = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Items that the caller has bound already, by identity. */
    private final Map<FromNode, Source> bound;

    FromBinder(Scope outer) {
        this(outer, new IdentityHashMap<>(0));
    }

    FromBinder(Scope outer, Map<FromNode, Source> bound) {
        this.bound = bound;
        this.outer = outer;
    }

    Source list(List<FromNode> from) {
        Source all = null;
        for (FromNode item : from) {
            if (all == null) {
                all = item(item, outer);
            } else {
                Source left = all;
                joinedInner.add(item);
                all = beside(left, item, outer, (block, right) -> {
                    block.join(JoinKind.INNER, right.relation(), Expression.TRUE);
                    return new Source(block.relation(), left.names().plus(right.names()));
                });
            }
        }
        return all;
    }

    /** @param lateral the scope for LATERAL subqueries, which also see the items to their left */
    private Source item(FromNode node, Scope lateral) {
        if (bound.get(node) instanceof Source source) {
            return source;
        }
        return switch (node) {
            case TableName name -> table(name, outer.namespace());
            case FromNode.PastTable past -> table(past.table(), namesOf(past));
            case TableFunction function ->
                TableFunctions.bind(lateral, function, null, List.of(), joinedInner.contains(node));
            case Aliased aliased
            when aliased.item() instanceof TableFunction function ->
                TableFunctions.bind(lateral, function, aliased.alias(), aliased.columns(), joinedInner.contains(node));
            case DerivedTable table -> derived(table, lateral);
            case Aliased aliased -> aliased(aliased, lateral);
            case Join join -> {
                Source left = side(item(join.left(), lateral), join, Join.Kind.RIGHT);
                if (join.kind() == Join.Kind.INNER) {
                    joinedInner.add(join.right());
                }
                yield beside(
                        left,
                        join.right(),
                        lateral,
                        (block, right) -> join(join, block, left.names(), side(right, join, Join.Kind.LEFT)));
            }
            case Sampled sampled -> sampled(sampled, item(sampled.item(), lateral));
        };
    }

    /** A whole row that an outer join did not find is NULL. Only a marker tells it from a row of NULLs. */
    private Source side(Source rows, Join join, Join.Kind paddedBy) {
        if (!outer.binding().mayReadWholeRows() || (join.kind() != paddedBy && join.kind() != Join.Kind.FULL)) {
            return rows;
        }
        Relation.With marked = rows.relation().compute(List.of(Expression.TRUE), Map.of(Expression.TRUE, "whole row"));
        outer.binding().lookups().keyedColumns().noteMarker(marked.values().getFirst(), rows.relation());
        return new Source(
                marked.relation(), rows.names().markedBy(marked.values().getFirst()));
    }

    /** SYSTEM may choose its rows in any way, so it too draws for each. */
    private Source sampled(Sampled node, Source table) {
        if (!List.of("bernoulli", "system").contains(node.method())) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, "tablesample method " + node.method() + " does not exist");
        }
        double percent = sampleParameter(node.arguments().getFirst(), SqlState.INVALID_SAMPLE);
        if (node.arguments().size() > 1 || !(percent >= 0 && percent <= 100)) {
            throw new SqlException(SqlState.INVALID_SAMPLE, "TABLESAMPLE takes one percentage, between 0 and 100");
        }
        Optional<Long> seed = Optional.ofNullable(node.seed())
                .map(given -> Double.doubleToLongBits(sampleParameter(given, SqlState.INVALID_SAMPLE_SEED)));
        Block rows = new Block(table.relation());
        Expression draw = outer.binding().draws().forSample(node, rows, seed);
        return new Source(
                rows.relation().filter(Expressions.test(Function.LESS, draw, new Literal(percent / 100, Type.DOUBLE))),
                table.names());
    }

    private double sampleParameter(ExpressionNode node, SqlState ifNull) {
        Scope alone = outer.inside(new Block(Relation.unit(outer.binding())), Names.NONE);
        Expression value =
                Coercions.assign(new ExpressionBinder(alone).term(node), new Column("TABLESAMPLE", Type.DOUBLE, true));
        if (!(outer.binding().fold(value) instanceof Literal constant)) {
            throw Syntax.unsupported(node.span(), "In TABLESAMPLE, anything but a constant");
        }
        if (constant.value() == null && !outer.binding().isDescribing()) {
            throw new SqlException(ifNull, "TABLESAMPLE parameter cannot be null");
        }
        return constant.value() instanceof Double number ? number : 0;
    }

    private Source aliased(Aliased node, Scope lateral) {
        Source source = item(node.item(), lateral);
        if (node.item() instanceof Join) {
            outer.binding()
                    .spelling()
                    .ifPresent(text ->
                            text.names().noteJoin(node, new BoundNames.NamedJoin(source.names(), outer, lateral)));
        }
        Result result = new Result(source.relation(), source.names().columns());
        if (!node.columns().isEmpty()
                && source.names().tables().keySet().stream().anyMatch(name -> name.contains("."))
                && !(node.item() instanceof Join)) {
            outer.binding().lookups().keepNamesInWholeRow(result);
        }
        return named(result.renamed(node.columns()), node.alias());
    }

    private Source derived(DerivedTable table, Scope lateral) {
        Result result = (table.lateral()
                        ? outer.binding().draws().unlessCorrelated(() -> QueryBinder.bind(lateral, table.query()))
                        : QueryBinder.bind(outer, table.query()))
                .computed();
        return new Source(result.relation(), new Names(result.fields(), Map.of()));
    }

    /** Binds an item to the right of another, and combines the two. */
    private Source beside(Source left, FromNode right, Scope lateral, BiFunction<Block, Source, Source> combine) {
        Block block = new Block(left.relation());
        return outer.binding()
                .within(block, () -> combine.apply(block, item(right, lateral.inside(block, left.names()))));
    }

    private Namespace namesOf(FromNode.PastTable past) {
        if (past.table().path().size() == 1
                && outer.commonTables().containsKey(past.table().path().getFirst())) {
            throw Syntax.unsupported(past.span(), "AS OF for a WITH query");
        }
        Column wanted = new Column("AS OF", past.isCommit() ? Type.BIGINT : Type.TIMESTAMPTZ, true);
        if (Ordering.constant(outer, past.point(), wanted).value() instanceof Long value) {
            return outer.namespace()
                    .asOf(past.isCommit() ? new PastPoint.AtCommit(value) : new PastPoint.AtTime(value));
        }
        if (outer.binding().isDescribing()) {
            return outer.namespace();
        }
        throw new SqlException(SqlState.NULL_NOT_ALLOWED, "AS OF must not be NULL");
    }

    private Source table(TableName place, Namespace namespace) {
        List<String> path = place.path();
        if (path.size() == 1 && outer.commonTables().containsKey(path.getFirst())) {
            return named(outer.commonTables().get(path.getFirst()).get(), path.getFirst());
        }
        try {
            return outer.binding().lookups().rowsOf(place, namespace, outer);
        } catch (SqlException error) {
            throw LocatedError.at(place.span(), error);
        } catch (LocatedError insideView) {
            throw LocatedError.at(place.span(), insideView.error());
        }
    }

    private static Source named(Result result, String name) {
        return new Source(result.relation(), new Names(result.fields(), Map.of(name, result.fields())));
    }

    private Source join(Join join, Block left, Names leftNames, Source right) {
        Names both = leftNames.plus(right.names());
        Join.Kind type = join.kind();
        return switch (join.match()) {
            case Match.Cross _ -> {
                // Filling may share the left side's rows, so it comes before they are read.
                Relation rightRows = Decorrelation.filled(right.relation());
                yield new Source(combine(type, left.relation(), rightRows, Expression.TRUE), both);
            }
            case Match.AsOf asOf ->
                new AsOfJoin(outer, join, new Source(left.relation(), leftNames), right).bind(asOf.among());
            case Match.On on -> joinOn(type, on.condition(), left, right, both);
            case Match.Using using
            when using.alias() != null -> throw Syntax.unsupported(join.span(), "An alias for USING");
            case Match.Using using -> joinUsing(type, using.columns(), left, leftNames, right);
            case Match.Natural _ -> {
                List<String> shared = leftNames.columns().stream()
                        .filter(field -> !field.isHidden())
                        .map(Field::name)
                        .filter(name ->
                                Names.find(right.names().columns(), name).isPresent())
                        .toList();
                yield joinUsing(type, shared, left, leftNames, right);
            }
        };
    }

    private Source joinOn(Join.Kind type, ExpressionNode on, Block left, Source right, Names both) {
        Relation rightRows = Decorrelation.filled(right.relation());
        if (type != Join.Kind.INNER && Syntax.hasSubquery(on)) {
            return new Source(outerWithSubquery(type, on, left, new Block(rightRows), both), both);
        }
        Relation pairs = left.relation().join(JoinKind.INNER, rightRows, Expression.TRUE);
        Scope scope = outer.inside(new Block(pairs), both);
        return outer.binding().within(scope.block(), () -> {
            if (type == Join.Kind.INNER) {
                new Subqueries(scope).restrict(on, "JOIN/ON");
                return new Source(scope.block().relation(), both);
            }

            Expression condition = new ExpressionBinder(scope).condition(on, "JOIN/ON");
            return new Source(combine(type, left.relation(), rightRows, condition), both);
        });
    }

    /** The condition restricts the side that may be missing, as if that were a LATERAL subquery. */
    private Relation outerWithSubquery(Join.Kind type, ExpressionNode on, Block left, Block right, Names both) {
        boolean keepsLeft = type == Join.Kind.LEFT;
        if (!keepsLeft && (type != Join.Kind.RIGHT || right.relation().isCorrelated())) {
            throw SqlException.notSupported("A subquery in the ON of a FULL join, or of a correlated RIGHT join,");
        }
        if (RandomDraws.occursIn(on)) {
            throw SqlException.notSupported("random() with a subquery in the ON of an outer join");
        }
        Block kept = keepsLeft ? left : right;
        Block matches = new Block((keepsLeft ? right : left).relation());
        return outer.binding().within(kept, () -> {
            outer.binding().within(matches, () -> {
                new Subqueries(outer.inside(matches, both)).restrict(on, "JOIN/ON");
                matches.replace(Decorrelation.filled(matches.relation()));
                return matches;
            });
            return kept.relation().join(JoinKind.LEFT, matches.relation(), Expression.TRUE);
        });
    }

    /** The shared columns come first, once each. */
    private Source joinUsing(Join.Kind type, List<String> shared, Block left, Names leftNames, Source right) {
        List<Expression> equalities = new ArrayList<>();
        List<Expression> merged = new ArrayList<>();
        for (String name : shared) {
            List<TypedExpression> terms = Stream.of(leftNames, right.names())
                    .map(side -> Names.find(side.columns(), name).orElseThrow(() -> Scope.undefinedColumn(name)))
                    .map(outer::read)
                    .toList();
            List<Expression> pair = Coercions.unify(terms, "JOIN/USING");
            equalities.add(Conditions.compare(Function.EQUAL, terms.getFirst(), terms.getLast()));
            Expression value =
                    switch (areDeclaredUnlike(pair, left.relation(), right.relation()) ? Join.Kind.FULL : type) {
                        case RIGHT -> pair.getLast();
                        case FULL ->
                            new Call(Function.COALESCE, pair, pair.getFirst().type());
                        default -> pair.getFirst();
                    };
            merged.add(value);
        }
        Relation rightRows = Decorrelation.filled(right.relation());
        Relation.With joined = combine(type, left.relation(), rightRows, Expressions.and(equalities))
                .compute(merged);
        for (int index = 0; index < merged.size(); index++) {
            if (merged.get(index) instanceof Call) {
                outer.binding().mergedColumns().put(joined.values().get(index), merged.get(index));
            }
        }
        Names both = leftNames.plus(right.names());
        List<Field> columns = new ArrayList<>(
                Result.of(joined.relation(), shared, joined.values()).fields());
        Set<String> hidden = new HashSet<>(shared);
        both.columns().stream().filter(field -> !hidden.contains(field.name())).forEach(columns::add);
        return new Source(joined.relation(), both.withColumns(columns));
    }

    /** True only in a plan that is made to find a new table's columns, which must then see both sides, as in a FULL join. */
    private boolean areDeclaredUnlike(List<Expression> pair, Relation left, Relation right) {
        Type type = pair.getFirst().type();
        return outer.binding()
                .library()
                .scales()
                .filter(_ -> type.equals(Type.TEXT) || type.kind() == Type.Kind.DECIMAL)
                .filter(_ -> !left.isCorrelated() && !right.isCorrelated())
                .filter(scales -> scales.areUnlike(
                        left.project(List.of(pair.getFirst()), List.of("shared"), "JOIN/USING"),
                        right.project(List.of(pair.getLast()), List.of("shared"), "JOIN/USING")))
                .isPresent();
    }

    private static Relation combine(Join.Kind type, Relation left, Relation right, Expression condition) {
        if (type == Join.Kind.RIGHT
                && !right.correlations().stream().allMatch(part -> Decorrelation.isOuter(part, left))) {
            throw new SqlException(SqlState.INVALID_COLUMN_REFERENCE, "a RIGHT JOIN cannot have a LATERAL reference");
        }
        return switch (type) {
            case INNER -> left.join(JoinKind.INNER, right, condition);
            case LEFT -> left.join(JoinKind.LEFT, right, condition);
            case RIGHT -> right.join(JoinKind.LEFT, left, condition);
            case FULL -> left.join(JoinKind.FULL, right, condition);
        };
    }
}
