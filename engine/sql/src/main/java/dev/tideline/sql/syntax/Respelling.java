package dev.tideline.sql.syntax;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Spells a PostgreSQL query in the dialect that Calcite's stock parser reads, token by token.
 *
 * <ul>
 *   <li>Every name is quoted, since Calcite reserves hundreds of words that PostgreSQL does not.
 *   <li>{@code x::date}, and {@code date 'x'}, become {@code x['date']}, which binds as tightly.
 *   <li>{@code ||} and its kin must bind between LIKE and addition, where Calcite has nothing. So they take
 *       addition's level, as {@code a ^ '||' ^ b}, and addition moves one up, as {@code a & '+' & b}.
 *   <li>Calls with keywords inside, such as {@code extract(day FROM x)}, become plain calls.
 *   <li>{@code DISTINCT ON (...)} and {@code USING KEY (...)} become calls at the head of a select list.
 *   <li>{@code a ^ b} becomes {@code a['^'][b]}. PostgreSQL applies a sign before the power, so {@code -a ^ b} is refused.
 *   <li>Calcite reads {@code ((query) ORDER BY ...)} only after a WITH, so it gets one that nothing uses.
 *   <li>The start of a series gets parentheses, or Calcite would take {@code FROM s(f(x), ...)} for a list of columns.
 *   <li>A number after a unary plus is wrapped in a call, or Calcite would make {@code ORDER BY +1} a position.
 * </ul>
 */
public final class Respelling {
    public static final String DISTINCT_ON = "distinct on";
    public static final String NO_TABLE = "no table";
    public static final String UNFOLDED = "unfolded number";
    public static final String USING_KEY = "using key";

    public static final String POWER = keyword("^");
    public static final String AT_TIME_ZONE = keyword("at time zone");
    private static final String UNUSED_TABLE = keyword("unused");
    private static final int MOST_PARAMETERS = 65535;

    private final Tokens tokens;
    private final Separators separators;
    private final StringBuilder out = new StringBuilder();
    private final List<Token> lines = new ArrayList<>();
    private final List<Integer> parameters = new ArrayList<>();
    private boolean afterOperand;
    private boolean afterUnaryPlus;
    /** Whether only an operand has come since one. Comparisons do not chain. */
    private boolean afterComparison;

    private boolean inWindow;
    private boolean lacksFrom;
    private boolean operandHasSign;

    /** Reads up to the end, or to a closing parenthesis that the query did not open. */
    public Respelling(Tokens tokens) {
        this.tokens = tokens;
        this.separators = new Separators(tokens, this::write);
        spellUntilClosed("");
        write("");
    }

    public String text() {
        return out.toString();
    }

    /** The number of each {@code $n}, in the order of the question marks that replaced them. */
    public List<Integer> parameters() {
        return parameters;
    }

    public List<Token> lines() {
        return List.copyOf(lines);
    }

    /** The token that a line of the text came from, counting from one. */
    public Token tokenOnLine(int line) {
        return lines.get(Math.clamp(line - 1, 0, lines.size() - 1));
    }

    private void spellUntilClosed(String function) {
        while (!tokens.atEnd() && !tokens.sees(")")) {
            if (function.isEmpty() || !separators.spell(function)) {
                spellNext();
            }
        }
    }

    private void spellGroup(String function) {
        boolean wasInWindow = inWindow;
        boolean lackedFrom = lacksFrom;
        boolean hadSign = operandHasSign;
        boolean wasAfterComparison = afterComparison;
        lacksFrom = false;
        inWindow = tokens.peek(-1).is("over") || tokens.peek(-1).is("as") && !startsQuery(tokens.peek(1));
        tokens.expect("(");
        write("(");
        if (function.isEmpty() && tokens.sees("(") && endsInOrderOrLimit()) {
            write("with " + quote('"', UNUSED_TABLE) + " as (values (1))");
        }
        if (function.equals("extract") && tokens.peek(1).is("from")) {
            write(quote('\'', tokens.next().text()));
        }
        if (function.equals("generate_series")
                && tokens.peek().kind() == Kind.WORD
                && !startsQuery(tokens.peek())
                && !mayBeAColumnList()) {
            spellArgumentInParentheses();
        }
        spellUntilClosed(function);
        tokens.expect(")");
        write(")");
        inWindow = wasInWindow;
        lacksFrom = lackedFrom;
        operandHasSign = hadSign;
        afterComparison = wasAfterComparison;
    }

    /** As after an alias or a WITH query that has a function's name. */
    private boolean mayBeAColumnList() {
        return (tokens.peek(1).is(",") || tokens.peek(1).is(")"))
                && Stream.of("current_date", "current_timestamp", "localtimestamp", "null")
                        .noneMatch(tokens.peek()::is);
    }

    private void spellArgumentInParentheses() {
        write("(");
        while (!tokens.atEnd() && !tokens.sees(",") && !tokens.sees(")")) {
            spellNext();
        }
        write(")");
    }

    /** Whether the rest of this group has such a clause of its own. */
    private boolean endsInOrderOrLimit() {
        int depth = 0;
        for (int ahead = 0; depth >= 0 && tokens.peek(ahead).kind() != Kind.END; ahead++) {
            Token token = tokens.peek(ahead);
            depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
            if (depth == 0
                    && !tokens.peek(ahead - 1).is(".")
                    && Stream.of("order", "limit", "offset", "fetch").anyMatch(token::is)) {
                return true;
            }
        }
        return false;
    }

    public static boolean startsQuery(Token token) {
        return token.is("select") || token.is("with") || token.is("values") || token.is("(");
    }

    /** The string that stands for a keyword among a call's arguments. No client can send it: it holds a NUL. */
    public static String keyword(String word) {
        return "\0" + word;
    }

    private void spellNext() {
        Token token = tokens.peek();
        if (token.is("(")) {
            spellGroup("");
        } else if (token.kind() == Kind.WORD && !isName()) {
            spellWord();
        } else if (token.kind() == Kind.SYMBOL) {
            spellSymbol(tokens.next());
        } else {
            tokens.next();
            write(
                    switch (token.kind()) {
                        case STRING -> quote('\'', token.text());
                        case NUMBER -> number(token.text());
                        case PARAMETER -> parameter(token);
                        default -> quote('"', token.text());
                    });
        }
    }

    private String number(String written) {
        // Calcite takes "1." for an integer.
        String number = written.endsWith(".") ? written + "e0" : written;
        // The least INTEGER and BIGINT owe their types to the minus before them.
        boolean needsSign = written.equals("2147483648") || written.equals("9223372036854775808");
        return afterUnaryPlus && !(needsSign && tokens.peek(-2).is("-"))
                ? quote('"', UNFOLDED) + "(" + number + ")"
                : number;
    }

    /** Even a keyword is a name after a dot or AS. */
    private boolean isName() {
        return tokens.peek(-1).is(".") && !tokens.peek(1).is("(")
                || tokens.peek(-1).is("as") && out.length() > 0;
    }

    private void spellSymbol(Token symbol) {
        if (symbol.is("::")) {
            writeCast(TypeName.read(tokens).toString());
        } else if (symbol.is("^") && afterOperand) {
            spellExponent();
        } else if (Vocabulary.LOOSE_OPERATORS.contains(symbol.text()) && afterOperand) {
            write("^ '" + symbol.text() + "' ^");
        } else if ((symbol.is("+") || symbol.is("-")) && afterOperand) {
            write("& '" + symbol.text() + "' &");
        } else if (Vocabulary.PLAIN_SYMBOLS.contains(symbol.text())) {
            if (afterComparison && Precedence.COMPARISONS.contains(symbol.text()) && !tokens.areStored()) {
                throw symbol.syntaxError();
            }
            write(symbol.text());
        } else if (symbol.is("[") || Lexer.isOperator(symbol.text().charAt(0))) {
            throw SqlException.notSupported("The operator " + symbol.text() + (afterOperand ? "" : " before a value"));
        } else {
            throw symbol.syntaxError();
        }
    }

    private void spellExponent() {
        boolean baseIsUnclear = operandHasSign || tokens.peek(-2).is("end");
        write("['" + POWER + "'] [");
        while (tokens.sees("-") || tokens.sees("+")) {
            spellNext();
        }
        if (baseIsUnclear || tokens.sees("case")) {
            throw SqlException.notSupported("A sign before a power, or a CASE beside ^, without parentheses,");
        }
        do {
            spellNext();
        } while (tokens.sees(".") || tokens.sees("::") || tokens.peek(-1).is("."));
        if (tokens.peek(-1).is(")")
                && (tokens.sees("over") || tokens.sees("filter", "(") || tokens.sees("within", "group"))) {
            throw SqlException.notSupported("OVER, FILTER or WITHIN GROUP in an exponent, without parentheses,");
        }
        write("]");
    }

    private void spellWord() {
        String word = tokens.peek().text();
        Vocabulary.refuseIfUnsupported(tokens);
        supplyFrom(word);
        if (tokens.accept("at", "time", "zone")) {
            write("['" + AT_TIME_ZONE + "'] [");
            do {
                spellNext();
            } while (tokens.sees(".") || tokens.sees("::") || tokens.peek(-1).is("."));
            write("]");
            return;
        }
        if (tokens.accept("fetch", "first", "row") || tokens.accept("fetch", "next", "row")) {
            write("fetch first 1 row " + tokens.name());
            return;
        }
        for (String[] phrase : Vocabulary.PHRASES) {
            if (tokens.accept(phrase)) {
                write(String.join(" ", phrase));
                return;
            }
        }
        if (word.equals("lateral")
                && tokens.peek(1).kind() == Kind.WORD
                && tokens.peek(2).is("(")) {
            // A function in FROM is lateral anyway, and Calcite would not read the word.
            tokens.next();
            return;
        }
        if (tokens.sees("trim", "(", ")")) {
            throw tokens.peek(2).syntaxError();
        }
        Token following = tokens.peek(1);
        boolean called = following.is("(");
        if (tokens.accept("as", "materialized", "(") || tokens.accept("as", "not", "materialized", "(")) {
            write("as (");
            spellUntilClosed("");
            tokens.expect(")");
            write(")");
        } else if (tokens.accept("distinct", "on")) {
            write(quote('"', DISTINCT_ON));
            spellGroup("");
            write(",");
        } else if (tokens.accept("using", "key")) {
            write("as (select " + quote('"', USING_KEY));
            spellGroup("");
            tokens.expect("as");
            write("from");
            spellGroup("");
            write(")");
        } else if (word.equals("row")
                && called
                && tokens.peek(-1).is("(")
                && (tokens.peek(-2).is("values") || tokens.peek(-2).is(","))) {
            // Calcite would read VALUES (ROW(a, b)) as VALUES (a, b).
            write("( " + tokens.next().text());
            spellGroup("");
            write(")");
        } else if (isKeyword(word, following)) {
            write(tokens.next().text());
            if (word.equals("from") && tokens.peek(-2).is("distinct")) {
                Precedence.refuseComparisonInOperand(tokens);
            }
        } else if (word.equals("isnull") || word.equals("notnull")) {
            write(tokens.next().is("isnull") ? "is null" : "is not null");
        } else if (following.kind() == Kind.STRING
                || tokens.sees("timestamp", "without")
                || tokens.sees("timestamp", "with", "time")
                || tokens.sees("pg_catalog", ".") && tokens.peek(3).kind() == Kind.STRING) {
            spellTypedLiteral();
        } else {
            write(quote('"', tokens.next().text()) + (!called && Vocabulary.BARE_FUNCTIONS.contains(word) ? "()" : ""));
            if (called) {
                spellGroup(word);
            }
        }
    }

    /** Calcite allows no WHERE, GROUP BY or HAVING without a FROM. */
    private void supplyFrom(String word) {
        switch (word) {
            case "select" -> lacksFrom = true;
            case "from" -> lacksFrom &= tokens.peek(-1).is("distinct");
            case "where", "group", "having" -> {
                if (lacksFrom) {
                    write("from " + quote('"', NO_TABLE));
                }
                lacksFrom = false;
            }
            default -> {}
        }
    }

    private boolean isKeyword(String word, Token following) {
        return switch (word) {
            case "left", "right" -> !following.is("(");
            case "rollup", "cube", "row" -> following.is("(");
            case "filter" -> tokens.sees("filter", "(", "where");
            case "escape" -> following.kind() == Kind.STRING;
            case "over" -> tokens.peek(-1).is(")");
            case "rows", "range" ->
                tokens.peek(-2).is("offset")
                        || inWindow
                                && (afterOperand
                                        || Stream.of("(", "asc", "desc", "first", "last")
                                                .anyMatch(tokens.peek(-1)::is));
            case "preceding", "following" -> inWindow && afterOperand;
            default -> Vocabulary.KEYWORDS.contains(word);
        };
    }

    private void spellTypedLiteral() {
        String type = TypeName.read(tokens).toString();
        String value = tokens.string();
        if (type.equals("interval")
                && tokens.peek().kind() == Kind.WORD
                && Vocabulary.INTERVAL_UNITS.contains(tokens.peek().text())) {
            if (!value.strip().matches("[+-]?\\d+") || tokens.peek(1).is("to")) {
                throw SqlException.notSupported("An interval qualifier on anything but a whole number");
            }
            value += " " + tokens.next().text();
        }
        write(quote('\'', value));
        writeCast(type);
    }

    private void writeCast(String type) {
        write("[" + quote('\'', type) + "]");
    }

    private String parameter(Token token) {
        int number = token.text().length() > 5 ? 0 : Integer.parseInt(token.text());
        if (number < 1 || number > MOST_PARAMETERS) {
            throw token.syntaxError();
        }
        parameters.add(number);
        return "?";
    }

    /** Gives each piece its own line, so that the line of a syntax error names the token. */
    private void write(String piece) {
        Token source = piece.isEmpty() ? tokens.peek() : tokens.peek(-1);
        out.append(piece).append('\n');
        lines.add(source);
        afterOperand = endsOperand(piece);
        operandHasSign =
                piece.equals("-") || operandHasSign && (afterOperand || Vocabulary.WITHIN_OPERAND.contains(piece));
        afterComparison = Precedence.COMPARISONS.contains(piece) || afterComparison && Precedence.staysInOperand(piece);
        afterUnaryPlus = piece.equals("+") || afterUnaryPlus && (piece.equals("(") || piece.equals("-"));
        for (int at = piece.indexOf('\n'); at >= 0; at = piece.indexOf('\n', at + 1)) {
            lines.add(source);
        }
    }

    private static boolean endsOperand(String piece) {
        return Vocabulary.OPERAND_WORDS.contains(piece)
                || !piece.isEmpty() && "\"')]?.0123456789".indexOf(piece.charAt(piece.length() - 1)) >= 0;
    }

    static String quote(char quote, String text) {
        String mark = String.valueOf(quote);
        return mark + text.replace(mark, mark + mark) + mark;
    }
}
