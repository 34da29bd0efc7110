package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What all parts of one statement share while its names are bound. */
public final class Binding {
    public enum Purpose {
        PLAN,
        /** Only the result's columns are wanted, and every parameter is NULL. */
        DESCRIPTION,
        /** Only the types that the parameters' uses ask for are wanted. */
        REHEARSAL
    }

    /** Common tables are expanded at each use, so a short text can describe an enormous plan. */
    private static final int MOST_VARIABLES = Math.clamp(Runtime.getRuntime().maxMemory() / 800, 200_000, 1_000_000);

    private final Lookups lookups;
    private final RandomDraws draws;
    private final NaturalOrders naturalOrders;
    private final IntFunction<TypedExpression> parameters;
    private final Purpose purpose;
    private final UnaryOperator<Expression> folder;
    private final Library library;
    private final Deque<Block> openBlocks = new ArrayDeque<>();

    /** The columns of JOIN USING that are worked out from the two sides' own. */
    private final Map<Expression, Expression> mergedColumns = new HashMap<>();

    /** The first column that each star has stood for. */
    private final Map<Star, String> starNames = new IdentityHashMap<>();

    private Optional<PortableText> spelling = Optional.empty();
    private BiConsumer<StringLiteral, Type> onConstant = (_, _) -> {};
    private int nextNumber;
    private boolean mayReadWholeRows;

    /** @param parameters by order of appearance in the text, from zero */
    public Binding(
            Lookups lookups,
            IntFunction<TypedExpression> parameters,
            Purpose purpose,
            Library library,
            long seed,
            NaturalOrders naturalOrders,
            UnaryOperator<Expression> folder) {
        this.lookups = lookups;
        this.draws = new RandomDraws(seed);
        this.naturalOrders = naturalOrders;
        this.parameters = parameters;
        this.purpose = purpose;
        this.folder = folder;
        this.library = library;
    }

    public Lookups lookups() {
        return lookups;
    }

    /** Call before a statement or a view is bound, so that its FROM brings along the hidden columns that it needs. */
    void prepareFor(QueryNode query) {
        draws.prepareFor(query);
        mayReadWholeRows |= WholeRows.mayOccurIn(query);
    }

    boolean mayReadWholeRows() {
        return mayReadWholeRows;
    }

    Map<Expression, Expression> mergedColumns() {
        return mergedColumns;
    }

    Map<Star, String> starNames() {
        return starNames;
    }

    RandomDraws draws() {
        return draws;
    }

    NaturalOrders naturalOrders() {
        return naturalOrders;
    }

    TypedExpression parameter(int occurrence) {
        return parameters.apply(occurrence);
    }

    void spellInto(PortableText text) {
        spelling = Optional.of(text);
    }

    /** Present while the statement's own text is being bound in order to spell it anew. */
    Optional<PortableText> spelling() {
        return spelling.filter(_ -> !lookups.isInView());
    }

    /** The listener hears which type each quoted constant of the statement's own text is given. */
    public void tellOfConstants(BiConsumer<StringLiteral, Type> listener) {
        onConstant = listener;
    }

    /** A quoted constant of the text, which its use gives a type. */
    TypedExpression constant(StringLiteral literal) {
        return spelling()
                .map(text ->
                        new TypedExpression.Untyped(literal.value(), type -> text.noteConstant(literal, type), false))
                .orElseGet(() -> lookups.isInView()
                        ? new TypedExpression.Untyped(literal.value())
                        : new TypedExpression.Untyped(
                                literal.value(), type -> onConstant.accept(literal, type), false));
    }

    /** Whether a parameter may be NULL for want of its value. */
    boolean isDescribing() {
        return purpose != Purpose.PLAN;
    }

    boolean isRehearsing() {
        return purpose == Purpose.REHEARSAL;
    }

    /** Whether a parameter of another type might not have raised it. A cancel or a shortage never is such an error. */
    public static boolean mayBeOfTypes(SqlException error) {
        return error.state().code().matches("(22|42|0A)...");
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
        try {
            return work.get();
        } finally {
            openBlocks.pop();
        }
    }

    /** The enclosing block whose rows give a variable its values. */
    Block owner(Reference variable) {
        return openBlocks.stream()
                .filter(block -> block.relation().has(variable))
                .findFirst()
                .orElseThrow(() -> SqlException.notSupported("This form of correlated subquery"));
    }
}
