package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Binds a FROM clause. */
final class FromBinder {
    record Source(Relation relation, Names names) {}

    private final Scope outer;

    FromBinder(Scope outer) {
        this.outer = outer;
    }

    Source list(SqlNode from) {
        Source all = null;
        for (SqlNode item : items(from)) {
            if (all == null) {
                all = item(item, outer);
            } else {
                Source left = all;
                all = beside(left, item, outer, (block, right) -> {
                    block.join(JoinKind.INNER, right.relation(), Expression.TRUE);
                    return new Source(block.relation(), left.names().plus(right.names()));
                });
            }
        }
        return all;
    }

    /** Calcite reads {@code a, b JOIN c} as {@code (a, b) JOIN c}. In SQL a comma binds less tightly than JOIN. */
    private static List<SqlNode> items(SqlNode from) {
        if (!(from instanceof SqlJoin join)) {
            return new ArrayList<>(List.of(from));
        }
        List<SqlNode> items = items(join.getLeft());
        if (join.getJoinType() == JoinType.COMMA) {
            items.add(join.getRight());
        } else {
            items.add(new SqlJoin(
                    SqlParserPos.ZERO,
                    items.removeLast(),
                    join.isNaturalNode(),
                    join.getJoinTypeNode(),
                    join.getRight(),
                    join.getConditionTypeNode(),
                    join.getCondition()));
        }
        return items;
    }

    /** @param lateral the scope for LATERAL subqueries, which also see the items to their left */
    private Source item(SqlNode node, Scope lateral) {
        if (node instanceof SqlJoin join) {
            if ((join.isNatural() || join.getJoinType() == JoinType.CROSS)
                    && join.getCondition() != null
                    && join.getLeft() instanceof SqlJoin) {
                throw SqlException.notSupported("A join inside a join, without parentheses,");
            }
            Source left = item(join.getLeft(), lateral);
            return beside(left, join.getRight(), lateral, (block, right) -> join(join, block, left.names(), right));
        }
        if (node.getKind() == SqlKind.AS) {
            List<SqlNode> parts = ((SqlCall) node).getOperandList();
            List<String> aliases = Syntax.simpleNames(parts.subList(1, parts.size()));
            Source source = item(parts.getFirst(), lateral);
            Result result = new Result(source.relation(), source.names().columns());
            // A function's one column takes the alias too.
            boolean namesColumn = aliases.size() == 1 && parts.getFirst().getKind() == SqlKind.COLLECTION_TABLE;
            return named(
                    result.renamed(namesColumn ? aliases : aliases.subList(1, aliases.size())), aliases.getFirst());
        }
        if (node.getKind() == SqlKind.COLLECTION_TABLE) {
            return named(Series.bind(lateral, ((SqlCall) node).operand(0)), Series.NAME);
        }
        if (node instanceof SqlIdentifier name) {
            return named(table(name), name.names.getLast());
        }
        Result result = (node.getKind() == SqlKind.LATERAL
                        ? outer.binding()
                                .draws()
                                .unlessCorrelated(() -> QueryBinder.bind(lateral, ((SqlCall) node).operand(0)))
                        : QueryBinder.bind(outer, node))
                .computed();
        return new Source(result.relation(), new Names(result.fields(), Map.of()));
    }

    /** Binds an item to the right of another, and combines the two. */
    private Source beside(Source left, SqlNode right, Scope lateral, BiFunction<Block, Source, Source> combine) {
        Block block = new Block(left.relation());
        return outer.binding()
                .within(block, () -> combine.apply(block, item(right, lateral.inside(block, left.names()))));
    }

    private Result table(SqlIdentifier place) {
        List<String> path = place.names;
        if (path.size() == 1 && outer.commonTables().containsKey(path.getFirst())) {
            return outer.commonTables().get(path.getFirst()).get();
        }
        String name = TableNames.of(path);
        try {
            return outer.binding()
                    .lookups()
                    .view(place, name, outer.binding())
                    .orElseGet(() -> scan(outer.binding().lookups().table(name)));
        } catch (SqlException error) {
            throw LocatedError.at(place, error);
        } catch (LocatedError insideView) {
            throw LocatedError.at(place, insideView.error());
        }
    }

    private Result scan(Table table) {
        int width = table.columns().size();
        Result all = Result.of(
                outer.binding(),
                new Plan.Scan(table, Plans.positions(0, outer.binding().draws().areExpected() ? width + 1 : width)));
        return new Result(all.relation(), all.fields().subList(0, width));
    }

    private static Source named(Result result, String name) {
        return new Source(result.relation(), new Names(result.fields(), Map.of(name, result.fields())));
    }

    private Source join(SqlJoin join, Block left, Names leftNames, Source right) {
        Names both = leftNames.plus(right.names());
        JoinType type = join.getJoinType();
        if (join.isNatural() && join.getCondition() != null) {
            throw Syntax.syntaxError("a NATURAL join cannot have ON or USING");
        }
        if (join.isNatural() || join.getConditionType() == JoinConditionType.USING) {
            return joinUsing(join, left, leftNames, right);
        }
        if ((type == JoinType.CROSS) != (join.getCondition() == null)) {
            throw Syntax.syntaxError("every join but a CROSS or NATURAL one needs ON or USING");
        }
        Relation rightRows = Decorrelation.filled(right.relation());
        if (type != JoinType.INNER && type != JoinType.CROSS && Syntax.hasSubquery(join.getCondition())) {
            return new Source(outerWithSubquery(join, left, new Block(rightRows), both), both);
        }
        Relation pairs = left.relation().join(JoinKind.INNER, rightRows, Expression.TRUE);
        Scope scope = outer.inside(new Block(pairs), both);
        if (type == JoinType.CROSS) {
            return new Source(pairs, both);
        }
        return outer.binding().within(scope.block(), () -> {
            if (type == JoinType.INNER) {
                new Subqueries(scope).restrict(join.getCondition(), "JOIN/ON");
                return new Source(scope.block().relation(), both);
            }

            Expression condition = new ExpressionBinder(scope).condition(join.getCondition(), "JOIN/ON");
            return new Source(combine(type, left.relation(), rightRows, condition), both);
        });
    }

    /** The condition restricts the side that may be missing, as if that were a LATERAL subquery. */
    private Relation outerWithSubquery(SqlJoin join, Block left, Block right, Names both) {
        boolean keepsLeft = join.getJoinType() == JoinType.LEFT;
        if (!keepsLeft
                && (join.getJoinType() != JoinType.RIGHT || right.relation().isCorrelated())) {
            throw SqlException.notSupported("A subquery in the ON of a FULL join, or of a correlated RIGHT join,");
        }
        if (RandomDraws.occursIn(join.getCondition())) {
            throw SqlException.notSupported("random() with a subquery in the ON of an outer join");
        }
        Block kept = keepsLeft ? left : right;
        Block matches = new Block((keepsLeft ? right : left).relation());
        return outer.binding().within(kept, () -> {
            outer.binding().within(matches, () -> {
                new Subqueries(outer.inside(matches, both)).restrict(join.getCondition(), "JOIN/ON");
                matches.replace(Decorrelation.filled(matches.relation()));
                return matches;
            });
            return kept.relation().join(JoinKind.LEFT, matches.relation(), Expression.TRUE);
        });
    }

    /** The shared columns come first, once each. */
    private Source joinUsing(SqlJoin join, Block left, Names leftNames, Source right) {
        List<String> shared = join.isNatural()
                ? leftNames.columns().stream()
                        .map(Field::name)
                        .filter(name ->
                                Names.find(right.names().columns(), name).isPresent())
                        .toList()
                : Syntax.simpleNames((SqlNodeList) join.getCondition());
        List<Expression> equalities = new ArrayList<>();
        List<Expression> merged = new ArrayList<>();
        for (String name : shared) {
            List<TypedExpression> terms = Stream.of(leftNames, right.names())
                    .map(side -> Names.find(side.columns(), name)
                            .orElseThrow(() -> Scope.undefinedColumn(name))
                            .term())
                    .toList();
            List<Expression> pair = Coercions.unify(terms, "JOIN/USING");
            equalities.add(Conditions.compare(Function.EQUAL, terms.getFirst(), terms.getLast()));
            Expression value = switch (join.getJoinType()) {
                case RIGHT -> pair.getLast();
                case FULL -> new Call(Function.COALESCE, pair, pair.getFirst().type());
                default -> pair.getFirst();
            };
            merged.add(value);
        }
        Relation rightRows = Decorrelation.filled(right.relation());
        Relation.With joined = combine(join.getJoinType(), left.relation(), rightRows, Expressions.and(equalities))
                .compute(merged);
        Names both = leftNames.plus(right.names());
        List<Field> columns = new ArrayList<>(
                Result.of(joined.relation(), shared, joined.values()).fields());
        Set<String> hidden = new HashSet<>(shared);
        both.columns().stream().filter(field -> !hidden.contains(field.name())).forEach(columns::add);
        return new Source(joined.relation(), new Names(columns, both.tables()));
    }

    private static Relation combine(JoinType type, Relation left, Relation right, Expression condition) {
        if (type == JoinType.RIGHT
                && !right.correlations().stream().allMatch(part -> Decorrelation.isOuter(part, left))) {
            throw new SqlException(SqlState.INVALID_COLUMN_REFERENCE, "a RIGHT JOIN cannot have a LATERAL reference");
        }
        return switch (type) {
            case INNER -> left.join(JoinKind.INNER, right, condition);
            case LEFT -> left.join(JoinKind.LEFT, right, condition);
            case RIGHT -> right.join(JoinKind.LEFT, left, condition);
            case FULL -> left.join(JoinKind.FULL, right, condition);
            default -> throw SqlException.notSupported("The join type " + type);
        };
    }
}
