package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;

/** An option of COPY or EXPLAIN. One that was given no value has the value "true". */
record Option(String name, String value) {
    static Option read(Tokens tokens) {
        String name = tokens.name();
        if (tokens.sees("(") || tokens.sees("*")) {
            throw SqlException.notSupported("The option " + name + " with a list of columns");
        }
        return new Option(name, tokens.sees(",") || tokens.sees(")") ? "true" : value(tokens));
    }

    static String value(Tokens tokens) {
        String sign = tokens.accept("-") ? "-" : "";
        Token token = tokens.next();
        if (token.kind() == Token.Kind.SYMBOL || token.kind() == Token.Kind.END) {
            throw token.syntaxError();
        }
        return sign + token.text();
    }

    boolean isOn() {
        return (long) ValueText.parse(Type.BOOLEAN, value) != 0;
    }

    /** Whether the value is the first of the two that are supported. */
    boolean choose(String first, String second) {
        if (!value.equalsIgnoreCase(first) && !value.equalsIgnoreCase(second)) {
            throw SqlException.notSupported("The " + name + " " + value);
        }
        return value.equalsIgnoreCase(first);
    }

    char character() {
        if (value.length() != 1 || value.charAt(0) >= 128 || value.equals("\n") || value.equals("\r")) {
            throw SqlException.notSupported("A COPY " + name + " other than one ASCII character within the line");
        }
        return value.charAt(0);
    }
}
