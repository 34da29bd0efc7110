package dev.tideline.sql.upgrade;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A view's text, and the calls of some functions in it. They are found by tokens, so that all else stays as it was written. */
final class ViewText {
    /** The tokens from one index up to another. */
    record Span(int from, int to) {}

    /**
     * @param whole includes a schema, FILTER and OVER
     * @param arguments without DISTINCT or ORDER BY
     */
    record Call(String name, Span whole, List<Span> arguments) {}

    interface Rewrite {
        String argument(Call call, int index, String text);

        /** Is given the call's text with its arguments rewritten. */
        String call(Call call, String text);
    }

    private static final Set<String> WITHOUT_PARENTHESES =
            Set.of("current_date", "current_timestamp", "localtimestamp");

    private final String text;
    private final List<Token> tokens;
    private final Predicate<String> isUserAggregate;
    private final NavigableMap<Integer, Call> callsByStart = new TreeMap<>();

    ViewText(String stored, Predicate<String> isWanted, Predicate<String> isUserAggregate) {
        this.isUserAggregate = isUserAggregate;
        this.text = Statements.split(stored).getFirst();
        this.tokens = Lexer.tokens(text);
        for (int index = 1; index < tokens.size() - 1; index++) {
            Token token = tokens.get(index);
            if (isName(index)
                    && isWanted.test(token.text())
                    && !isUserAggregate.test(token.text())
                    && !is(index - 1, "as")) {
                callAt(index).ifPresent(call -> callsByStart.put(call.whole().from(), call));
            }
        }
    }

    /** How a translation must name a built-in function, in a view that may call an aggregate of that name. */
    String builtIn(String function) {
        return isUserAggregate.test(function) ? "pg_catalog." + function : function;
    }

    List<Call> calls() {
        return List.copyOf(callsByStart.values());
    }

    boolean mentions(String name) {
        return IntStream.range(0, tokens.size())
                .anyMatch(index -> isName(index) && tokens.get(index).text().equals(name));
    }

    /** Whether it is a quoted constant or NULL, which takes the type that its place asks for. */
    boolean isUntyped(Span span) {
        return span.to() == span.from() + 1
                && (tokens.get(span.from()).kind() == Token.Kind.STRING || is(span.from(), "null"));
    }

    String rewritten(Rewrite rewrite) {
        return text.substring(0, tokens.getFirst().offset()) + rewritten(0, tokens.size() - 1, rewrite);
    }

    private String rewritten(int from, int to, Rewrite rewrite) {
        StringBuilder out = new StringBuilder();
        int at = from;
        for (Call call : callsByStart.subMap(from, to).values()) {
            if (call.whole().from() >= at) {
                out.append(source(at, call.whole().from())).append(rewritten(call, rewrite));
                at = call.whole().to();
            }
        }
        return out.append(source(at, to)).toString();
    }

    private String rewritten(Call call, Rewrite rewrite) {
        int at = call.whole().from() + 1;
        StringBuilder out = new StringBuilder(source(at - 1, at));
        for (int index = 0; index < call.arguments().size(); index++) {
            Span argument = call.arguments().get(index);
            out.append(source(at, argument.from()));
            out.append(rewrite.argument(call, index, rewritten(argument.from(), argument.to(), rewrite)));
            at = argument.to();
        }
        String written = out.append(rewritten(at, call.whole().to(), rewrite)).toString();
        // A line break may end a comment, and must stay where it is.
        return written.endsWith(" ")
                ? rewrite.call(call, written.substring(0, written.length() - 1)) + " "
                : rewrite.call(call, written);
    }

    private Optional<Call> callAt(int index) {
        String name = tokens.get(index).text();
        boolean qualified = is(index - 1, ".");
        if (!is(index + 1, "(")) {
            return !qualified && is(index, name) && WITHOUT_PARENTHESES.contains(name)
                    ? Optional.of(new Call(name, new Span(index, index + 1), List.of()))
                    : Optional.empty();
        }
        int end = after(index + 1);
        List<Span> arguments = arguments(index + 2, end - 1);
        if (is(end, "filter") && is(end + 1, "(")) {
            end = after(end + 1);
        }
        if (is(end, "over")) {
            end = after(end + 1);
        }
        return namesColumns(arguments)
                ? Optional.empty()
                : Optional.of(new Call(name, new Span(qualified ? index - 2 : index, end), arguments));
    }

    private List<Span> arguments(int from, int to) {
        List<Span> arguments = new ArrayList<>();
        int start = is(from, "distinct") || is(from, "all") ? from + 1 : from;
        int at = start;
        for (; at < to && !(is(at, "order") && is(at + 1, "by")); at = after(at)) {
            if (is(at, ",")) {
                arguments.add(new Span(start, at));
                start = at + 1;
            }
        }
        if (start < at) {
            arguments.add(new Span(start, at));
        }
        return arguments;
    }

    /** An alias may have a function's name, as in {@code (VALUES (1)) age (years)}. Only the parser can tell. */
    private boolean namesColumns(List<Span> arguments) {
        if (arguments.isEmpty()
                || !arguments.stream().allMatch(span -> span.to() == span.from() + 1 && isName(span.from()))) {
            return false;
        }
        Span first = arguments.getFirst();
        try {
            Statements.parseOldView(source(0, first.from()) + "0 " + source(first.to(), tokens.size() - 1));
            return false;
        } catch (SqlException error) {
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
            return true;
        }
    }

    /** The index after a token, or after the parentheses that it opens. */
    private int after(int index) {
        int at = index;
        int depth = 0;
        do {
            depth += is(at, "(") ? 1 : is(at, ")") ? -1 : 0;
            at++;
        } while (depth > 0 && at < tokens.size() - 1);
        return at;
    }

    String source(Span span) {
        return source(span.from(), span.to());
    }

    private String source(int from, int to) {
        return text.substring(tokens.get(from).offset(), tokens.get(to).offset());
    }

    private boolean isName(int index) {
        return tokens.get(index).kind() == Token.Kind.WORD || tokens.get(index).kind() == Token.Kind.QUOTED;
    }

    private boolean is(int index, String word) {
        return index < tokens.size() && tokens.get(index).is(word);
    }
}
