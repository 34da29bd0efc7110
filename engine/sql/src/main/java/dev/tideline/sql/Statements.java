package dev.tideline.sql;

import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;

/** Splits text into statements, and parses them. {@link StatementGrammar} is where the grammar starts. */
public final class Statements {
    private Statements() {}

    /**
     * A statement, and where it starts in a longer text.
     *
     * @param tokens many times the size of the text, so a part is not for keeping
     */
    public record Part(String text, int offset, List<Token> tokens) {
        /** A whole text as one statement, which may end in semicolons. */
        public static Part of(String text) {
            List<Token> tokens = Lexer.tokens(text);
            while (tokens.size() > 1 && tokens.get(tokens.size() - 2).is(";")) {
                tokens.remove(tokens.size() - 2);
            }
            return new Part(text, 0, tokens);
        }

        public Statement parse() {
            return DeepStack.call(() -> read(new Tokens(text, tokens, false)));
        }

        /** The highest {@code n} of any {@code $n}, or zero. */
        public int highestParameter() {
            return tokens.stream()
                    .filter(token -> token.kind() == Token.Kind.PARAMETER)
                    .mapToInt(token -> (int) Double.parseDouble(token.text()))
                    .max()
                    .orElse(0);
        }
    }

    /** The statements between semicolons, leaving out empty ones. */
    public static List<String> split(String text) {
        return locate(text).stream().map(Part::text).toList();
    }

    public static List<Part> locate(String text) {
        List<Token> tokens = Lexer.tokens(text);
        List<Part> statements = new ArrayList<>();
        int first = 0;
        // How many ENDs are due, inside a function's BEGIN ATOMIC.
        int open = 0;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (open > 0) {
                open += token.is("case") ? 1 : token.is("end") ? -1 : 0;
            } else if (token.is("atomic")
                    && tokens.get(Math.max(first, index - 1)).is("begin")) {
                open = tokens.get(first).is("create") && definesFunction(tokens.subList(first, index)) ? 1 : 0;
            }
            if ((token.is(";") && open == 0) || token.kind() == Token.Kind.END) {
                if (first < index) {
                    statements.add(part(text, tokens.subList(first, index + 1)));
                }
                first = index + 1;
            }
        }
        return statements;
    }

    private static boolean definesFunction(List<Token> start) {
        return start.stream().limit(4).anyMatch(token -> token.is("function"));
    }

    /** Changes the tokens in place, since they may be millions. The last is the one that ends the statement. */
    private static Part part(String whole, List<Token> tokens) {
        int start = tokens.getFirst().offset();
        int lastEnd = tokens.get(tokens.size() - 2).end();
        int end = lastEnd
                + whole.substring(lastEnd, tokens.getLast().offset())
                        .stripTrailing()
                        .length();
        tokens.set(tokens.size() - 1, new Token(Token.Kind.END, "", end, end));
        for (int index = 0; index < tokens.size(); index++) {
            tokens.set(index, tokens.get(index).countedFrom(start));
        }
        return new Part(whole.substring(start, end), start, tokens);
    }

    /** Parses one statement, which may end in a semicolon. */
    public static Statement parse(String text) {
        return Part.of(text).parse();
    }

    /** For a view that an earlier release stored, whose parser took more than this one does. */
    public static Statement parseOldView(String text) {
        List<Token> tokens = Part.of(text).tokens();
        return DeepStack.call(() -> read(new Tokens(text, tokens, true)));
    }

    private static Statement read(Tokens tokens) {
        try {
            Statement statement = tokens.atEnd() ? new Statement.Empty() : StatementGrammar.read(tokens);
            if (!tokens.atEnd()) {
                throw tokens.peek().syntaxError();
            }
            return statement;
        } catch (SqlException failure) {
            if (failure.state() == SqlState.NOT_SUPPORTED && failure.position() == 0) {
                throw (tokens.atEnd() ? tokens.peek(-1) : tokens.peek()).place(failure);
            }
            throw failure;
        }
    }

    /** At most so many characters of {@link #withoutConstants}, from no more than the start of the text if that can be read. */
    public static String startWithoutConstants(String text, int longest) {
        String shape = "";
        // A cut that falls inside a constant gives nothing.
        for (long length = 2L * longest; shape.isEmpty() && length / 4 < text.length(); length *= 4) {
            shape = withoutConstants(text.substring(0, (int) Math.min(length, text.length())));
        }
        int end = shape.length() <= longest ? shape.length() : Math.max(0, shape.lastIndexOf(' ', longest));
        return shape.substring(0, end);
    }

    /** The text with a question mark for each string and number, and no comments. Nothing, if it was cut off inside one. */
    public static String withoutConstants(String text) {
        List<Token> tokens;
        try {
            tokens = Lexer.tokens(text);
        } catch (SqlException _) {
            // A cancel too, since this describes a statement that has ended, and decides nothing.
            return "";
        }
        StringBuilder shape = new StringBuilder();
        int end = 0;
        for (Token token : tokens) {
            boolean isConstant = token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.NUMBER;
            shape.append(token.offset() > end ? " " : "")
                    .append(isConstant ? "?" : text.substring(token.offset(), token.end()));
            end = token.end();
        }
        return shape.toString().strip();
    }
}
