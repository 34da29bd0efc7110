package dev.tideline.sql.bind;

import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Spells a stored query so that it means the same in any session today: times with their offsets, calls with their schemas, and
 * relations as they now are. Only binding tells what to change, since '2026-03-01' may be a moment, a date or a text.
 */
public final class PortableText {
    private static final Zone ANOTHER_ZONE = Zone.ofSetting("1");

    private final String query;
    private final QueryNode tree;
    private final Optional<Zone> writtenIn;
    private final Predicate<RelationName> isOverloaded;
    private final Respelling text;
    private final BoundNames names = new BoundNames();
    private Optional<Binding> binding = Optional.empty();
    private Optional<List<String>> outputs = Optional.empty();

    /**
     * The arguments of a function whose name others share are cast, so that the call chooses it again.
     *
     * @param writtenIn empty to leave its times as they are
     */
    public PortableText(String query, QueryNode tree, Optional<Zone> writtenIn, Predicate<RelationName> isOverloaded) {
        this.query = query;
        this.tree = tree;
        this.writtenIn = writtenIn;
        this.isOverloaded = isOverloaded;
        this.text = new Respelling(query);
    }

    /** Binds the query, which may be the body of a function. */
    public void bind(Binding rehearsal, Optional<SqlFunction> function) {
        rehearsal.spellInto(this);
        binding = Optional.of(rehearsal);
        try {
            function.ifPresentOrElse(
                    own -> FunctionBody.check(rehearsal, own.name().name(), own.head(), tree),
                    () -> outputs = Optional.of(
                            QueryBinder.bind(Scope.top(rehearsal, tree), tree).names()));
        } catch (SqlException | LocatedError error) {
            names.noteFailure(tree);
            throw error;
        }
    }

    /** The names that the query gives its outputs, if it could be bound. */
    public Optional<List<String>> outputs() {
        return outputs;
    }

    /** Takes what has become of each relation, by its name in the text. Call this or {@link #condition}, once. */
    public String query(Function<String, Optional<SourceToday>> sources) {
        return DeepStack.call(() -> {
            new PortableTables(query, TableMention.in(tree, sources), names, uses(), text, Optional.empty()).respell();
            return text.from(0);
        });
    }

    /** The WHERE of a policy's query. Empty if its table has been altered, and nothing tells which names mean its row, or if another whole row cannot be spelled. */
    public Optional<String> condition(Function<String, Optional<SourceToday>> sources) {
        return DeepStack.call(() -> {
            int tableStart = ((QueryNode.Select) tree).from().getFirst().span().start();
            Map<Boolean, List<TableMention>> byIsOwn = TableMention.in(tree, sources).stream()
                    .collect(Collectors.partitioningBy(mention -> mention.start() == tableStart));
            TableMention own = Objects.requireNonNull(byIsOwn.get(true)).getFirst();
            PortableRow row = new PortableRow(own, names, text);
            if (own.source().isAltered()) {
                if (uses().isEmpty()) {
                    return Optional.empty();
                }
                row.respell(tree, binding.orElseThrow());
            }
            boolean isExact = new PortableTables(
                            query, Objects.requireNonNull(byIsOwn.get(false)), names, uses(), text, Optional.of(row))
                    .respell();
            return Optional.of(text.from(own.name().span().end() + " WHERE ".length()))
                    .filter(_ -> isExact);
        });
    }

    private Optional<List<BoundNames.Use>> uses() {
        if (binding.isEmpty() || !names.isWhole()) {
            return Optional.empty();
        }
        List<BoundNames.Use> uses = new ArrayList<>();
        Deque<SyntaxNode> pending = new ArrayDeque<>(List.of(tree));
        while (!pending.isEmpty()) {
            names.useOf(pending.element()).ifPresent(uses::add);
            pending.addAll(pending.remove().children());
        }
        return Optional.of(uses);
    }

    BoundNames names() {
        return names;
    }

    void noteName(ExpressionNode name, Scope scope) {
        names.noteUse(new BoundNames.Use(name, scope, false));
    }

    void noteOutputs(ExpressionNode.Star star, Scope scope) {
        names.noteUse(new BoundNames.Use(star, scope, true));
    }

    /** A subquery whose text repeats another's takes that one's value, but its names must be spelled too. */
    void noteRepeat(ExpressionNode node, Runnable bindAfresh) {
        if (Syntax.hasSubquery(node) && names.hasUnboundName(node)) {
            try {
                bindAfresh.run();
            } catch (SqlException error) {
                if (!Binding.mayBeOfTypes(error)) {
                    throw error;
                }
                names.noteFailure(node);
            }
        }
    }

    /** A time in ISO's order stays as it is, if it has any offset or zone that it needs. */
    void noteConstant(StringLiteral literal, Type type) {
        String written = literal.value();
        writtenIn
                .filter(zone ->
                        literal.span().isInText() && type.element().isTime() && !isPortable(written, type, zone))
                .map(zone -> ValueText.format(type, ValueText.parse(type, written, zone), zone.showingIso()))
                .ifPresent(spelled -> text.replace(literal.span(), QuotingFunctions.literal(spelled)));
    }

    private static boolean isPortable(String written, Type type, Zone writtenIn) {
        Optional<Object> meant = Optional.of(ValueText.parse(type, written, writtenIn));
        return Stream.of(Zone.UTC, ANOTHER_ZONE)
                .allMatch(zone -> Tentative.value(() -> ValueText.parse(type, written, zone))
                        .equals(meant));
    }

    void noteCall(FunctionCall call, List<TypedExpression> arguments, Overloads.Choice choice) {
        RelationName name = choice.function().name();
        Tokens tokens =
                new Tokens(query.substring(call.span().start(), call.span().end()));
        tokens.dottedName();
        text.replace(
                call.span().start(),
                call.span().start() + tokens.peek(-1).end(),
                QuotingFunctions.name(name.schema()) + "." + QuotingFunctions.name(name.name()));
        for (int at = 0; isOverloaded.test(name) && at < arguments.size(); at++) {
            if (!Overloads.isExact(arguments.get(at), choice.typeFor(at))) {
                Span span = FunctionCalls.valueOf(call.arguments().get(at)).span();
                String type = choice.typeFor(at).postgres().longName();
                text.enclose(span.start(), span.end(), "CAST(", " AS " + type + ")");
            }
        }
    }
}
