package dev.tideline.sql.syntax;

import static dev.tideline.sql.syntax.Respelling.keyword;
import static dev.tideline.sql.syntax.Respelling.quote;

import dev.tideline.columns.SqlException;
import java.util.List;
import java.util.function.Consumer;

/** Turns the keywords between a function's arguments into commas, for {@link Respelling}. */
record Separators(Tokens tokens, Consumer<String> out) {
    /** False if what comes next is no separator of this function. */
    boolean spell(String function) {
        if (function.equals("cast") && tokens.accept("as")) {
            out.accept(", " + quote('\'', TypeName.read(tokens).toString()));
        } else if (function.equals("substring") && tokens.accept("for")) {
            out.accept(", '" + keyword("for") + "',");
        } else if (function.equals("position") && tokens.accept("in")) {
            out.accept(", '" + keyword("in") + "',");
        } else if (List.of("extract", "substring").contains(function) && tokens.accept("from")) {
            out.accept(",");
        } else if (function.equals("trim") && tokens.accept("from")) {
            out.accept(tokens.peek(-2).is("(") || isTrimSide(tokens.peek(-2)) ? "' '," : ",");
            out.accept("'" + keyword("from") + "',");
        } else if (function.equals("trim") && tokens.peek(-1).is("(") && isTrimSide(tokens.peek())) {
            out.accept("'" + keyword(tokens.next().text()) + "',");
        } else if (function.equals("string_agg") && tokens.accept("order", "by")) {
            out.accept(", '" + keyword("order") + "',");
        } else if (function.equals("string_agg") && tokens.accept("nulls", "first")) {
            out.accept(", '" + keyword("first") + "'");
        } else if (function.equals("string_agg") && tokens.accept("nulls", "last")) {
            out.accept(", '" + keyword("last") + "'");
        } else if (function.equals("string_agg") && (tokens.sees("asc") || tokens.sees("desc"))) {
            out.accept(", '" + keyword(tokens.next().text()) + "'");
        } else if (tokens.sees("order", "by")) {
            throw SqlException.notSupported("ORDER BY inside a call of " + function);
        } else {
            return false;
        }
        return true;
    }

    private static boolean isTrimSide(Token token) {
        return token.is("both") || token.is("leading") || token.is("trailing");
    }
}
