package dev.tideline.sql.syntax;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A position in a statement's tokens. */
public final class Tokens {
    /** A short statement is never interrupted, so that however short the timeout, it can be reset. */
    private static final int LOOKS_PER_CHECK = 1 << 16;

    /** A bracket may take two levels. The stack may run out first, which gives the same error. */
    private static final int MAX_DEPTH = 20_000;

    /** Each operator of a chain is one level deeper in the tree or the plan than the next, and no stack holds this many. */
    private static final int MAX_CHAIN = 15_000;

    private static final Comparator<Token> BY_OFFSET = Comparator.comparingInt(Token::offset);

    /** The table of a SELECT INTO, and the offset at which that SELECT starts. */
    public record Into(List<String> path, boolean temporary, int select) {
        public static SqlException misplaced() {
            return new SqlException(SqlState.SYNTAX_ERROR, "SELECT ... INTO is not allowed here");
        }
    }

    private final String text;
    private final List<Token> tokens;
    private final boolean ofOldView;
    private final List<Integer> parameters = new ArrayList<>();
    private Optional<Into> into = Optional.empty();
    private int at;
    private int depth;
    private int looks;

    public Tokens(String text) {
        this(text, Lexer.tokens(text), false);
    }

    /** Takes the text's tokens, which end with an END token. */
    public Tokens(String text, List<Token> tokens, boolean ofOldView) {
        this.text = text;
        this.tokens = tokens;
        this.ofOldView = ofOldView;
    }

    /** Whether an earlier release stored them as a view. It may have accepted mistakes, and the view must go on working. */
    public boolean areOfOldView() {
        return ofOldView;
    }

    public Token peek() {
        return peek(0);
    }

    public Token peek(int ahead) {
        if (++looks % LOOKS_PER_CHECK == 0) {
            Cancellation.check();
        }
        return tokens.get(Math.clamp(at + ahead, 0, tokens.size() - 1));
    }

    /** How far ahead the first token is that starts at this offset or later. It is negative for one that has been read. */
    public int distanceTo(int offset) {
        int found = Collections.binarySearch(tokens, new Token(Kind.END, "", offset, offset), BY_OFFSET);
        return (found >= 0 ? found : -found - 1) - at;
    }

    public Token next() {
        Token token = peek();
        at++;
        return token;
    }

    /** The text from the next token to the end. */
    public String rest() {
        return text.substring(peek().offset());
    }

    public boolean atEnd() {
        return peek().kind() == Kind.END;
    }

    /** Whether these keywords or symbols come next. */
    public boolean sees(String... keywords) {
        for (int index = 0; index < keywords.length; index++) {
            if (!peek(index).is(keywords[index])) {
                return false;
            }
        }
        return true;
    }

    /** Moves past these keywords or symbols, if they all come next. */
    public boolean accept(String... keywords) {
        boolean seen = sees(keywords);
        at += seen ? keywords.length : 0;
        return seen;
    }

    /** Likewise, for words among which are names. Those may be in quotes. */
    public boolean acceptNames(String... words) {
        boolean seen =
                IntStream.range(0, words.length).allMatch(index -> peek(index).spells(words[index]));
        at += seen ? words.length : 0;
        return seen;
    }

    /** Moves past the first of these whose name comes next. An underscore in a name divides two words. */
    @SafeVarargs
    public final <E extends Enum<E>> Optional<E> acceptOneOf(E... choices) {
        for (E choice : choices) {
            if (accept(choice.name().toLowerCase(Locale.ROOT).split("_"))) {
                return Optional.of(choice);
            }
        }
        return Optional.empty();
    }

    /** Fails with 0A000 if one of these phrases comes next. The message is the form, with the phrase for its %s. */
    public void refuse(String form, String... phrases) {
        for (String phrase : phrases) {
            if (sees(phrase.split(" "))) {
                throw peek().notSupported(form.formatted(phrase.toUpperCase(Locale.ROOT)));
            }
        }
    }

    public void expect(String... keywords) {
        for (String keyword : keywords) {
            if (!accept(keyword)) {
                throw peek().syntaxError();
            }
        }
    }

    public void expectNames(String... words) {
        for (String word : words) {
            if (!acceptNames(word)) {
                throw peek().syntaxError();
            }
        }
    }

    public String name() {
        if (!peek().isName()) {
            throw peek().syntaxError();
        }
        return next().text();
    }

    public List<String> dottedName() {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(name());
        } while (accept("."));
        return parts;
    }

    public String string() {
        if (peek().kind() != Kind.STRING) {
            throw peek().syntaxError();
        }
        return next().text();
    }

    public int integer() {
        Token token = next();
        try {
            return Integer.parseInt(token.kind() == Kind.NUMBER ? token.text() : "");
        } catch (NumberFormatException _) {
            throw token.syntaxError();
        }
    }

    /** Items between parentheses, separated by commas. None if no parenthesis comes next. */
    public <T> List<T> list(Supplier<T> item) {
        if (!accept("(")) {
            return List.of();
        }
        List<T> items = separated(item);
        expect(")");
        return items;
    }

    /** One or more items, separated by commas. */
    public <T> List<T> separated(Supplier<T> item) {
        List<T> items = new ArrayList<>();
        do {
            items.add(item.get());
        } while (accept(","));
        return List.copyOf(items);
    }

    /** Says that a rule which can hold itself has begun. It calls {@link #ascend} when it ends. */
    public void descend() {
        if (++depth > MAX_DEPTH) {
            throw peek().place(new SqlException(SqlState.RESOURCE_LIMIT, "The statement is nested too deeply"));
        }
    }

    public void ascend() {
        depth--;
    }

    /** @param length how many operators stand side by side, counting the one that comes next */
    public void checkChain(int length) {
        if (length > MAX_CHAIN) {
            throw peek().place(new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "The statement is nested too deeply: over %,d operators stand side by side. Use IN or VALUES."
                            .formatted(MAX_CHAIN)));
        }
    }

    /** Says that {@code $number} has been read. Returns how many parameters came before it. */
    public int noteParameter(int number) {
        parameters.add(number);
        return parameters.size() - 1;
    }

    public void note(Into found) {
        if (into.isPresent()) {
            throw Into.misplaced();
        }
        into = Optional.of(found);
    }

    public Optional<Into> into() {
        return into;
    }

    /** The number of each parameter that has been read, in order. */
    public List<Integer> parameters() {
        return List.copyOf(parameters);
    }
}
