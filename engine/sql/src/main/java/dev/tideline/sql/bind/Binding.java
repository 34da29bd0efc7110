package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What all parts of one statement share while its names are bound. */
public final class Binding {
    /** Common tables are expanded at each use, so a short text can describe an enormous plan. */
    private static final int MOST_VARIABLES = 200_000;

    private final Lookups lookups;
    private final RandomDraws draws;
    private final IntFunction<TypedExpression> parameters;
    private final boolean describing;
    private final UnaryOperator<Expression> folder;
    private final Library library;
    private final Deque<Block> openBlocks = new ArrayDeque<>();
    private int nextNumber;

    /** @param parameters by order of appearance in the text, from zero */
    public Binding(
            Lookups lookups,
            IntFunction<TypedExpression> parameters,
            boolean describing,
            Library library,
            long seed,
            UnaryOperator<Expression> folder) {
        this.lookups = lookups;
        this.draws = new RandomDraws(seed);
        this.parameters = parameters;
        this.describing = describing;
        this.folder = folder;
        this.library = library;
    }

    public Lookups lookups() {
        return lookups;
    }

    RandomDraws draws() {
        return draws;
    }

    TypedExpression parameter(int occurrence) {
        return parameters.apply(occurrence);
    }

    /** Whether only the result's columns are wanted, and every parameter is NULL. */
    boolean isDescribing() {
        return describing;
    }

    Library library() {
        return library;
    }

    Expression fold(Expression expression) {
        return expression instanceof Call ? folder.apply(expression) : expression;
    }

    /** A number for a variable or a recursion, unique within the statement. */
    int freshNumber() {
        Cancellation.check();
        if (nextNumber == MOST_VARIABLES) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "The statement is too complex");
        }
        return nextNumber++;
    }

    /** Does some work during which subqueries may be correlated with the block. */
    <T> T within(Block block, Supplier<T> work) {
        openBlocks.push(block);
        T result = work.get();
        openBlocks.pop();
        return result;
    }

    /** The enclosing block whose rows give a variable its values. */
    Block owner(Reference variable) {
        return openBlocks.stream()
                .filter(block -> block.relation().has(variable))
                .findFirst()
                .orElseThrow(() -> SqlException.notSupported("This form of correlated subquery"));
    }
}
