package dev.tideline.sql.bind;

import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Spells a query so that it means the same in any session: times with their offsets, and calls with their schemas. Only
 * binding tells what to change, since '2026-03-01' may be a moment, a date or a text.
 */
public final class PortableText {
    /** It takes the place of the text from its start up to here. */
    private record Replacement(int end, String text) {}

    private static final Zone ANOTHER_ZONE = Zone.ofSetting("1");

    private final String query;
    private final Zone writtenIn;
    private final Predicate<RelationName> isOverloaded;
    private final Map<Integer, Replacement> replacements = new TreeMap<>();

    /** By the start and the end of each argument that needs one. */
    private final NavigableMap<Integer, NavigableMap<Integer, Type>> casts = new TreeMap<>();

    /** The arguments of a function whose name others share are cast, so that the call chooses it again. */
    public PortableText(String query, Zone writtenIn, Predicate<RelationName> isOverloaded) {
        this.query = query;
        this.writtenIn = writtenIn;
        this.isOverloaded = isOverloaded;
    }

    /** Call before the query is bound. */
    public void watch(Binding binding) {
        binding.spellInto(this);
    }

    /** A time in ISO's order stays as it is, if it has any offset or zone that it needs. */
    void noteConstant(StringLiteral literal, Type type) {
        String written = literal.value();
        if (literal.span().isInText() && type.element().isTime() && !isPortable(written, type)) {
            String spelled = ValueText.format(type, ValueText.parse(type, written, writtenIn), writtenIn.showingIso());
            replacements.put(
                    literal.span().start(), new Replacement(literal.span().end(), QuotingFunctions.literal(spelled)));
        }
    }

    private boolean isPortable(String written, Type type) {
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
        replacements.put(
                call.span().start(),
                new Replacement(
                        call.span().start() + tokens.peek(-1).end(),
                        QuotingFunctions.name(name.schema()) + "." + QuotingFunctions.name(name.name())));
        for (int at = 0; isOverloaded.test(name) && at < arguments.size(); at++) {
            if (!Overloads.isExact(arguments.get(at), choice.typeFor(at))) {
                Span span = FunctionCalls.valueOf(call.arguments().get(at)).span();
                casts.computeIfAbsent(span.start(), _ -> new TreeMap<>()).put(span.end(), choice.typeFor(at));
            }
        }
    }

    public String text() {
        return spelled(0, query.length());
    }

    private String spelled(int from, int to) {
        StringBuilder text = new StringBuilder();
        int at = from;
        while (at < to) {
            Map.Entry<Integer, Type> cast =
                    casts.containsKey(at) ? casts.get(at).pollLastEntry() : null;
            Replacement replacement = replacements.get(at);
            if (cast != null) {
                text.append("CAST(%s AS %s)"
                        .formatted(
                                spelled(at, cast.getKey()),
                                cast.getValue().postgres().longName()));
                at = cast.getKey();
            } else if (replacement != null) {
                text.append(replacement.text());
                at = replacement.end();
            } else {
                text.append(query.charAt(at++));
            }
        }
        return text.toString();
    }
}
